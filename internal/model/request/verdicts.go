package request

import (
	"cmp"
	"time"

	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/verdict"
)

// KindOf returns the count that a verdict adds to.
func KindOf(v *verdict.Verdict) RuleOutcome {
	return RuleOutcome{v.Entity, v.Rule, v.Outcome, v.Shadow}
}

// Class numbers the counts of one rule, those of its trial last. The numbers are stored.
func (k RuleOutcome) Class() int {
	if k.Shadow {
		return int(k.Outcome) + verdict.NumOutcomes
	}
	return int(k.Outcome)
}

// Filter returns the filter that picks the verdicts of this count.
func (k RuleOutcome) Filter() Filter {
	return Filter{Entity: k.Entity, Rule: k.Rule, Outcomes: 1 << k.Outcome, Shadow: k.Shadow}
}

// MaxNewest is the most verdicts that a survey or a page of a search lists.
const MaxNewest = 1000

// Survey is what the cluster has of the verdicts that match a filter.
type Survey struct {
	// Counts has all that were ever published, the expired ones too.
	Counts map[RuleOutcome]uint64
	// Times has when the newest of each count was, by the asking node's clock.
	Times  map[RuleOutcome]time.Time
	Newest []verdict.Verdict // newest first
	More   bool              // than those match
	// Monitors is what a census gives in place of those: how many have not ended, or have an open instance.
	Monitors map[EntityVersion]uint64
	// Filters is what a survey of the drop filters gives, in order.
	Filters []DropFilter
	// Missing is how many shards did not answer, and are left out.
	Missing int
}

// DropFilter describes the filters of one period.
type DropFilter struct {
	dropfilter.Period
	dropfilter.Load
	Wait time.Duration
	Left time.Duration // until it ends
}

// Seen is the names of the event types that have occurred.
type Seen struct {
	Revision uint64 // 0 if there are none
	Names    []string
}

// EntityVersion is an entity's rules in one version, or edition.
type EntityVersion struct {
	Entity  string
	Version uint64
}

// Compare puts newer versions first.
func (v EntityVersion) Compare(o EntityVersion) int {
	return cmp.Or(cmp.Compare(rulebook.Latest(o.Version), rulebook.Latest(v.Version)), cmp.Compare(o.Version, v.Version), cmp.Compare(v.Entity, o.Entity))
}

// Loss is the ErrGone of a cursor that would skip verdicts.
type Loss struct {
	Expired  bool // unread verdicts have expired
	Restored bool // the cluster has gone back to older disks
	// Cursor resumes with every unread verdict that the cluster still has.
	Cursor string
}

func (l *Loss) Error() string {
	const restored = "the cluster has gone back to older disks since this cursor was given. If that was a restore which nobody has declared, run `rove recover --restored`"
	switch {
	case l.Restored && l.Expired:
		return "unread verdicts have expired, and " + restored
	case l.Restored:
		return restored
	}
	return "verdicts that this cursor has not read have expired"
}

// Unwrap returns ErrGone.
func (*Loss) Unwrap() error { return ErrGone }
