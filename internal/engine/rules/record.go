package rules

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"rove.example/rove/internal/model/event"
)

// An open instance keeps what its rule records, so the attributes are few and short.
const (
	maxRecorded      = 4
	maxRecordedName  = 32
	maxRecordedValue = 128
)

const recordHint = "write record: {cents: attrs.cents, trace: attrs.trace_id}"

var plainAttribute = regexp.MustCompile(`^\w+(\.\w+|\["[^"]*"\]|\['[^']*'\])+$`)

// Recorded is an attribute of the trigger that goes with the verdicts that are not satisfied.
type Recorded struct {
	Name string
	Path Path
}

func (r *reader) record(f field, rule *Rule, trigger bindings) {
	entries, ok := r.entries(f.value)
	switch {
	case rule.Kind == Never:
		r.report(f.at, "never takes no record", "record reads the attributes of a trigger: use when and forbid")
		return
	case !ok || len(entries) > maxRecorded:
		r.report(f.at, fmt.Sprintf("record must be a mapping with at most %d entries", maxRecorded), recordHint)
		return
	}
	for _, entry := range entries {
		switch source, c := r.value(entry, trigger); {
		case !identifier.MatchString(entry.name) || len(entry.name) > maxRecordedName:
			r.report(entry.at, fmt.Sprintf("%.40q cannot name a recorded attribute", entry.name),
				fmt.Sprintf("use up to %d letters, digits and underscores, and start with a letter", maxRecordedName))
		case slices.ContainsFunc(rule.Record, func(other Recorded) bool { return other.Name == entry.name }):
			r.report(entry.at, fmt.Sprintf("record has %q twice", entry.name), "")
		case c == nil:
		case len(c.inputs) != 1 || !plainAttribute.MatchString(source):
			r.report(startOf(entry.value), "record takes an attribute of the trigger, and no expression", recordHint)
		default:
			rule.Record = append(rule.Record, Recorded{entry.name, c.inputs[0].path})
		}
	}
}

// RecordedPaths lists the attributes that the role's rule records of its event.
func (r *Role) RecordedPaths() (paths []Path) {
	for _, slot := range r.Recorded {
		paths = append(paths, r.Type.Paths[slot])
	}
	return paths
}

// Record returns the JSON object that a trigger records, or "" for an empty one. values has one for each of the type's Paths.
func (r *Role) Record(values []Value) string {
	var b []byte
	for i, slot := range r.Recorded {
		if text := values[slot].recorded(); text != nil {
			b = append(append(event.AppendString(append(b, ','), r.Rule.Record[i].Name), ':'), text...)
		}
	}
	if b == nil {
		return ""
	}
	return "{" + string(b[1:]) + "}"
}

// recorded returns the JSON of a string, a boolean or a number, however that was spelled, or else nil. It cuts a long string.
func (v *Value) recorded() []byte {
	if v.kind == kindString && len(v.text) > maxRecordedValue {
		return event.AppendString(nil, strings.ToValidUTF8(v.text[:maxRecordedValue], "")+"...")
	}
	if text, ok := v.asJSON(); ok {
		return text
	}
	if v.rat() != nil && len(v.String()) <= maxRecordedValue {
		return []byte(v.String())
	}
	return nil
}
