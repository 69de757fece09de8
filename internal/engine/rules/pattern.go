package rules

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// MaxSteps is the most terms that one pattern may have, not counting its "not" terms.
const MaxSteps = 64

const quoteHint = `write a type with spaces or punctuation as ("Send Fine")`

// patternParser reads the pattern grammar by recursive descent. It stops at the first
// mistake of syntax, and goes on after any other.
type patternParser struct {
	text     string
	pos      int
	stopped  bool
	mistakes []mistake
	// offsets says where each term starts.
	offsets map[*Term]int
	// guards says where each guard's text starts.
	guards    map[*Guard]int
	allowance *allowance
}

// anyType is how a term names every type.
const anyType = "*"

func newPatternParser(text string, a *allowance) *patternParser {
	return &patternParser{text: text, offsets: map[*Term]int{}, guards: map[*Guard]int{}, allowance: a}
}

func (p *patternParser) report(offset int, message, hint string) {
	if !p.stopped {
		p.mistakes = append(p.mistakes, mistake{offset, message, hint})
	}
}

// stop reports that the text does not go on with what the grammar wants.
func (p *patternParser) stop(wanted, hint string) {
	found := "the end"
	if rest := strings.Fields(p.text[p.pos:]); len(rest) > 0 {
		found = fmt.Sprintf("%.40q", rest[0])
	}
	p.report(p.pos, "expected "+wanted+", found "+found, hint)
	p.stopped, p.pos = true, len(p.text)
}

func (p *patternParser) rest() string {
	rest := strings.TrimLeftFunc(p.text[p.pos:], unicode.IsSpace)
	p.pos = len(p.text) - len(rest)
	return rest
}

func (p *patternParser) accept(token string) bool {
	found := strings.HasPrefix(p.rest(), token)
	if found {
		p.pos += len(token)
	}
	return found
}

func (p *patternParser) acceptKeyword(keyword string) bool {
	return leadingWord(p.rest()) == keyword && p.accept(keyword)
}

// leadingWord returns the unquoted type or keyword that s starts with.
func leadingWord(s string) string {
	for i, r := range s {
		inWord := unicode.In(r, unicode.Letter, unicode.Number, unicode.Mark) || strings.ContainsRune("_-.:/@#$+", r)
		if !inWord || strings.HasPrefix(s[i:], "->") {
			return s[:i]
		}
	}
	return s
}

func isBare(typ string) bool { return leadingWord(typ) == typ && typ != "not" && typ != "as" }

func (p *patternParser) pattern() Pattern {
	pattern := Pattern{Chains: []Chain{p.chain()}}
	for {
		at := len(p.text) - len(p.rest())
		if p.accept("||") {
			pattern.Concurrent = true
		} else if !p.accept(",") {
			break
		}
		pattern.Chains = append(pattern.Chains, p.chain())
		compound := func(c Chain) bool { return len(c) > 1 || c[0].Not != nil }
		if pattern.Concurrent && (len(pattern.Chains) > 2 || slices.ContainsFunc(pattern.Chains, compound)) {
			p.report(at, `"||" joins exactly two terms and nothing else`, `it does not mix with "->" or ","; for "either type", write (a | b)`)
			p.stopped, p.pos = true, len(p.text)
		}
	}
	if rest := p.rest(); strings.HasPrefix(rest, "|") {
		p.stop(`"->", "," or "||"`, "alternatives need parentheses: (a | b)")
	} else if rest != "" {
		p.stop(`"->", "," or "||"`, quoteHint)
	}
	if steps := len(slices.Concat(pattern.Chains...)); steps > MaxSteps {
		p.report(0, fmt.Sprintf("the pattern has %d terms, and the limit is %d", steps, MaxSteps), "split it into several rules")
	}
	return pattern
}

func (p *patternParser) chain() Chain {
	if leadingWord(p.rest()) == "not" {
		p.stop("an event type", `a chain cannot start with "not"; to rule an event out, use forbid`)
	}
	chain := Chain{{Term: p.term()}}
	for p.accept("->") {
		last := &chain[len(chain)-1]
		if last.Not != nil || !p.acceptKeyword("not") {
			chain = append(chain, Step{Term: p.term()})
			continue
		}
		last.Not = p.term()
		if last.Not.Name != "" {
			p.report(p.offsets[last.Not], `a "not" term cannot have a name`, `it stands for no event, so remove "as `+last.Not.Name+`"`)
		}
	}
	return chain
}

