package monitor

import (
	"slices"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/instance"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/verdict"
)

// part gives the verdicts that the old rules still owe, and ends the instances that no new rule can go on with.
// That of a rule which is gone has no verdict, as after a withdrawal. It reports false if the portion has no room for all.
func (a *adoption) part() bool {
	a.pay()
	a.giveAnswers()
	if len(a.owed) > 0 || a.instances.AnyAnswer() {
		return false
	}
	for in := range a.instances.Open() {
		switch rule, i := in.Rule(), in.Number; {
		case a.Heirs[rule.Index] != nil && !a.mayHaveSkippedAnswer(in) && (!rule.Unlinked || a.keepsStarts()):
		case a.New.Rule(rule.Name) == nil || a.isWithdrawn(rule):
			a.settle(i)
		case a.portionFull():
			a.tidy()
			return false
		case in.Trigger() == none:
			a.markLate(rule)
			a.settle(i)
		default:
			a.out.Say(CameLate)
			a.end(rule, i, verdict.Inconclusive, verdict.NoStart)
		}
	}
	return settler{a.Monitor}.part(a)
}

// mayHaveSkippedAnswer reports whether an event may have been too late for an instance, and in time for its heir.
func (a *adoption) mayHaveSkippedAnswer(in instance.Instance) bool {
	rule := in.Rule()
	return a.Heirs[rule.Index].Within > rule.Within && in.FollowsRule() && !rule.Unlinked && isLate(a.lastFold, in.Cutoff())
}

// stampCounted is for the instances of until rules whose "within" gets shorter. A fact that was in time has kept no stamp, so it
// gets the latest that it can have had. That is still in time for all instances that stay as they are.
func (a *adoption) stampCounted() {
	var counting bitset.Set // the rules
	first, cutoff := len(a.history.facts), Forever
	for in := range a.instances.Open() {
		rule := in.Rule()
		if next := in.Cutoff() - rule.Within + a.Heirs[rule.Index].Within; rule.Kind == rules.Until && in.FollowsRule() && next < in.Cutoff() && isLate(a.lastFold, next) {
			counting.Add(rule.Index)
			first = min(first, in.Trigger())
		}
	}
	if len(counting) == 0 {
		return
	}
	f := first + 1
	stampThrough := func(last int) {
		for ; f <= last && !a.work.Stopped(); f++ {
			a.work.Visit(1)
			if a.instances.Emitted(f) == 0 && slices.ContainsFunc(a.typeOf(f).Roles, func(role *rules.Role) bool { return isCounted(role) && counting.Has(role.Rule.Index) }) {
				a.noteLate(f, min(a.lastFold, instance.Later(cutoff, limits.AnswerSlack)))
			}
		}
	}
	for in := range a.instances.Open() { // in the order of their triggers
		if in.Trigger() != none && in.Time().IsZero() {
			stampThrough(in.Trigger())
			cutoff = min(cutoff, in.Cutoff())
		}
	}
	stampThrough(len(a.history.facts) - 1)
}
