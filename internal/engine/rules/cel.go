package rules

import (
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// inputPrefix starts the variables that stand for attributes. No user can write it.
const inputPrefix = "@in"

// environment is CEL's standard library with arithmetic by value. It never changes once built.
var environment = sync.OnceValues(func() (*cel.Env, error) {
	return cel.NewEnv(slices.Concat(valueFunctions(), comparisonFunctions(), holdFunctions(), mapFunctions(), []cel.EnvOption{matchFunction(), readFunction(), timeFunction(), cel.EnableMacroCallTracking()})...)
})

var (
	identifier = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]*$`)
	decimal    = regexp.MustCompile(`^(-?)(?:\s|//.*)*([0-9]*\.?[0-9]+(?:[eE][-+]?[0-9]+)?)`)
	reserved   = strings.Fields("as break const continue else false for function if import in let loop namespace null package return true var void while")
	typeNames  = strings.Fields("bool bytes list map null_type string type")
)

func isIdentifier(s string) bool { return identifier.MatchString(s) && !slices.Contains(reserved, s) }

const unknownName = "unknown name "

func isUnknownName(m mistake) bool { return strings.HasPrefix(m.message, unknownName) }

// ownName stands for the attributes of the event that a guard or a total is looking at.
const ownName = "attrs"

// scope says what an expression may read, and how it is compiled.
type scope struct {
	allowance   *allowance
	names       []string
	projections bool // parts that read one attribute become projections
	// bounded limits the results of arithmetic to maxAssertDigits.
	bounded bool
	// assertion, if set, allows totals, and gets them.
	assertion *Assertion
	awaited   bool // the assertion is that of "until"
	whole     bool // the expression is not split at "&&"
	spelled   bool // each condition gets its source
	decoding  bool // it is part of a mapping
}

// compileCEL compiles an expression into one condition for each operand
// of its outermost "&&", so that a search can test each as soon as its events are chosen.
//
// CEL's type checker is not used: it would refuse sums of integers and doubles, and
// attributes have no declared types for it to check.
func compileCEL(text string, s scope) ([]*Condition, []mistake) {
	env, err := environment()
	if s.decoding {
		env, err = decodingEnvironment()
	}
	if err != nil {
		return nil, []mistake{{message: "CEL is not available: " + err.Error()}}
	}
	parsed, issues := env.Parse(text)
	if issues.Err() != nil {
		first := issues.Errors()[0]
		return nil, []mistake{{byteOffset(text, first.Location), "bad CEL: " + first.Message, `write a condition such as attrs.route == "import" or p.amount >= c.duty`}}
	}
	c := &celCompiler{env: env, text: text, info: parsed.NativeRep().SourceInfo(), scope: s}
	if s.assertion != nil {
		s.assertion.drift = c.driftOf(parsed.NativeRep().Expr())
	}
	c.split(parsed.NativeRep().Expr())
	return c.conditions, c.mistakes
}

func byteOffset(text string, at common.Location) int {
	line, column := 1, 0
	for offset, r := range text {
		if line > at.Line() || line == at.Line() && column >= at.Column() {
			return offset
		}
		column++
		if r == '\n' {
			line, column = line+1, 0
		}
	}
	return len(text)
}

// celCompiler rewrites a parsed expression in place: each attribute becomes a variable of its
// own, and each arithmetic operator a function that computes by value.
type celCompiler struct {
	scope
	env  *cel.Env
	text string
	info *ast.SourceInfo
	// offsets has the place in text of each character, once one has been asked for.
	offsets []int

	current    *Condition
	conditions []*Condition
	mistakes   []mistake
}

func (c *celCompiler) report(e ast.Expr, message, hint string) {
	c.mistakes = append(c.mistakes, mistake{c.offsetOf(e), message, hint})
}

func (c *celCompiler) offsetOf(e ast.Expr) int {
	if c.offsets == nil {
		for offset := range c.text {
			c.offsets = append(c.offsets, offset)
		}
	}
	if at, ok := c.info.GetOffsetRange(e.ID()); ok && int(at.Start) < len(c.offsets) {
		return c.offsets[max(at.Start, 0)]
	}
	return 0
}

func (c *celCompiler) split(e ast.Expr) {
	if !c.whole && e.Kind() == ast.CallKind && e.AsCall().FunctionName() == operators.LogicalAnd {
		for _, operand := range e.AsCall().Args() {
			c.split(operand)
		}
		return
	}
	var source string
	if c.spelled {
		source = c.spell(e)
	}
	if condition := c.compile(e); condition != nil {
		condition.source = source
		c.conditions = append(c.conditions, condition)
	}
}

// compile returns nil after a mistake.
func (c *celCompiler) compile(e ast.Expr) *Condition {
	condition, before := &Condition{}, len(c.mistakes)
	c.current = condition
	c.rewrite(e, nil)
	if len(c.mistakes) > before {
		return nil
	}
	condition.shortcut = asShortcut(e)
	superviseOperands(e)
	accountForMemory(e, false)
	superviseLoops(e, false)
	program, err := c.env.PlanProgram(ast.NewAST(e, c.info))
	if err != nil {
		c.report(e, "bad CEL: "+err.Error(), "only lists and maps can be constructed")
		return nil
	}
	condition.program = program
	if condition.shortcut != nil {
		condition.work = condition.shortcut.work
	}
	for _, in := range condition.inputs {
		if in.projection != nil {
			condition.hasProjections, condition.work = true, condition.work+max(in.projection.condition.work, operatorWork)
		}
	}
	return condition
}

// replace makes e the variable for a new input of the current condition.
func (c *celCompiler) replace(e ast.Expr, in input) {
	e.SetKindCase(ast.NewExprFactory().NewIdent(e.ID(), inputPrefix+strconv.Itoa(len(c.current.inputs))))
	c.current.inputs = append(c.current.inputs, in)
}

// rewrite rewrites e and all below it. locals are the loop variables in scope.
func (c *celCompiler) rewrite(e ast.Expr, locals []string) {
	if in, ok := c.asInput(e, locals); ok {
		c.replace(e, in)
		return
	}
	if c.asProjection(e, locals) || c.asTotal(e) || asLiteralType(e) {
		return
	}
	switch e.Kind() {
	case ast.IdentKind:
		switch name := e.AsIdent(); {
		case slices.Contains(locals, name) || slices.Contains(typeNames, name):
		case numberTypeNames[name] != 0:
			setLiteral(e, numberTypeNames[name])
		default:
			hint := `bind a name with "as", as in paid as p`
			if len(c.names) > 0 {
				hint = suggest(name, "names", c.names)
			}
			c.report(e, unknownName+strconv.Quote(name), hint)
		}
	case ast.LiteralKind:
		if _, ok := e.AsLiteral().(types.Double); ok {
			c.readAsWritten(e)
		}
	case ast.SelectKind, ast.ListKind, ast.MapKind, ast.ComprehensionKind:
	case ast.CallKind:
		if name := e.AsCall().FunctionName(); !c.env.HasFunction(name) {
			c.report(e, fmt.Sprintf("unknown function %q", name), "CEL's standard functions are available, such as size, has, contains, startsWith and matches")
		}
	default:
		c.report(e, "bad CEL: messages cannot be constructed", `write a map as {"a": 1}`)
	}
	for child, bound := range children(e) {
		c.rewrite(child, slices.Concat(locals, bound))
	}
	c.replaceFunction(e)
}

func setLiteral(e ast.Expr, v ref.Val) { e.SetKindCase(ast.NewExprFactory().NewLiteral(e.ID(), v)) }

// asWritten returns the text of a decimal literal.
func (c *celCompiler) asWritten(e ast.Expr) string {
	if parts := decimal.FindStringSubmatch(c.text[c.offsetOf(e):]); parts != nil {
		return parts[1] + parts[2]
	}
	return ""
}

// readAsWritten gives a literal that the parser has rounded to a double its exact value.
// In a stored file, one that has too many digits stays rounded.
func (c *celCompiler) readAsWritten(e ast.Expr) {
	var v Value
	if text := c.asWritten(e); text != "" {
		v = ratValue(parseRat(text))
	}
	if rounded, _ := e.AsLiteral().(types.Double); v.Missing() && c.allowance.stored {
		v.number = floatNumber(float64(rounded))
	}
	if v.Missing() {
		c.report(e, fmt.Sprintf("bad CEL: a number can have at most %d digits", maxDigits), "")
		return
	}
	setLiteral(e, v.box())
}

// asLiteralType replaces type(1) or type(1.0) with its result, which goes by the spelling, and reports whether it did.
func asLiteralType(e ast.Expr) bool {
	call := e.AsCall()
	if call.FunctionName() != overloads.TypeConvertType || len(call.Args()) != 1 || call.Args()[0].Kind() != ast.LiteralKind {
		return false
	}
	typ := numberTypeNames[call.Args()[0].AsLiteral().Type().TypeName()]
	if typ != 0 {
		setLiteral(e, typ)
	}
	return typ != 0
}

// replaceFunction makes e, whose parts are rewritten, use the function that goes by value, if it needs one.
func (c *celCompiler) replaceFunction(e ast.Expr) {
	factory, id, call := ast.NewExprFactory(), e.ID(), e.AsCall()
	ours := func(name string, args ...ast.Expr) ast.Expr { return factory.NewCall(id, byValue+name, args...) }
	switch name, args := call.FunctionName(), call.Args(); {
	case e.Kind() == ast.MapKind:
		e.SetKindCase(ours(sortKeys, factory.NewMap(id, e.AsMap().Entries())))
	case c.asMatch(e):
	case name == operators.Index:
		e.SetKindCase(ours(lookUp, args...))
	case slices.Contains(zonedFunctions, name):
		if call.IsMemberFunction() {
			args = append([]ast.Expr{call.Target()}, args...)
		}
		if len(args) == 2 {
			args = []ast.Expr{ours(inZone, args...)}
		}
		if len(args) == 1 {
			e.SetKindCase(ours(name, args...))
		}
	case call.IsMemberFunction(), accumulates(call):
	case name == overloads.TypeConvertTimestamp && len(args) == 1:
		e.SetKindCase(ours(readTime, factory.NewIdent(id, accountVariable), args[0]))
	case isArithmetic(name) && c.awaited:
		e.SetKindCase(ours(withinLimitInUntil, ours(name, args...)))
	case isArithmetic(name) && c.bounded:
		e.SetKindCase(ours(withinLimit, ours(name, args...)))
	case isArithmetic(name) || slices.Contains(orderings, name) || conversions[name] != nil && len(args) == 1 || c.equates(call):
		e.SetKindCase(ours(name, args...))
	}
}

// equates reports whether a rewritten call tests two inputs for equality, and if so marks them.
func (c *celCompiler) equates(call ast.CallExpr) bool {
	if name := call.FunctionName(); name != operators.Equals && name != operators.NotEquals {
		return false
	}
	a, okA := inputIndex(call.Args()[0].AsIdent())
	b, okB := inputIndex(call.Args()[1].AsIdent())
	if okA && okB {
		c.current.inputs[a].equated, c.current.inputs[b].equated = true, true
		c.current.inputs[a].partner, c.current.inputs[b].partner = b, a
	}
	return okA && okB
}

// children yields the parts of e, each with the loop variables that e binds in it.
func children(e ast.Expr) iter.Seq2[ast.Expr, []string] {
	var parts []ast.Expr
	var bound []string // in all parts but the first
	switch e.Kind() {
	case ast.SelectKind:
		parts = append(parts, e.AsSelect().Operand())
	case ast.ListKind:
		parts = e.AsList().Elements()
	case ast.MapKind:
		for _, entry := range e.AsMap().Entries() {
			parts = append(parts, entry.AsMapEntry().Key(), entry.AsMapEntry().Value())
		}
	case ast.CallKind:
		if e.AsCall().IsMemberFunction() {
			parts = append(parts, e.AsCall().Target())
		}
		parts = append(parts, e.AsCall().Args()...)
	case ast.ComprehensionKind:
		loop := e.AsComprehension()
		parts = []ast.Expr{loop.IterRange(), loop.AccuInit(), loop.LoopCondition(), loop.LoopStep(), loop.Result()}
		bound = []string{loop.IterVar(), loop.AccuVar()}
	default:
	}
	return func(yield func(ast.Expr, []string) bool) {
		for i, part := range parts {
			if i == 0 && !yield(part, nil) || i > 0 && !yield(part, bound) {
				return
			}
		}
	}
}

// asInput recognises a name followed by constant keys, and a test for such a key's presence.
func (c *celCompiler) asInput(e ast.Expr, locals []string) (input, bool) {
	var parent, key ast.Expr
	var field string
	presence := false
	switch e.Kind() {
	case ast.IdentKind:
		name := e.AsIdent()
		return input{name: name}, slices.Contains(c.names, name) && !slices.Contains(locals, name)
	case ast.SelectKind:
		parent, field, presence = e.AsSelect().Operand(), e.AsSelect().FieldName(), e.AsSelect().IsTestOnly()
	case ast.CallKind:
		switch args := e.AsCall().Args(); {
		case e.AsCall().FunctionName() == operators.Index:
			parent, key = args[0], args[1]
		case e.AsCall().FunctionName() == operators.In && args[1].Kind() == ast.IdentKind:
			parent, key, presence = args[1], args[0], true
		default:
			return input{}, false
		}
		literal, ok := key.AsLiteral().(types.String)
		if !ok {
			return input{}, false
		}
		field = string(literal)
	default:
		return input{}, false
	}
	in, ok := c.asInput(parent, locals)
	if !ok || in.path.Presence {
		return input{}, false
	}
	in.path = Path{Keys: append(in.path.Keys, field), Presence: presence}
	return in, true
}
