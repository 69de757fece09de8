package oracle

import (
	"fmt"
	"slices"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"

	"rove.example/rove/internal/model/verdict"
)

// doubted reports whether the part of a trigger's past that is not recorded could change what was found.
// What came before a key's record began lies before every recorded event, so it spoils no match.
func (r *rule) doubted(trigger *node, found truth) bool {
	if trigger.unsure && r.scope.marker != nil { // more past may hold a marker
		return true
	}
	return !r.stands(found) && (trigger.unsure || trigger.unstarted && (r.kind == assert || found != yes))
}

// doubt is the reason for a verdict that is doubted.
func (n *node) doubt() verdict.Reason {
	if n.unstarted {
		return verdict.NoStart
	}
	return verdict.Unsure
}

// noteStarts sets the ready events' unstarted.
func (h *history) noteStarts(starts []string) {
	for _, n := range h.readyWhere(func(*node) bool { return len(starts) > 0 }) {
		n.unstarted = len(h.readyWhere(func(s *node) bool { return slices.Contains(starts, s.Type) && (s == n || before(s, n)) })) == 0
	}
}

// stands reports whether what was found in the recorded past of an unsure trigger holds whatever else is in its true past.
func (r *rule) stands(found truth) bool {
	switch a := r.assertion; r.kind {
	case expect, until:
		return true
	case assert:
		return (found == no || !a.mayFall) && (found == yes || !a.mayRise)
	}
	return found == yes && !slices.ContainsFunc(r.pattern.arrows, func(a arrow) bool { return a.to == toTrigger })
}

// mayMissMatch reports whether a rule looks at all of a key's events, and at the past of one that is unsure.
func (r *rule) mayMissMatch(h *history) bool {
	if r.kind != never && (r.kind != forbid || !r.unordered) {
		return false
	}
	return len(h.readyWhere(func(n *node) bool { return n.unsure && fitsAny(r.pattern.usersOfPast(), n) })) > 0
}

// moves says whether a value can rise or fall when totals take in more events.
func moves(e ast.Expr) (rise, fall bool) {
	name, args := e.AsCall().FunctionName(), e.AsCall().Args()
	// For each operand, whether the result goes with it or against it.
	with := map[string][]bool{
		operators.LogicalAnd: {true, true}, operators.LogicalOr: {true, true}, operators.LogicalNot: {false},
		operators.Less: {false, true}, operators.LessEquals: {false, true}, operators.Greater: {true, false}, operators.GreaterEquals: {true, false},
	}[name]
	for i := range with {
		up, down := moves(args[i])
		if !with[i] {
			up, down = down, up
		}
		rise, fall = rise || up, fall || down
	}
	switch {
	case with != nil:
		return rise, fall
	case name == "count" || name == "distinct" || name == "max" || name == "min":
		return name != "min", name == "min"
	}
	ast.PostOrderVisit(e, ast.NewExprVisitor(func(part ast.Expr) {
		rise = rise || slices.Contains(totalFunctions, part.AsCall().FunctionName())
	}))
	return rise, rise
}

// Misleads says how one key's verdicts on its recorded order would mislead, given those on its true order, or returns nil.
func Misleads(recorded, truth []verdict.Verdict) error {
	find := func(all []verdict.Verdict, in verdict.Instance) *verdict.Verdict {
		if i := slices.IndexFunc(all, func(v verdict.Verdict) bool { return v.Instance == in }); i >= 0 {
			return &all[i]
		}
		return nil
	}
	for _, v := range recorded {
		// An event that cannot be evaluated makes a total unknown, though it could not take back a bound that the others have passed.
		// A violation that "unlinked" would excuse in the true order has no match in its true past either.
		t := find(truth, v.Instance)
		excused := t != nil && (t.Reason == verdict.RuleError || t.Reason == verdict.Unordered && v.Outcome == verdict.Violated && !v.Settled)
		if v.Outcome != verdict.Inconclusive && !excused && (t == nil || t.Outcome != v.Outcome) {
			return fmt.Errorf("%v is %v, but not in the true order", v.Instance, v.Outcome)
		}
	}
	marked := find(recorded, verdict.Instance{Rule: verdict.Monitor}) != nil
	for _, t := range truth {
		warns := func(v verdict.Verdict) bool {
			return t.Reason == verdict.Unordered && v.Rule == t.Rule && v.Trigger.Seq > 0 && v.Outcome != verdict.Satisfied
		}
		if find(recorded, t.Instance) == nil && (t.Trigger.Seq > 0 || !marked && !slices.ContainsFunc(recorded, warns)) {
			return fmt.Errorf("%v is %v in the true order, and nothing says so", t.Instance, t.Outcome)
		}
	}
	return nil
}
