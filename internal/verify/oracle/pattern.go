package oracle

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// pattern is a list of terms that each take an event, and what must hold between those events.
type pattern struct {
	terms      []*term
	arrows     []arrow
	concurrent bool // the two terms are joined by ||
}

type term struct {
	types []string
	any   bool        // it is "*"
	guard *expression // or nil
	name  string      // or ""
}

// arrow says that one term's event happened before another's, with no match for not between them.
type arrow struct {
	from, to int
	not      *term // or nil
}

// toTrigger is the far end of a chain's last not.
const toTrigger = -1

var (
	quotedType = regexp.MustCompile(`^"(?:[^"\\]|\\.)*"`)
	bareWord   = regexp.MustCompile(`^[^\s,|()\[\]">]+>?`)
)

// parser reads a pattern from the front of rest. After its first error it reads nothing more.
type parser struct {
	rest string
	err  error
}

// parsePattern reads a pattern. lastNot says whether a chain may end in a not term.
func parsePattern(text string, lastNot bool) (*pattern, error) {
	p, out := &parser{rest: text}, &pattern{}
	p.chain(out, lastNot)
	if len(out.terms) == 1 && len(out.arrows) == 0 && p.symbol("||") {
		out.terms, out.concurrent = append(out.terms, p.term()), true
	}
	for !out.concurrent && p.symbol(",") {
		p.chain(out, lastNot)
	}
	if strings.TrimSpace(p.rest) != "" {
		p.fail("the end")
	}
	return out, p.err
}

func (p *parser) chain(out *pattern, lastNot bool) {
	out.terms = append(out.terms, p.term())
	for p.symbol("->") {
		a := arrow{from: len(out.terms) - 1, to: len(out.terms)}
		if p.keyword("not") {
			a.not = p.term()
			if !p.symbol("->") {
				if !lastNot {
					p.fail("-> after a not term")
				}
				a.to = toTrigger
				out.arrows = append(out.arrows, a)
				return
			}
		}
		out.terms, out.arrows = append(out.terms, p.term()), append(out.arrows, a)
	}
}

func (p *parser) term() *term {
	t := &term{}
	group := p.symbol("(")
	for more := true; more; more = group && p.symbol("|") {
		if p.symbol("*") {
			t.any = true
		} else {
			t.types = append(t.types, p.name())
		}
	}
	if group && !p.symbol(")") {
		p.fail(")")
	}
	if p.symbol("[") {
		t.guard = p.guard()
	}
	if p.keyword("as") {
		t.name = p.name()
	}
	return t
}

// guard reads up to the first "]" that has a whole CEL expression before it.
func (p *parser) guard() *expression {
	for i, c := range p.rest {
		if c != ']' {
			continue
		}
		if e, err := compileExpression(p.rest[:i], false); err == nil {
			p.rest = p.rest[i+1:]
			return e
		}
	}
	p.fail("a CEL expression and ]")
	return nil
}

// name reads a bare word or a string in double quotes.
func (p *parser) name() string {
	if word := p.peekWord(); word != "" {
		p.symbol(word)
		return word
	}
	quoted := quotedType.FindString(strings.TrimSpace(p.rest))
	name, err := strconv.Unquote(quoted)
	if err != nil {
		p.fail("a name")
	}
	p.symbol(quoted)
	return name
}

// peekWord returns the bare word that comes next. A word may hold hyphens, but not that of an arrow.
func (p *parser) peekWord() string {
	return strings.TrimSuffix(bareWord.FindString(strings.TrimSpace(p.rest)), "->")
}

func (p *parser) keyword(word string) bool { return p.peekWord() == word && p.symbol(word) }

func (p *parser) symbol(s string) bool {
	rest, ok := strings.CutPrefix(strings.TrimSpace(p.rest), s)
	if ok {
		p.rest = rest
	}
	return ok
}

func (p *parser) fail(want string) {
	if p.err == nil {
		p.err = fmt.Errorf("expected %s at %q", want, p.rest)
	}
	p.rest = ""
}
