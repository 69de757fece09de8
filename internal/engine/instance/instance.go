package instance

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/engine/rules"
)

// Instance is one of a table's, until that is reset.
type Instance struct {
	Number int
	t      *Table
	g      *group
}

// Rule returns its own.
func (in Instance) Rule() *rules.Rule { return in.t.rules.Rules[in.g.rules[in.Number-in.g.first]] }

// Trigger returns the fact, or -1.
func (in Instance) Trigger() int { return int(in.g.fact) }

// Awaits reports whether it is open and has no answer.
func (in Instance) Awaits() bool { return in.t.Awaits(in.Number) }

// Record is what its rule records of the trigger.
func (in Instance) Record() string { return in.g.Record }

// Time is the trigger's own, if it has one that counts. "within" is then measured between the events' times.
func (in Instance) Time() time.Time { return in.g.Time }

// Within is what its trigger states, or else its rule.
func (in Instance) Within() time.Duration { return cmp.Or(in.g.Stated, in.Rule().Within) }

// FollowsRule reports whether its deadline depends on its rule's fixed "within".
func (in Instance) FollowsRule() bool { return in.g.fact != none && in.g.sharesStart() }

// Deadline is when it times out.
func (in Instance) Deadline() time.Duration {
	if len(in.g.rules) == 1 {
		return in.g.start
	}
	return Later(in.g.start, in.g.afterStart(in.Rule()))
}

// Cutoff is the time by which an answer must have been emitted.
func (in Instance) Cutoff() time.Duration { return in.Deadline() - in.g.Early }

// Due is the same for an answer with no time of its own, if the trigger has one. Otherwise it never comes.
func (in Instance) Due() time.Duration {
	if in.t.wallClock == 0 || in.g.Time.IsZero() {
		return forever
	}
	return in.g.Time.Add(in.Within()).Sub(time.Unix(0, int64(in.t.wallClock)))
}

// Lead is how far the trigger's clock was seen to be ahead.
func (in Instance) Lead() time.Duration { return in.g.Lead }

// Excludes reports whether an answer's own time is too far from the trigger's.
func (in Instance) Excludes(answered time.Time) bool {
	if in.t.wallClock != 0 && answered.Before(in.g.Time) { // it would have counted if both had been read at once
		return false
	}
	return in.Rule().OutOfTime(in.g.Time, answered, in.Within())
}

// WallClock is the Unix time at which cluster time was 0, or 0 if no backdated event has told that.
func (t *Table) WallClock() time.Duration { return t.wallClock }

// Late is a fact that was emitted after the cutoff of an instance, or may turn out to have.
type Late struct {
	Fact    int
	Emitted time.Duration
}

// Late returns those, by fact. The caller must not change them.
func (t *Table) Late() []Late { return t.late }

// Revised counts how often the time of one has changed.
func (t *Table) Revised() int { return t.revised }

func (t *Table) findLate(f int) (int, bool) {
	return slices.BinarySearchFunc(t.late, f, func(l Late, f int) int { return l.Fact - f })
}

// Emitted returns when a late fact was, or 0 for any other.
func (t *Table) Emitted(f int) time.Duration {
	if k, found := t.findLate(f); found {
		return t.late[k].Emitted
	}
	return 0
}

// EarliestCutoff is that of all open instances, if any fact has a time to compare with it.
func (t *Table) EarliestCutoff() time.Duration {
	earliest := forever
	if len(t.late) > 0 {
		for in := range t.Open() {
			earliest = min(earliest, in.Cutoff(), in.Due())
		}
	}
	return earliest
}
