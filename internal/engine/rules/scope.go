package rules

import (
	"time"

	"cel.dev/cel-go/common/types"
)

// Window keeps a rule from seeing events that are old by their own attributes.
type Window struct {
	Last time.Duration
	// Source is the expression that gives an event's time. Each term's By evaluates it.
	Source string

	by *Condition
}

// Scoped reports whether a Window or Since narrows the rule's own pattern or totals, and not just those of its Given.
func (r *Rule) Scoped() bool { return (r.Window != nil || r.Since != nil) && !r.Kind.looksAhead() }

// ScopeText says what a Scoped rule sees. It starts with a space, unless it is empty.
func (r *Rule) ScopeText() (text string) {
	if r.Scoped() && r.Window != nil {
		text = " in the last " + r.Window.Last.String()
	}
	if r.Scoped() && r.Since != nil {
		text += " since " + r.Since.Label
	}
	return text
}

const windowHint = "write window: {last: 1h, by: timestamp(attrs.time)}"

func (r *reader) window(f field) *Window {
	fields, w := r.mapping(f, windowHint, []string{"last", "by"}), &Window{}
	if last, ok := fields["last"]; ok {
		w.Last = r.duration(last)
	}
	if by, ok := fields["by"]; ok {
		if w.Source, w.by = r.value(by, noNames); w.by != nil && len(w.by.inputs) == 0 {
			r.report(startOf(by.value), "by reads no attribute", windowHint)
		}
	}
	return w
}

func (r *reader) marker(f field) *Term {
	t := r.loneTerm(f, &bindings{})
	if t != nil && t.Name != "" {
		r.report(startOf(f.value), "the term of since cannot have a name", `a past can have several latest markers, so remove "as `+t.Name+`"`)
	}
	return t
}

// plan gives a By to the trigger, and to each term that looks at its past.
func (w *Window) plan(r *Rule) {
	for _, t := range r.windowed() {
		by, _, _ := new(Plan).check(w.by, nil, t)
		t.By = &by
	}
}

// windowed lists the terms whose events have a time in the rule's window.
func (r *Rule) windowed() []*Term {
	if r.Window == nil {
		return nil
	}
	terms := append([]*Term{r.When}, r.Given.Demanded()...)
	if !r.Kind.looksAhead() {
		terms = append(terms, r.Demanded()...)
	}
	return terms
}

// wholeDay is the location of an instant that stands for any moment of the 24 hours which it ends.
var wholeDay = time.FixedZone("whole day", 0)

// Instant evaluates a term's By on ev.Args. It reports false unless that gives a timestamp or a number of seconds.
// For a date it is the last moment.
func (ev *Evaluator) Instant(by *Check) (time.Time, bool) {
	v := ev.evaluate(by.Condition)
	if x, ok := v.other().(*vague); ok {
		start, ok := new(valueOf(x.least)).instant()
		return start.Add(day - 1).In(wholeDay), ok && x.day == day.Seconds() && x.fitsADay()
	}
	return v.instant()
}

func (v *Value) instant() (time.Time, bool) {
	if d, ok := v.seconds(); ok {
		return time.Unix(0, int64(d)), true
	}
	t, ok := v.other().(types.Timestamp)
	return t.Time, ok
}

// Start returns the earliest Instant that may be in sight of a trigger's.
func (w *Window) Start(trigger time.Time) time.Time {
	if trigger.Location() == wholeDay {
		trigger = trigger.Add(1 - day).UTC()
	}
	return trigger.Add(-w.Last)
}

// Shows says whether an Instant is in sight of a trigger's.
func (w *Window) Shows(trigger, at time.Time) Truth {
	earliest := at
	if at.Location() == wholeDay {
		if trigger.Location() == wholeDay && w.Last%day == 0 {
			return truthOf(byCalendar(trigger.Sub(at)) <= w.Last)
		}
		earliest = at.Add(1 - day)
	}
	switch {
	case !earliest.Before(trigger.Add(-w.Last)):
		return True
	case at.Before(w.Start(trigger)):
		return False
	}
	return Unknown
}
