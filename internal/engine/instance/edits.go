package instance

import (
	"slices"
	"time"

	"rove.example/rove/internal/engine/rules"
)

// A compaction must follow each of the changes in this file.

// Rewind moves all times back.
func (t *Table) Rewind(by time.Duration) {
	for i := range t.groups {
		t.groups[i].start = Later(t.groups[i].start, -by)
	}
	if t.wallClock != 0 {
		t.wallClock += by
	}
	for i := range t.late {
		t.late[i].Emitted = max(t.late[i].Emitted-by, 0)
	}
}

// Postponement has the deadlines that were set at one time count from a later one.
type Postponement struct {
	From, To time.Duration
	// These are how long an instance waits that has no trigger, and one whose trigger has its own time.
	OfDoubt, OfTimed time.Duration
	// KeepCutoffs says that an answer's time does not move too.
	KeepCutoffs bool
}

// Postpone reports whether it has moved any.
func (t *Table) Postpone(p Postponement) (moved bool) {
	for i := range t.groups {
		g, wait := &t.groups[i], time.Duration(0)
		switch {
		case g.fact == none:
			wait = p.OfDoubt
		case !g.Time.IsZero():
			wait = p.OfTimed
		case len(g.rules) == 1 || g.Stated != 0:
			wait = Instance{g.first, t, g}.Within()
		}
		if g.start != Later(p.From, wait) {
			continue
		}
		if g.fact != none && g.Time.IsZero() && p.KeepCutoffs {
			g.Early += Later(p.To, wait) - g.start
		}
		g.start, moved = Later(p.To, wait), true
	}
	return moved
}

// Renumber follows a cut. newFact returns -1 for a fact that goes, which is no open instance's trigger.
func (t *Table) Renumber(newFact func(int) int) {
	for i := range t.groups {
		if g := &t.groups[i]; g.fact != none {
			g.fact = int32(newFact(int(g.fact)))
		}
	}
	t.late = slices.DeleteFunc(t.late, func(l Late) bool { return newFact(l.Fact) == none })
	for i := range t.late {
		t.late[i].Fact = newFact(t.late[i].Fact)
	}
}

// Adopt gives the open instances to their rules' heirs. A changed "within" moves their deadlines. No event has come since lastFold.
func (t *Table) Adopt(a *rules.Succession, lastFold time.Duration) {
	next := Table{rules: a.New, late: t.late, wallClock: t.wallClock}
	for _, g := range t.groups {
		var heirs []int32
		for i := g.first; i < g.end(); i++ {
			if !t.settled.Has(i) {
				heirs = append(heirs, int32(a.Heirs[g.rules[i-g.first]].Index))
			}
		}
		if len(heirs) == 0 {
			continue
		}
		if first := (Instance{g.first, t, &g}); first.FollowsRule() {
			began := lastFold // a deadline that never comes does not show that
			if first.Deadline() != forever {
				began = first.Deadline() - first.Rule().Within
			}
			if g.start = began; len(heirs) == 1 {
				g.start = Later(began, a.New.Rules[heirs[0]].Within)
			}
		}
		slices.Sort(heirs)
		g.ruleList, g.first = ruleList{rules: heirs}, next.size
		next.groups, next.size = append(next.groups, g), g.end()
	}
	next.count = next.size
	*t = next
}
