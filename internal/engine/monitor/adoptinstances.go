package monitor

import (
	"slices"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/verdict"
)

// part gives the verdicts that the old rules still owe, and ends the instances that no new rule can go on with.
// That of a rule which is gone has no verdict, as after a withdrawal. It reports false if the portion has no room for all.
func (a *adoption) part() bool {
	a.pay()
	a.giveAnswers()
	if len(a.owed) > 0 || a.instances.nextAnswer() != nil {
		return false
	}
	for i, g := range a.instances.openFrom(a.instances.first) {
		switch rule := a.Old.Rules[g.rules[i-g.first]]; {
		case a.Heirs[rule.Index] != nil && !a.mayHaveSkippedAnswer(rule, g, i) && (!rule.Unlinked || a.keepsStarts()):
		case a.New.Rule(rule.Name) == nil || a.isWithdrawn(rule):
			a.settle(i)
		case a.portionFull():
			a.tidy()
			return false
		case g.fact == none:
			a.markLate(rule)
			a.settle(i)
		default:
			a.out.say(CameLate)
			a.end(rule, i, verdict.Inconclusive, verdict.NoStart)
		}
	}
	return settler{a.Monitor}.part(a)
}

// mayHaveSkippedAnswer reports whether an event may have been too late for an instance, and in time for its heir.
func (a *adoption) mayHaveSkippedAnswer(rule *rules.Rule, g *instanceGroup, i int) bool {
	return a.Heirs[rule.Index].Within > rule.Within && g.followsWithin() && !rule.Unlinked && isLate(a.lastFold, a.instanceIn(g, i).cutoff())
}

// followsWithin reports whether the group's deadlines depend on its rules' fixed "within".
func (g *instanceGroup) followsWithin() bool {
	return g.fact != none && g.stated == 0 && g.triggered.IsZero()
}

// renumberInstances gives the open ones to their heirs. A changed "within" moves their deadlines.
func (a *adoption) renumberInstances() {
	old, s := &a.instances, instances{decided: a.instances.decided, late: a.instances.late}
	for _, g := range old.groups {
		var heirs []int32
		for i := g.first; i < g.end(); i++ {
			if !old.settled.Has(i) {
				heirs = append(heirs, int32(a.Heirs[g.rules[i-g.first]].Index))
			}
		}
		if len(heirs) == 0 {
			continue
		}
		if g.followsWithin() {
			if g.start = a.beginning(&g); len(heirs) == 1 {
				g.start = later(g.start, a.New.Rules[heirs[0]].Within)
			}
		}
		slices.Sort(heirs)
		g.ruleList, g.first = ruleList{rules: heirs}, s.size
		s.groups, s.size = append(s.groups, g), g.end()
	}
	a.instances = s
}

// beginning is the time from which a group's "within" counts. A deadline that never comes does not show that.
func (a *adoption) beginning(g *instanceGroup) time.Duration {
	if first := a.instanceIn(g, g.first); first.deadline != Forever {
		return first.deadline - a.Old.Rules[first.rule].Within
	}
	return a.lastFold
}
