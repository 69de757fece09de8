package request

import (
	"cmp"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/verdict"
)

// Facets is all of a verdict that it can be counted by, besides its time.
type Facets struct {
	RuleOutcome
	Set    string
	Labels verdict.Labels
	Reason verdict.Reason
	// A satisfied verdict has none of these.
	Cause          verdict.Cause
	Step, From, To string
}

// FacetsOf aliases the verdict.
func FacetsOf(v *verdict.Verdict) Facets {
	f := Facets{RuleOutcome: KindOf(v), Set: v.Set, Labels: v.Labels, Reason: v.Reason}
	if v.Outcome != verdict.Satisfied {
		found := v.Finding.Unpack()
		f.Cause, f.Step, f.From, f.To = found.Cause, found.Step, found.From, found.To
		if v.Finding == "" {
			f.To = verdict.ServiceOf(v.Trigger.Source)
		}
	}
	return f
}

// Append encodes the facets. Shards store this form.
func (f *Facets) Append(b []byte) []byte {
	b = codec.Bytes(codec.Bytes(append(b, byte(f.Class()), byte(f.Reason), byte(f.Cause)), f.Entity), f.Rule)
	return codec.Bytes(codec.Bytes(codec.Bytes(codec.Bytes(codec.Bytes(b, f.Set), f.Labels), f.Step), f.From), f.To)
}

// ReadFacets reads what Append wrote, and aliases it.
func ReadFacets(encoded string) (f Facets) {
	r := codec.NewReader(codec.Unview(encoded))
	class := r.Below(2 * verdict.NumOutcomes)
	f.Outcome, f.Shadow = verdict.Outcome(class%verdict.NumOutcomes), class >= verdict.NumOutcomes
	f.Reason, f.Cause, f.Entity, f.Rule = verdict.Reason(r.Byte()), verdict.Cause(r.Byte()), r.View(), r.View()
	f.Set, f.Labels, f.Step, f.From, f.To = r.View(), verdict.Labels(r.View()), r.View(), r.View(), r.View()
	return f
}

// Filter picks verdicts. But for Outcomes and Shadow, a zero field stands for any.
type Filter struct {
	Entity, Rule string
	Outcomes     verdict.Outcomes
	Shadow       bool // the verdicts of rules on trial too
	// Open picks only those with no resolution, and Resolved only those with one. Neither goes with the outcome satisfied.
	Open, Resolved bool
	// Reopened picks only those that are open again, since that time in Unix milliseconds or a later one.
	Reopened int64

	Set string
	// Labels must all be among the verdict's labels, and Record among its recorded attributes.
	Labels, Record  verdict.Labels
	Reasons, Causes uint64 // a bit for each
	// Service may be at either end of the verdict's link.
	Step, Link, Service string
	// The verdict's time must be at least Since, and below Until. Both are Unix milliseconds.
	Since, Until int64
}

// Has reports whether the filter's entity, rule and outcomes fit a count.
func (f *Filter) Has(k RuleOutcome) bool {
	return f.Outcomes.Has(k.Outcome) && (f.Shadow || !k.Shadow) && fits(f.Entity, k.Entity) && fits(f.Rule, k.Rule)
}

func fits(wanted, name string) bool { return wanted == "" || wanted == name }

// Admits reports whether the filter picks the verdicts with some facets, if their time and their record fit.
func (f *Filter) Admits(v *Facets) bool {
	return f.Has(v.RuleOutcome) && fits(f.Set, cmp.Or(v.Set, rulebook.Default)) && fits(f.Step, v.Step) &&
		(f.Reasons == 0 || f.Reasons>>v.Reason&1 != 0) && (f.Causes == 0 || f.Causes>>v.Cause&1 != 0) &&
		(fits(f.Service, v.From) || f.Service == v.To) && (f.Link == "" || verdict.IsLink(f.Link, v.From, v.To)) &&
		(f.Labels == "" || hasMembers(string(v.Labels), f.Labels))
}

// Overlaps reports whether the filter allows any time from one to another.
func (f *Filter) Overlaps(oldest, newest int64) bool {
	return newest >= f.Since && (f.Until == 0 || oldest < f.Until)
}

// Matches reports whether the filter picks a verdict.
func (f *Filter) Matches(v *verdict.Verdict) bool {
	facets := FacetsOf(v)
	return f.Admits(&facets) && f.Overlaps(v.UnixMilli, v.UnixMilli) && (f.Record == "" || hasMembers(v.Finding.Unpack().Record, f.Record)) &&
		(!f.Open || v.Open()) && (!f.Resolved || v.Resolved()) && (f.Reopened == 0 || v.Reopened() && v.Resolution.Unpack().UnixMilli >= f.Reopened)
}

// ReadsVerdicts reports whether facets and times are not enough to tell what the filter picks. It then picks no satisfied verdict.
func (f *Filter) ReadsVerdicts() bool {
	return f.Record != "" || f.Open || f.Resolved || f.Reopened != 0
}

// hasMembers reports whether a JSON object, which may be "", has all that is wanted. A boolean counts as its text, and a number as any that has its value.
func hasMembers(object string, wanted verdict.Labels) bool {
	if object == "" {
		return false
	}
	for name, quoted := range event.Members(codec.Unview(string(wanted))) {
		value, text := string(event.Attr(codec.Unview(object), name)), string(quoted[1:len(quoted)-1])
		if value == "" || value != string(quoted) && value != text && !event.SameNumber(value, text) {
			return false
		}
	}
	return true
}

// These are in the byte of a filter's outcomes. Format 7 added the last, which says that a time ends the filter.
const openBit, resolvedBit, reopenedBit = 0x80, 0x40, 0x20

// Append encodes the filter.
func (f *Filter) Append(b []byte) []byte {
	for _, text := range [...]string{f.Entity, f.Rule, f.Set, f.Step, f.Link, f.Service, string(f.Labels), string(f.Record)} {
		b = codec.Bytes(b, text)
	}
	outcomes := byte(f.Outcomes)
	if f.Open {
		outcomes |= openBit
	}
	if f.Resolved {
		outcomes |= resolvedBit
	}
	if f.Reopened != 0 {
		outcomes |= reopenedBit
	}
	b = codec.Uint(codec.Uint(codec.Bool(append(b, outcomes), f.Shadow), f.Reasons), f.Causes)
	if b = codec.Uint(codec.Uint(b, f.Since), f.Until); f.Reopened != 0 {
		b = codec.Uint(b, f.Reopened)
	}
	return b
}

// ReadFilter reads what Append wrote. It does not alias the input.
func ReadFilter(r *codec.Reader) Filter {
	f := Filter{
		Entity: r.Text(), Rule: r.Text(), Set: r.Text(), Step: r.Text(), Link: r.Text(), Service: r.Text(),
		Labels: verdict.Labels(r.Text()), Record: verdict.Labels(r.Text()), Outcomes: verdict.Outcomes(r.Byte()), Shadow: r.Bool(),
		Reasons: r.Uint(), Causes: r.Uint(), Since: int64(r.Uint()), Until: int64(r.Uint()),
	}
	if f.Outcomes&reopenedBit != 0 {
		f.Reopened = int64(r.Uint())
	}
	f.Open, f.Resolved, f.Outcomes = f.Outcomes&openBit != 0, f.Outcomes&resolvedBit != 0, f.Outcomes&verdict.AllOutcomes
	return f
}
