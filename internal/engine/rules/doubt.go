package rules

import (
	"slices"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
)

// An unsure event may have more past than is recorded. This file says what in a rule more past could change.

// EndsWithNot reports whether more past of a trigger could undo any match.
func (p Pattern) EndsWithNot() bool {
	return slices.ContainsFunc(p.Chains, func(c Chain) bool { return c[len(c)-1].Not != nil })
}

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
func driftOf(e ast.Expr) drift {
	switch call := e.AsCall(); {
	case isTotal(e) && call.FunctionName() == minOf:
		return down
	case isTotal(e) && call.FunctionName() != sumOf:
		return up
	}
	switch args := e.AsCall().Args(); e.AsCall().FunctionName() {
	case operators.LogicalAnd, operators.LogicalOr:
		return driftOf(args[0]) | driftOf(args[1])
	case operators.LogicalNot:
		return driftOf(args[0]).reversed()
	case operators.Less, operators.LessEquals:
		return driftOf(args[0]).reversed() | driftOf(args[1])
	case operators.Greater, operators.GreaterEquals:
		return driftOf(args[0]) | driftOf(args[1]).reversed()
	}
	var d drift
	ast.PreOrderVisit(e, ast.NewExprVisitor(func(part ast.Expr) {
		if isTotal(part) {
			d = up | down
		}
	}))
	return d
}
