package rules

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"

	"rove.example/rove/internal/model/event"
)

// An event with only a date has that day's start among its attributes. Whole days are then counted by the calendar,
// and this file finds the rules whose text takes that start for the event's time of day. See journal/bugs/rules-read-hours-from-dates.md.

// units has the functions that make a number of a duration or a time of day, with what they count.
var units = map[string]time.Duration{
	overloads.TimeGetHours: time.Hour, overloads.TimeGetMinutes: time.Minute, overloads.TimeGetSeconds: time.Second,
	overloads.TimeGetMilliseconds: time.Millisecond,
}

func isTimestamp(e ast.Expr) bool { return e.AsCall().FunctionName() == overloads.TypeConvertTimestamp }

// callOf returns the function that e calls, if any, and its operands, of which there is then at least one.
func callOf(e ast.Expr) (function string, operands []ast.Expr) {
	for child := range children(e) {
		function, operands = e.AsCall().FunctionName(), append(operands, child)
	}
	return function, operands
}

// outermost returns the parts of e that pass a test, and lie in no other that does.
func outermost(e ast.Expr, test func(ast.Expr) bool) (parts []ast.Expr) {
	if test(e) {
		return []ast.Expr{e}
	}
	for child := range children(e) {
		parts = append(parts, outermost(child, test)...)
	}
	return parts
}

// clockedIn lists the attributes that an expression reads as timestamps where it measures time more finely than in days.
func (c *celCompiler) clockedIn(e ast.Expr) (clocked []input) {
	if outermost(e, isTimestamp) == nil {
		return nil
	}
	finder := celCompiler{scope: scope{names: append(slices.Clip(c.names), ownName)}} // a total's parts read that too
	for _, fine := range outermost(e, isFinerThanDays) {
		for _, timestamp := range outermost(fine, isTimestamp) {
			finder.collectInputs(timestamp, nil, nil, &clocked)
		}
	}
	return clocked
}

// isFinerThanDays reports whether e is a time of day, or compares times with a constant that is not whole days.
func isFinerThanDays(e ast.Expr) bool {
	name, operands := callOf(e)
	if name != operators.Equals && name != operators.NotEquals && !slices.Contains(orderings, name) {
		return units[name] != 0 && isTimestamp(operands[0])
	}
	unit := cmp.Or(unitOf(operands[0]), unitOf(operands[1]))
	return splitsADay(operands[0], unit) || splitsADay(operands[1], unit)
}

// unitOf returns the seconds that e counts in, which is 1 for a timestamp or a duration, or 0 if it is no measure of time.
func unitOf(e ast.Expr) float64 {
	name, operands := callOf(e)
	switch name {
	case overloads.TypeConvertTimestamp, overloads.TypeConvertDuration:
		return 1
	case overloads.TypeConvertInt, overloads.TypeConvertDouble:
		return unitOf(operands[0])
	case operators.Add, operators.Subtract:
		return cmp.Or(unitOf(operands[0]), unitOf(operands[1]))
	case operators.Divide:
		if divisor := constantOf(operands[1]); !math.IsNaN(divisor) {
			return unitOf(operands[0]) * divisor
		}
	}
	return units[name].Seconds()
}

// splitsADay reports whether e is, adds or may choose a constant that is not whole days.
func splitsADay(e ast.Expr, unit float64) bool {
	if n := constantOf(e); !math.IsNaN(n) {
		return math.Abs(math.Remainder(n*unit, day.Seconds())) >= time.Microsecond.Seconds() // less may be rounding
	}
	name, operands := callOf(e)
	return (name == operators.Add || name == operators.Subtract || name == operators.Conditional) &&
		slices.ContainsFunc(operands, func(operand ast.Expr) bool { return splitsADay(operand, unit) })
}

// constantOf returns the value of arithmetic on literals, with durations in seconds. Anything else is NaN.
func constantOf(e ast.Expr) float64 {
	switch literal := e.AsLiteral().(type) {
	case types.Int:
		return float64(literal)
	case types.Double:
		return float64(literal)
	}
	switch name, operands := callOf(e); name {
	case overloads.TypeConvertDuration:
		if text, ok := operands[0].AsLiteral().(types.String); ok {
			return parseDuration(string(text)).Seconds()
		}
	case operators.Add:
		return constantOf(operands[0]) + constantOf(operands[1])
	case operators.Subtract:
		return constantOf(operands[0]) - constantOf(operands[1])
	case operators.Multiply:
		return constantOf(operands[0]) * constantOf(operands[1])
	}
	return math.NaN()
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

// NeedsHour returns a rule that would read a time of day from an event that has only a date, or nil.
func (t *Type) NeedsHour(e *event.Event) *Rule {
	if len(e.Time) == 0 || !slices.ContainsFunc(t.Roles, func(role *Role) bool { return role.Rule.clocked != nil }) {
		return nil
	}
	last := e.Instant()
	first := event.Earliest(last)
	if first.Equal(last) {
		return nil
	}
	start := event.AppendString(nil, first.Format(time.RFC3339Nano))
	for _, role := range t.Roles {
		for _, in := range role.Rule.clocked {
			if (in.name == ownName || in.name == role.Term.Name) && bytes.Equal(in.path.Extract(e.Attrs), start) {
				return role.Rule
			}
		}
	}
	return nil
}
