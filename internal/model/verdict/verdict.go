// Package verdict defines a verdict, its identity and its encodings.
package verdict

import (
	"slices"
	"strings"

	"rove.example/rove/internal/model/event"
)

// Outcome is what a verdict says.
type Outcome uint8

// The outcomes. Their numbers are stored.
const (
	Satisfied Outcome = iota
	Violated
	Inconclusive
)

// NumOutcomes is how many outcomes there are.
const NumOutcomes = int(Inconclusive) + 1

// Outcomes is a set of outcomes.
type Outcomes uint8

// AllOutcomes holds every outcome.
const AllOutcomes Outcomes = 1<<Satisfied | 1<<Violated | 1<<Inconclusive

// Has reports whether o is in the set.
func (s Outcomes) Has(o Outcome) bool { return s&(1<<o) != 0 }

// Reason is the stable code for why a verdict has its outcome.
type Reason uint8

// The reasons. Their numbers are stored.
const (
	Match Reason = iota
	NoMatch
	MissingEvent
	Dropped
	Conflict
	StateLost
	Overdue
	RuleError
	Limit
	Unordered
	Expired
	NoStart
	Unsure

	// Unknown stands for a reason that a newer program gave. It is never stored.
	Unknown Reason = 255
)

// NumReasons is how many reasons can be stored.
const NumReasons = int(Unsure) + 1

// Monitor is the rule name of the verdict that says a monitor may have missed something.
const Monitor = "*"

// Instance names one rule instance within a key. Trigger is zero for never rules and for Monitor.
type Instance struct {
	Rule    string
	Trigger event.ID
	// Expiry is 0 but in a mark for Expired, which it sets apart from the key's other marks: that of the
	// monitor that has expired, and those for its earlier expiries. Releases before format 4 did not set it.
	// A key that has outlived some of its marks has their number here in the next. Once it has outlived a rule's
	// verdict with no trigger, each further one has the number of the events before it.
	Expiry uint64
}

// Verdict is the one final answer for a rule instance.
type Verdict struct {
	Entity, Key string
	Instance
	Outcome Outcome
	Reason  Reason
	// Settled says that doubt left it undecided until the recorded order was known to be enough.
	Settled bool
	Message string
	// Finding is empty if it is Satisfied, and if a release before format 4 gave it.
	Finding PackedFinding
	// Labels are those of its rule, or of its entity for Monitor. So are Annotations, unless it is Satisfied.
	Labels, Annotations Labels
	// Set names the rule's set, unless that is the default one. Shadow says that the rule is on trial.
	Set    string
	Shadow bool
	// RulesVersion is the latest version that the monitor had taken, and UnixMilli the time on its home's clock when
	// the verdict was committed. Only a cluster sets them, and it did not in format 1.
	RulesVersion uint64
	UnixMilli    int64
	// Resolution is what has become of it since. Nothing else of a verdict ever changes.
	Resolution PackedResolution

	unknownReason string // the code, if Reason is Unknown
}

// Clone returns a copy that no longer aliases a monitor or an event.
func (v Verdict) Clone() Verdict {
	for _, text := range [...]*string{&v.Rule, &v.Key, &v.Trigger.Source, &v.Message, (*string)(&v.Finding)} {
		*text = strings.Clone(*text)
	}
	return v
}

// ReasonCode is the reason as users see it, even if this program doesn't know it.
func (v *Verdict) ReasonCode() string {
	if v.Reason == Unknown {
		return v.unknownReason
	}
	return v.Reason.String()
}

// SetReasonCode sets the reason from its code. A code that this program doesn't know is kept, to be passed on.
func (v *Verdict) SetReasonCode(code string) {
	v.Reason, v.unknownReason = Unknown, code
	if i := slices.Index(reasonNames, code); i >= 0 {
		v.Reason, v.unknownReason = Reason(i), ""
	}
}
