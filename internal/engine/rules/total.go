package rules

import (
	"fmt"
	"math/big"
	"slices"
	"strings"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/parser"
)

// Assertion is the expression of an "assert" or "until" rule.
type Assertion struct {
	Source string
	Totals []*Total
	// Checks must all hold. Their arguments are attributes of the trigger, and totals.
	Checks []Check
	// Totalled matches every event of a type that some total ranges over. It is nil unless the rule is Unordered.
	Totalled *Term

	conditions []*Condition
	drift      drift
}

// TotalOf returns the total that ranges over a term.
func (a *Assertion) TotalOf(term *Term) *Total {
	return a.Totals[slices.IndexFunc(a.Totals, func(t *Total) bool { return t.Term == term })]
}

// The functions of totals.
const (
	countOf    = "count"
	sumOf      = "sum"
	minOf      = "min"
	maxOf      = "max"
	distinctOf = "distinct"
)

// Total is one call of count, sum, min, max or distinct.
type Total struct {
	Source string
	// Term matches the events that it ranges over, as far as an event's own attributes decide that.
	Term *Term
	// Checks are the rest of a count's guard. Element is the expression of any other total.
	Checks  []Check
	Element *Check
	// ReadsTrigger says that those read an attribute of the trigger.
	ReadsTrigger bool

	function string
	element  *Condition
}

// Subtotal is a total over some events. The zero Subtotal is that of none.
type Subtotal struct {
	events  int
	unknown bool
	value   Value
	// residue stands in place of value once a sum has passed maxDigits.
	residue *big.Int
	// different has the values of distinct.
	different *identities
}

// Events returns how many events have been added.
func (s *Subtotal) Events() int { return s.events }

// Unknown reports whether one of them has made the total unknown.
func (s *Subtotal) Unknown() bool { return s.unknown }

// Add adds an event whose guard is true or unknown. If t has an Element, ev.Args must hold its arguments.
func (ev *Evaluator) Add(t *Total, s *Subtotal, guard Truth) {
	s.events++
	s.unknown = s.unknown || guard != True
	if s.unknown || t.element == nil {
		return
	}
	if element := ev.evaluate(t.element); element.Missing() || element.pastAssertLimit() {
		s.unknown = true
	} else {
		ev.addElement(t, s, element)
	}
}

// AddKnown is Add for an event whose guard is true. It leaves out one that could make the total unknown, whatever
// came before it. So min and max take only numbers and times.
func (ev *Evaluator) AddKnown(t *Total, s *Subtotal) {
	with := *s
	if with.events++; t.element != nil {
		element := ev.evaluate(t.element)
		if element.Missing() || element.pastAssertLimit() || t.function != distinctOf && (element.kind == kindString || element.kind == kindBool) {
			return
		}
		ev.addElement(t, &with, element)
	}
	if !with.unknown {
		*s = with
	}
}

func (ev *Evaluator) addElement(t *Total, s *Subtotal, element Value) {
	switch t.function {
	case sumOf:
		ev.addToSum(s, &element)
	case distinctOf:
		id, ok := ev.Identity(&element)
		s.different, s.unknown = s.different.with(shortIdentity(id[:]), 0), !ok
	default:
		if s.events == 1 {
			s.value = element
		}
		order, ok := orderOf(&element, &s.value)
		if s.unknown = !ok; (order < 0) == (t.function == minOf) {
			s.value = element
		}
	}
}

func (ev *Evaluator) addToSum(s *Subtotal, element *Value) {
	if s.events == 1 {
		s.value = Value{number: intNumber(0)}
	}
	if s.residue == nil && (isVague(s.value.other()) || isVague(element.other())) {
		s.value = valueOf(calculate(add, s.value.box(), element.box()))
		s.unknown = !isVague(s.value.other())
		return
	}
	if s.residue == nil {
		sum := calculateExactly(add, &s.value, element)
		if sum.kind == kindOther {
			ev.Read += longNumberWork
		}
		if !sum.Missing() {
			s.value = sum
			return
		}
		s.value, s.residue = Value{}, addResidue(new(big.Int), s.value.rat())
	}
	r := element.rat()
	if s.unknown = r == nil; r != nil {
		ev.Read += longNumberWork
		s.residue = addResidue(s.residue, r)
	}
}

// Result returns the total's value, which is missing if it is unknown.
func (t *Total) Result(s *Subtotal) Value {
	v := s.value
	switch {
	case s.unknown:
		return Value{}
	case t.function == countOf || t.function == sumOf && s.events == 0:
		return Value{number: intNumber(int64(s.events))}
	case t.function == distinctOf:
		return Value{number: intNumber(int64(s.different.count()))}
	case s.residue != nil:
		v = ratValue(shortFraction(s.residue))
	}
	if v.pastAssertLimit() {
		return Value{}
	}
	return v
}

