package rules

import (
	"cmp"
	"slices"
	"time"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
)

// An unsure event may have more past than is recorded. This file says what in a rule more past could change.

// DefaultSettle is how long a doubt that a client library has raised waits, unless its entity says otherwise.
const DefaultSettle = 5 * time.Second

// NeverSettle is the Settle time that "settle: never" gives.
const NeverSettle time.Duration = -1

// DoubtWait is how long a client library's doubt takes to settle on a cluster, or 0 if it never does.
func (e *Entity) DoubtWait() time.Duration {
	if len(e.Types) == 0 {
		return 0
	}
	return max(cmp.Or(e.Settle, DefaultSettle), 0)
}

func (r *Rule) noteSought() {
	r.Sought = append(r.Given.Demanded(), r.Since)
	if !r.Kind.looksAhead() {
		r.Sought = append(r.Sought, r.Demanded()...)
	}
	r.Sought = slices.DeleteFunc(r.Sought, func(t *Term) bool { return t == nil })
	for _, t := range r.Sought {
		t.Sought = true
	}
}

// MindsOrder reports whether the order among the events that the rule seeks can matter.
func (r *Rule) MindsOrder() bool {
	return len(r.Followers) > 0 || r.Given != nil && len(r.Given.Followers) > 0
}

// EndsWithNot reports whether more past of a trigger could undo any match.
func (p Pattern) EndsWithNot() bool {
	return slices.ContainsFunc(p.Chains, func(c Chain) bool { return c[len(c)-1].Not != nil })
}

// MorePastMaySpoil is EndsWithNot for a rule, for which more past may also hold a marker.
func (r *Rule) MorePastMaySpoil() bool { return r.Since != nil || r.Pattern.EndsWithNot() }

// noteOrder sets the terms' NeedsSure and UsesPast.
func (p Pattern) noteOrder() {
	for _, chain := range p.Chains {
		for k, s := range chain {
			s.Term.NeedsSure = p.Concurrent || k > 0 && chain[k-1].Not != nil
			s.Term.UsesPast = p.Concurrent || k > 0
		}
	}
}

// drift is the ways in which a value can move when totals take in more events. For a truth, up is towards true.
type drift uint8

const (
	up drift = 1 << iota
	down
)

func (d drift) reversed() drift { return d&up<<1 | d&down>>1 }

// Stands reports whether the assertion's truth would hold with more events in its totals too.
func (a *Assertion) Stands(truth Truth) bool {
	return a.drift == 0 || truth == True && a.drift == up || truth == False && a.drift == down
}

// driftOf works on an expression that has not been rewritten.
func (c *celCompiler) driftOf(e ast.Expr) drift {
	switch call := e.AsCall(); {
	case isTotal(e) && call.FunctionName() == minOf:
		return down
	case isTotal(e) && call.FunctionName() != sumOf:
		return up
	}
	switch args := e.AsCall().Args(); e.AsCall().FunctionName() {
	case operators.LogicalAnd, operators.LogicalOr:
		return c.driftOf(args[0]) | c.driftOf(args[1])
	case operators.LogicalNot:
		return c.driftOf(args[0]).reversed()
	case operators.Less, operators.LessEquals:
		return c.driftOf(args[0]).reversed() | c.driftOf(args[1])
	case operators.Greater, operators.GreaterEquals:
		return c.driftOf(args[0]) | c.driftOf(args[1]).reversed()
	}
	if c.awaited {
		if d, known := c.driftOfArithmetic(e); known {
			return d
		}
	}
	var d drift
	ast.PreOrderVisit(e, ast.NewExprVisitor(func(part ast.Expr) {
		if isTotal(part) {
			d = up | down
		}
	}))
	return d
}

// driftOfArithmetic knows sums, differences, and products and quotients with a constant.
func (c *celCompiler) driftOfArithmetic(e ast.Expr) (d drift, known bool) {
	switch name, args := e.AsCall().FunctionName(), e.AsCall().Args(); {
	case len(args) != 2:
	case isTotal(e):
		return up, c.neverNegative(args[1])
	case name == operators.Add:
		return c.driftOf(args[0]) | c.driftOf(args[1]), true
	case name == operators.Subtract:
		return c.driftOf(args[0]) | c.driftOf(args[1]).reversed(), true
	case name == operators.Multiply && isUnsigned(args[0]):
		return c.driftOf(args[1]), true
	case (name == operators.Multiply || name == operators.Divide) && isUnsigned(args[1]):
		return c.driftOf(args[0]), true
	}
	return 0, false
}

// neverNegative knows constants, sizes, and choices among those or of the form x > 0 ? x : 0.
func (c *celCompiler) neverNegative(e ast.Expr) bool {
	switch args := e.AsCall().Args(); e.AsCall().FunctionName() {
	case overloads.Size:
		return true
	case operators.Conditional:
		return (c.neverNegative(args[1]) || c.boundsBelow(args[0], args[1])) && c.neverNegative(args[2])
	}
	return isUnsigned(e)
}

// boundsBelow reports whether a condition holds only if x is not negative.
func (c *celCompiler) boundsBelow(condition, x ast.Expr) bool {
	switch args := condition.AsCall().Args(); condition.AsCall().FunctionName() {
	case operators.LogicalAnd:
		return c.boundsBelow(args[0], x) || c.boundsBelow(args[1], x)
	case operators.Greater, operators.GreaterEquals:
		return isUnsigned(args[1]) && c.spell(args[0]) == c.spell(x)
	}
	return false
}

// isUnsigned reports whether e is a literal number that is not negative.
func isUnsigned(e ast.Expr) bool {
	v, _ := plainValue(e.AsLiteral())
	order, ok := v.compare(intNumber(0))
	return ok && order >= 0
}
