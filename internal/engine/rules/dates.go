package rules

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"

	"rove.example/rove/internal/model/event"
)

// An event with only a date has that day's start among its attributes. Whole days are then counted by the calendar,
// but no rule may take that start for the event's time of day. See journal/bugs/rules-read-hours-from-dates.md.

// units has the functions that make a number of a time, with what they count.
var units = map[string]time.Duration{
	overloads.TimeGetHours: time.Hour, overloads.TimeGetMinutes: time.Minute, overloads.TimeGetSeconds: time.Second,
	overloads.TimeGetMilliseconds: time.Millisecond, overloads.TypeConvertInt: time.Second,
}

func isTimestamp(e ast.Expr) bool { return e.AsCall().FunctionName() == overloads.TypeConvertTimestamp }

// partsOf appends e and all below it.
func partsOf(parts []ast.Expr, e ast.Expr) []ast.Expr {
	for child := range children(e) {
		parts = partsOf(parts, child)
	}
	return append(parts, e)
}

// clockedIn lists the attributes that an expression reads as timestamps, if it measures time more finely than in days.
func (c *celCompiler) clockedIn(e ast.Expr) (clocked []input) {
	parts := partsOf(nil, e)
	if !slices.ContainsFunc(parts, isTimestamp) || !isFinerThanDays(parts) {
		return nil
	}
	finder := celCompiler{scope: scope{names: append(slices.Clip(c.names), ownName)}} // a total's parts read that too
	var visit func(e ast.Expr)
	visit = func(e ast.Expr) {
		if isTimestamp(e) {
			finder.collectInputs(e, nil, nil, &clocked)
			return
		}
		for child := range children(e) {
			visit(child)
		}
	}
	visit(e)
	return clocked
}

// isFinerThanDays takes a count of hours or seconds to mean days only beside a number that makes whole days of it, such as 48 or 86400.
func isFinerThanDays(parts []ast.Expr) bool {
	counted := map[time.Duration]bool{}
	for _, e := range parts {
		name := e.AsCall().FunctionName()
		for operand := range children(e) {
			text, isText := operand.AsLiteral().(types.String)
			switch toInt := name == overloads.TypeConvertInt; {
			case name == overloads.TypeConvertDuration && (!isText || parseDuration(string(text))%day != 0):
				return true
			case units[name] == 0, toInt && !isTimestamp(operand):
			case !toInt && isTimestamp(operand):
				return true
			default:
				counted[units[name]] = true
			}
		}
	}
	for _, e := range parts {
		n, _ := e.AsLiteral().(types.Int)
		maps.DeleteFunc(counted, func(unit time.Duration, _ bool) bool { return n != 0 && int64(n)%int64(day/unit) == 0 })
	}
	return len(counted) > 0
}

// noteClocked sets clocked for a rule that has just been read.
func (r *Rule) noteClocked() {
	var conditions []*Condition
	for _, part := range []*Rule{r, r.Given} {
		if part != nil && part.Where != nil {
			conditions = append(conditions, part.Where.conditions...)
		}
	}
	if r.Assertion != nil {
		conditions = append(conditions, r.Assertion.conditions...)
	}
	for _, t := range r.Terms() {
		if t.Guard != nil {
			conditions = append(append(conditions, t.Guard.conditions...), t.Guard.ties...)
		}
	}
	for _, c := range conditions {
		r.clocked = append(r.clocked, c.clocked...)
	}
	if w := r.Window; w != nil && w.by != nil && w.Last%day != 0 {
		r.clocked = append(r.clocked, w.by.inputs...)
	}
	if r.Given != nil {
		r.Given.clocked = r.clocked
	}
}

// NeedsHour returns a rule that would read a time of day from an event that has only a date, and the JSON text that it would read. Otherwise both are nil.
func (t *Type) NeedsHour(e *event.Event) (*Rule, []byte) {
	if len(e.Time) == 0 || !slices.ContainsFunc(t.Roles, func(role *Role) bool { return role.Rule.clocked != nil }) {
		return nil, nil
	}
	last := e.Instant()
	first := event.Earliest(last)
	if first.Equal(last) {
		return nil, nil
	}
	start := event.AppendString(nil, first.Format(time.RFC3339Nano))
	for _, role := range t.Roles {
		for _, in := range role.Rule.clocked {
			if (in.name == ownName || in.name == role.Term.Name) && bytes.Equal(in.path.Extract(e.Attrs), start) {
				return role.Rule, start
			}
		}
	}
	return nil, nil
}

// AttrsOf returns an event's attributes as rules may read them. If one NeedsHour, the date is written as its whole day, which is no timestamp.
func (t *Type) AttrsOf(e *event.Event) []byte {
	_, start := t.NeedsHour(e)
	if start == nil {
		return e.Attrs
	}
	return bytes.ReplaceAll(e.Attrs, start, slices.Concat(start[:len(start)-1], []byte(event.WholeDay+`"`)))
}
