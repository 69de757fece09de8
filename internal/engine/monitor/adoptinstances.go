package monitor

import (
	"rove.example/rove/internal/engine/instance"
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
