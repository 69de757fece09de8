package rules

import (
	"fmt"
	"io"
	"regexp"
	"regexp/syntax"
	"strings"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// CEL's own "matches" compiles an expression of any size, and can't be stopped.
const (
	// maxPatternBytes bounds the text of a regular expression, and maxPatternSteps its size with all repeats written out.
	maxPatternBytes = 256 << 10
	maxPatternSteps = 100_000
	// maxWideClasses bounds the classes such as \pL, and the ranges of letters in either case. Each may take kilobytes to read.
	maxWideClasses = 4000

	// The work of reading one byte of an expression, one range of letters in either case, and compiling one step.
	patternByteWork = 1000
	foldedRangeWork = 1_000_000
	patternStepWork = 100
	// A match takes up to matchWork for each step and byte. Past briefMatchWork in all, it is supervised.
	matchWork      = 4
	briefMatchWork = 200_000
)

var (
	errPatternTooLarge = fmt.Errorf(`a regular expression can have at most %d KiB, %d steps with its repeats written out, and %d classes such as \pL or ranges under (?i)`,
		maxPatternBytes>>10, maxPatternSteps, maxWideClasses)
	foldsCase = regexp.MustCompile(`\(\?[a-zA-Z]*i`)
)

// foldedRanges is at least the number of an expression's ranges that match in either case.
func foldedRanges(text string) int {
	if !foldsCase.MatchString(text) {
		return 0
	}
	return strings.Count(text, "-")
}

// readable reports whether an expression is small enough to be parsed.
func readable(text string) bool {
	return len(text) <= maxPatternBytes && strings.Count(text, `\p`)+strings.Count(text, `\P`)+foldedRanges(text) <= maxWideClasses
}

// matcher is a compiled regular expression.
type matcher struct {
	opaque
	*regexp.Regexp
	steps int
}

// patternSize is about the size of a compiled expression.
type patternSize struct {
	steps int
	// runes counts the ends of the ranges in its classes, and repeatedRunes counts them for each repeat.
	runes, repeatedRunes int
}

func sizeOf(re *syntax.Regexp) patternSize {
	size := patternSize{1, len(re.Rune), len(re.Rune)}
	if re.Op == syntax.OpLiteral {
		size.steps = len(re.Rune)
	}
	for _, sub := range re.Sub {
		part := sizeOf(sub)
		size = patternSize{size.steps + part.steps, size.runes + part.runes, size.repeatedRunes + part.repeatedRunes}
	}
	if re.Op == syntax.OpRepeat {
		times := max(re.Min, re.Max, 1)
		size.steps, size.repeatedRunes = size.steps*times, size.repeatedRunes*times
	}
	return size
}

// bytes allows for the regexp package's copy of a class for each step of a short expression that is anchored.
func (s patternSize) bytes(text string) int {
	const perStep, perRune, short = 128, 8, 2000
	if s.steps < short && (strings.Contains(text, "^") || strings.Contains(text, `\A`)) {
		return s.steps*perStep + s.repeatedRunes*perRune
	}
	return s.steps*perStep + s.runes*perRune
}

// measure returns the size of an expression. If limited, it refuses one that is too large.
func measure(text string, limited bool) (patternSize, error) {
	if limited && !readable(text) {
		return patternSize{}, errPatternTooLarge
	}
	parsed, err := syntax.Parse(text, syntax.Perl)
	if err != nil {
		return patternSize{}, err
	}
	size := sizeOf(parsed)
	if limited && size.steps > maxPatternSteps {
		return size, errPatternTooLarge
	}
	return size, nil
}

func newMatcher(text string, size patternSize) (*matcher, error) {
	re, err := regexp.Compile(text)
	return &matcher{Regexp: re, steps: size.steps}, err
}

// matcher compiles an expression that a file writes out.
func (a *allowance) matcher(text string) (*matcher, error) {
	if m := a.patterns[text]; m != nil {
		return m, nil
	}
	size, err := measure(text, !a.stored)
	if err != nil {
		return nil, err
	}
	if !a.take(size.bytes(text)) {
		return nil, fmt.Errorf("with this regular expression %s", tooLargeCompiled)
	}
	m, err := newMatcher(text, size)
	if err != nil {
		return nil, err
	}
	if a.patterns == nil {
		a.patterns = map[string]*matcher{}
	}
	a.patterns[text] = m
	return m, nil
}

// matcher compiles an expression that comes from an event.
func (ev *Evaluator) matcher(text string) (*matcher, error) {
	if readable(text) && !ev.announce(len(text)*patternByteWork+foldedRanges(text)*foldedRangeWork) {
		return nil, errStopped
	}
	size, err := measure(text, true)
	if err != nil {
		return nil, err
	}
	if !ev.announce(size.steps * patternStepWork) {
		return nil, errStopped
	}
	return newMatcher(text, size)
}

// asMatch makes a call of "matches", whose parts are rewritten, use match. It reports whether e is one.
func (c *celCompiler) asMatch(e ast.Expr) bool {
	call, factory := e.AsCall(), ast.NewExprFactory()
	args := call.Args()
	if call.IsMemberFunction() {
		args = append([]ast.Expr{call.Target()}, args...)
	}
	if call.FunctionName() != overloads.Matches || len(args) != 2 {
		return false
	}
	if text, ok := args[1].AsLiteral().(types.String); ok {
		m, err := c.allowance.matcher(string(text))
		if err != nil {
			c.report(e, "bad CEL: "+err.Error(), "matches takes an RE2 expression")
			return true
		}
		setLiteral(args[1], m)
	}
	e.SetKindCase(factory.NewCall(e.ID(), byValue+overloads.Matches, factory.NewIdent(e.ID(), accountVariable), args[0], args[1]))
	return true
}

func matchFunction() cel.EnvOption {
	binding := cel.FunctionBinding(func(args ...ref.Val) ref.Val { return accountOf(args[0]).evaluator.match(args[1], args[2]) })
	return declare(overloads.Matches, binding, cel.DynType, cel.DynType, cel.DynType)
}

func (ev *Evaluator) match(subject, pattern ref.Val) ref.Val {
	text, isText := subject.(types.String)
	m, _ := pattern.(*matcher)
	if source, ok := pattern.(types.String); ok && isText {
		var err error
		if m, err = ev.matcher(string(source)); err != nil {
			return types.WrapErr(err)
		}
	}
	if !isText || m == nil {
		return types.NoSuchOverloadErr()
	}
	if work := len(text) * m.steps * matchWork; work <= briefMatchWork {
		ev.Read += int64(work)
		return types.Bool(m.MatchString(string(text)))
	}
	return types.Bool(m.MatchReader(&supervisedText{strings.NewReader(string(text)), ev, int64(m.steps)}))
}

// supervisedText ends early if the evaluation is stopped.
type supervisedText struct {
	text      *strings.Reader
	evaluator *Evaluator
	runeWork  int64
}

func (s *supervisedText) ReadRune() (r rune, size int, err error) {
	s.evaluator.Read += s.runeWork
	if s.evaluator.stopped() {
		return 0, 0, io.EOF
	}
	return s.text.ReadRune()
}