func (p *patternParser) term() *Term {
	t := &Term{}
	p.offsets[t] = len(p.text) - len(p.rest())
	grouped := p.accept("(")
	for more := true; more; more = grouped && p.accept("|") {
		if p.accept(anyType) {
			t.addType(anyType, true)
		} else {
			t.addType(p.eventType(), false)
		}
		if len(t.Types) > maxTermTypes && !p.allowance.stored {
			p.stop(fmt.Sprintf("at most %d types in a term", maxTermTypes), `"*" matches any type`)
		}
	}
	if grouped && !p.accept(")") {
		p.stop(`"|" or ")"`, "parentheses hold only types, as in (a | b)[guard]; "+quoteHint)
	}
	if p.accept("[") {
		t.Guard = p.guard()
	}
	if p.acceptKeyword("as") {
		t.Name = leadingWord(p.rest())
		if !isIdentifier(t.Name) {
			p.stop(`a name after "as"`, "a name has letters, digits and underscores, and is not a word that CEL reserves")
		}
		p.accept(t.Name)
	}
	t.Label = label(t)
	return t
}

func (t *Term) addType(name string, isAny bool) {
	if isAny {
		t.Any = true
	} else if !slices.Contains(t.Types, name) {
		t.Types = append(t.Types, name)
	}
}

func (p *patternParser) eventType() string {
	rest := p.rest()
	if strings.HasPrefix(rest, `"`) || strings.HasPrefix(rest, "'") {
		return p.quotedType(rest)
	}
	word := leadingWord(rest)
	switch word {
	case "not":
		p.stop("an event type", `one "not" fits between two terms; for several types, write not (x | y)`)
	case "", "as":
		p.stop("an event type", `a pattern looks like a -> b; `+quoteHint)
	default:
		p.pos += len(word)
	}
	return word
}

// quotedType reads a type in quotes, with Go's backslash escapes.
func (p *patternParser) quotedType(quoted string) string {
	var typ []byte
	quote, rest := quoted[0], quoted[1:]
	for rest == "" || rest[0] != quote {
		r, _, tail, err := strconv.UnquoteChar(rest, quote)
		if err != nil {
			p.stop("a type in matching quotes", `close the quote, and write a backslash as \\`)
			return ""
		}
		typ, rest = utf8.AppendRune(typ, r), tail
	}
	if len(typ) == 0 {
		p.stop("an event type", "a type cannot be empty")
		return ""
	}
	p.pos = len(p.text) - len(rest) + 1
	return string(typ)
}

// guard reads up to and including the bracket that closes a guard.
func (p *patternParser) guard() *Guard {
	start := len(p.text) - len(p.rest())
	length := closingBracket(p.text[start:])
	if length < 0 {
		p.pos = len(p.text)
		p.stop(`"]"`, `close the guard; if it holds " #" or ": ", put the whole pattern in single quotes`)
		return nil
	}
	p.pos = start + length + 1
	g := &Guard{Source: strings.TrimSpace(p.text[start : start+length])}
	if !p.stopped {
		p.guards[g] = start
	}
	return g
}

// compileGuard compiles the guard of a term, which may be nil or have none. It may also read the bound names.
func (p *patternParser) compileGuard(t *Term, bound bindings) {
	if t == nil {
		return
	}
	start, ok := p.guards[t.Guard]
	if !ok {
		return
	}
	conditions, mistakes := bound.compile(t.Guard.Source, scope{allowance: p.allowance, names: []string{ownName}})
	t.Guard.setConditions(conditions)
	for _, m := range mistakes {
		p.mistakes = append(p.mistakes, mistake{start + m.offset, m.message, m.hint})
	}
}

// closingBracket finds the first "]" in CEL text that closes nothing and is outside strings, or returns -1.
func closingBracket(s string) int {
	depth := 0
	for i := 0; i < len(s); i++ {
		switch s[i] {
		case '[':
			depth++
		case ']':
			depth--
			if depth < 0 {
				return i
			}
		case '"', '\'':
			raw := i > 0 && (s[i-1] == 'r' || s[i-1] == 'R')
			quote := s[i : i+1]
			if triple := strings.Repeat(quote, 3); strings.HasPrefix(s[i:], triple) {
				quote = triple
			}
			for i += len(quote); i < len(s) && !strings.HasPrefix(s[i:], quote); i++ {
				if s[i] == '\\' && !raw {
					i++
				}
			}
			i += len(quote) - 1
		}
	}
	return -1
}

func label(t *Term) string {
	types := slices.Clone(t.Types)
	for i, typ := range types {
		if !isBare(typ) {
			types[i] = strconv.Quote(typ)
		}
	}
	if t.Any {
		types = append(types, anyType)
	}
	s := strings.Join(types, " | ")
	if len(types) > 1 {
		s = "(" + s + ")"
	}
	if t.Guard != nil {
		s += "[" + t.Guard.Source + "]"
	}
	return s
}
