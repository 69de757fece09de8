package verdict

import (
	"fmt"
	"slices"
	"strings"
)

var (
	outcomeNames = []string{"satisfied", "violated", "inconclusive"}
	causeNames   = []string{"none", "absent", "reversed", "unlinked", "doubt", "unmet"}
	reasonNames  = []string{
		"match", "no_match", "missing_event", "dropped", "conflict", "state_lost", "overdue", "rule_error", "limit",
		"unordered", "expired", "no_start", "unsure",
	}
)

func nameOf[T ~uint8](names []string, v T) string {
	if int(v) < len(names) {
		return names[v]
	}
	return fmt.Sprintf("unknown(%d)", uint8(v))
}

func lookUp[T ~uint8](names []string, what, name string) (T, error) {
	i := slices.Index(names, name)
	if i < 0 {
		return 0, fmt.Errorf("unknown %s %.40q: use one of %s", what, name, strings.Join(names, ", "))
	}
	return T(i), nil
}

func (o Outcome) String() string { return nameOf(outcomeNames, o) }

// ParseOutcome reads an outcome's name.
func ParseOutcome(name string) (Outcome, error) {
	return lookUp[Outcome](outcomeNames, "outcome", name)
}

// MarshalText gives the outcome's name.
func (o Outcome) MarshalText() ([]byte, error) { return []byte(o.String()), nil }

// UnmarshalText reads an outcome's name.
func (o *Outcome) UnmarshalText(text []byte) (err error) {
	*o, err = ParseOutcome(string(text))
	return err
}

func (r Reason) String() string { return nameOf(reasonNames, r) }

// ParseReason reads a reason's code.
func ParseReason(name string) (Reason, error) { return lookUp[Reason](reasonNames, "reason", name) }

// MarshalText gives the reason's code.
func (r Reason) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText reads a reason's code.
func (r *Reason) UnmarshalText(text []byte) (err error) {
	*r, err = ParseReason(string(text))
	return err
}

func (c Cause) String() string { return nameOf(causeNames, c) }

// ParseCause reads a cause's name.
func ParseCause(name string) (Cause, error) { return lookUp[Cause](causeNames, "cause", name) }

// String lists the outcomes with commas between them.
func (s Outcomes) String() string {
	var names []string
	for o, name := range outcomeNames {
		if s.Has(Outcome(o)) {
			names = append(names, name)
		}
	}
	return strings.Join(names, ",")
}

// ParseOutcomes reads a list such as "violated,inconclusive". An empty list means all.
func ParseOutcomes(list string) (Outcomes, error) {
	if list == "" {
		return AllOutcomes, nil
	}
	var set Outcomes
	for name := range strings.SplitSeq(list, ",") {
		o, err := ParseOutcome(strings.TrimSpace(name))
		if err != nil {
			return 0, err
		}
		set |= 1 << o
	}
	return set, nil
}