const totalHint = `write count("attempt"), count("attempt", attrs.card == a.card) or sum("refunded", attrs.amount)`

func isTotal(e ast.Expr) bool {
	return !e.AsCall().IsMemberFunction() && slices.Contains([]string{countOf, sumOf, minOf, maxOf, distinctOf}, e.AsCall().FunctionName())
}

// asTotal replaces e with an input if it is a total, and reports whether it is one.
func (c *celCompiler) asTotal(e ast.Expr) bool {
	if !isTotal(e) {
		return false
	}
	function, args := e.AsCall().FunctionName(), e.AsCall().Args()
	var typ types.String
	if len(args) > 0 {
		typ, _ = args[0].AsLiteral().(types.String)
	}
	switch {
	case c.assertion == nil:
		c.report(e, function+" goes only in assert and until, and not inside another total", totalHint)
	case typ == "":
		c.report(e, function+" needs an event type in quotes first", totalHint)
	case len(args) != 2 && function != countOf:
		c.report(e, function+" takes an event type and an expression", totalHint)
	case len(args) > 2:
		c.report(e, function+" takes an event type and at most one guard", totalHint)
	default:
		total := c.compileTotal(e, string(typ))
		c.assertion.Totals = append(c.assertion.Totals, total)
		c.replace(e, input{total: total})
	}
	return true
}

func (c *celCompiler) compileTotal(e ast.Expr, typ string) *Total {
	function, args := e.AsCall().FunctionName(), e.AsCall().Args()
	total := &Total{Source: c.spell(e), Term: &Term{}, function: function}
	total.Term.addType(typ, typ == anyType)
	inner := &celCompiler{env: c.env, text: c.text, info: c.info, offsets: c.offsets, scope: scope{allowance: c.allowance, names: append(slices.Clone(c.names), ownName), bounded: true, awaited: c.awaited}}
	switch {
	case function != countOf:
		total.element = inner.compile(args[1])
	case len(args) == 2:
		total.Term.Guard = &Guard{Source: c.spell(args[1]), decimals: c.decimalsIn(args[1])}
		inner.split(args[1])
		total.Term.Guard.setConditions(inner.conditions)
	}
	total.Term.Label = total.Source
	c.mistakes = append(c.mistakes, inner.mistakes...)
	return total
}

// spell writes a part of the expression that has not been rewritten, for messages.
func (c *celCompiler) spell(e ast.Expr) string {
	text, err := parser.Unparse(e, c.info, parser.WrapOnOperators())
	if err != nil {
		return fmt.Sprintf("the part at %d of %s", c.offsetOf(e), c.text)
	}
	return strings.TrimSpace(text)
}

// decimalsIn lists the literals that spell rounds.
func (c *celCompiler) decimalsIn(e ast.Expr) (written []string) {
	ast.PreOrderVisit(e, ast.NewExprVisitor(func(part ast.Expr) {
		if _, ok := part.AsLiteral().(types.Double); ok {
			written = append(written, c.asWritten(part))
		}
	}))
	return written
}

// plan fills in the checks of the assertion and its totals, and the paths of their terms.
func (a *Assertion) plan(rule *Rule) {
	for _, total := range a.Totals {
		p := &Plan{}
		total.Checks, _, _ = p.checks(total.Term.Guard.tied(), rule.When, total.Term)
		if total.element != nil {
			element, _, _ := p.check(total.element, rule.When, total.Term)
			total.Element = &element
		}
		total.ReadsTrigger = p.ReadsTrigger
	}
	for _, c := range a.conditions {
		check := Check{Condition: c}
		for _, in := range c.inputs {
			arg := Arg{Totalled, Operand{Path: slices.Index(a.Totals, in.total)}}
			if in.total == nil {
				arg = Arg{Trigger, Operand{Path: addPath(&rule.When.Paths, in.path)}}
			}
			check.Args = append(check.Args, arg)
		}
		a.Checks = append(a.Checks, check)
	}
	where, _, _ := new(Plan).checks(rule.conditions(), rule.When, nil)
	a.Checks = append(a.Checks, where...)
	if rule.Unordered {
		a.Totalled = &Term{}
		for _, total := range a.Totals {
			a.Totalled.Any = a.Totalled.Any || total.Term.Any
			for _, typ := range total.Term.Types {
				a.Totalled.addType(typ, false)
			}
		}
		a.Totalled.Label = label(a.Totalled)
	}
}
