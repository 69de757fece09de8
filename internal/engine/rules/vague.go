package rules

import (
	"cmp"
	"math"
	"slices"
	"time"

	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// vague is a time, a duration or a number that depends on the hours of some dates.
//
// The invariant is that a comparison decides only if its answer is the same at all those hours, or if both of its sides
// are whole days, which the calendar counts. A function that does not know this type gives an error, which is unknown.
type vague struct {
	opaque
	// start is the value if each date is its day's start, and least and most bound it for any hours.
	start, least, most ref.Val
	// day is what a day adds to the value, in seconds unless that is a number. It is 0 unless the value is whole days.
	day float64
}

func noHour() ref.Val { return types.NewErrFromString("a date has no time of day") }

func isVague(v ref.Val) bool {
	_, ok := v.(*vague)
	return ok
}

func asVague(v ref.Val) *vague {
	if x, ok := v.(*vague); ok {
		return x
	}
	return &vague{start: v, least: v, most: v}
}

// spanning returns the value that lies among some bounds.
func spanning(start ref.Val, day float64, bounds ...ref.Val) ref.Val {
	if types.IsError(start) || slices.ContainsFunc(bounds, types.IsError) {
		return types.NoSuchOverloadErr()
	}
	if !isTime(start) && !isMultiple(start, day) {
		day = 0
	}
	return &vague{start: start, least: slices.MinFunc(bounds, compareKeys), most: slices.MaxFunc(bounds, compareKeys), day: day}
}

// through applies a function that keeps the order.
func (x *vague) through(f func(ref.Val) ref.Val, day float64) ref.Val {
	return spanning(f(x.start), day, f(x.least), f(x.most))
}

func isTime(v ref.Val) bool { return v.Type() == types.TimestampType }

// magnitude returns a number, or the seconds of a duration.
func magnitude(v ref.Val) float64 {
	if d, ok := v.(types.Duration); ok {
		return d.Seconds()
	}
	if r := new(valueOf(v)).rat(); r != nil {
		f, _ := r.Float64()
		return f
	}
	return math.NaN()
}

// isMultiple is false for a unit of 0.
func isMultiple(v ref.Val, unit float64) bool {
	const rounding = 1e-11 // which is a microsecond in a day
	return math.Abs(math.Remainder(magnitude(v)/unit, 1)) < rounding
}

func calculateVaguely(op operator, left, right ref.Val) ref.Val {
	a, b := asVague(left), asVague(right)
	start := calculate(op, a.start, b.start)
	switch {
	case types.IsError(start):
		return start
	case op >= multiply && isVague(right) && (op != multiply || isVague(left)) && b.countsDays():
		return calculate(op, left, b.start)
	case op == modulo && isVague(right), op == divide && magnitude(b.least)*magnitude(b.most) <= 0:
		return noHour()
	case op == modulo:
		return a.remainder(start, right)
	}
	unit := dayAfter(op, left, right)
	if apart, ok := start.(types.Duration); ok && unit != 0 && isTime(b.start) && isVague(left) && isVague(right) {
		start = types.Duration{Duration: byCalendar(apart.Duration)}
	}
	return spanning(start, unit, calculate(op, a.least, b.least), calculate(op, a.least, b.most), calculate(op, a.most, b.least), calculate(op, a.most, b.most))
}

// countsDays reports whether x is a number of days, or of longer units.
func (x *vague) countsDays() bool { return 0 < x.day && x.day <= 1 }

// byCalendar takes the hour of summer time out of the time between two dates.
func byCalendar(apart time.Duration) time.Duration {
	if days := apart.Round(day); (apart - days).Abs() <= time.Hour {
		return days
	}
	return apart
}

// dayAfter returns the day of a result.
func dayAfter(op operator, left, right ref.Val) float64 {
	if !isVague(left) {
		if op == divide {
			return 0
		}
		left, right = right, left
	}
	switch unit := asVague(left).day; {
	case isVague(right):
		if op <= subtract && unit == asVague(right).day {
			return unit
		}
	case op == multiply:
		return unit * math.Abs(magnitude(right))
	case op == divide:
		return unit / math.Abs(magnitude(right))
	case isTime(right) || isMultiple(right, unit):
		return unit
	}
	return 0
}

func (x *vague) remainder(start, divisor ref.Val) ref.Val {
	unit := x.day
	if !isMultiple(divisor, unit) || math.Abs(magnitude(divisor)) <= unit {
		unit = 0
	}
	least, most := calculate(modulo, x.least, divisor), calculate(modulo, x.most, divisor)
	if compareKeys(calculate(subtract, x.least, least), calculate(subtract, x.most, most)) != 0 { // it wraps around
		least, most = negate(divisor), divisor
	}
	return spanning(start, unit, least, most)
}

// orders returns those that two values may have, or none if they can't be compared.
func orders(relation Relation, left, right ref.Val) (possible Relation) {
	apart, ok := calculateVaguely(subtract, left, right).(*vague)
	a, b := asVague(left), asVague(right)
	// To ask for just so many hours is to ask for a part of a day, even if they are 0 or 24.
	if ok && apart.day != 0 && (relation != Equal || apart.countsDays() || apart.start.Type() == types.DurationType) {
		return Less << (cmp.Compare(magnitude(apart.start), 0) + 1)
	}
	lowest, ok := orderOf(new(valueOf(a.least)), new(valueOf(b.most)))
	for order := lowest; ok && order <= compareKeys(a.most, b.least); order++ {
		possible |= Less << (order + 1)
	}
	return possible
}

func relateVaguely(relation Relation, left, right ref.Val) ref.Val {
	switch possible := orders(relation, left, right); {
	case possible == 0 && relation != Equal:
		return types.NoSuchOverloadErr()
	case possible&relation == 0:
		return types.False
	case possible&^relation == 0:
		return types.True
	}
	return noHour()
}

// rankVaguely orders two elements of min or max, if one of them can stand for the result.
func rankVaguely(left, right ref.Val) (order int, ok bool) {
	a, b := asVague(left), asVague(right)
	least, ok := orderOf(new(valueOf(a.least)), new(valueOf(b.least)))
	most := compareKeys(a.most, b.most)
	return cmp.Or(least, most), ok && least*most >= 0
}

// converting makes one of the conversions take a vague value.
func converting(name string, convert func(ref.Val) ref.Val) func(ref.Val) ref.Val {
	return func(v ref.Val) ref.Val {
		switch x, ok := v.(*vague); {
		case !ok:
			return convert(v)
		case name == overloads.TypeConvertString && x.day == 0:
			return noHour()
		case name == overloads.TypeConvertString, name == overloads.TypeConvertType, name != overloads.TypeConvertDouble && x.countsDays():
			return convert(x.start)
		default:
			return x.through(convert, x.day)
		}
	}
}

// clockFields has the functions that make a number of a duration or a time of day, with what they count, and up to what in a time.
var clockFields = map[string]struct {
	unit time.Duration
	most types.Int
}{
	overloads.TimeGetHours: {time.Hour, 23}, overloads.TimeGetMinutes: {time.Minute, 59},
	overloads.TimeGetSeconds: {time.Second, 59}, overloads.TimeGetMilliseconds: {time.Millisecond, 999},
}

// fieldOf is one of zonedFunctions, with no zone.
func fieldOf(name string, v ref.Val) ref.Val {
	x, ok := v.(*vague)
	if !ok {
		if receiver, ok := v.(traits.Receiver); ok {
			return receiver.Receive(name, "", nil)
		}
		return types.NoSuchOverloadErr()
	}
	field := func(v ref.Val) ref.Val { return fieldOf(name, v) }
	switch clock, ofClock := clockFields[name]; {
	case !isTime(x.start):
		return x.through(field, x.day/clock.unit.Seconds())
	case ofClock:
		return spanning(field(x.start), 0, types.IntZero, clock.most)
	case !x.fitsADay():
		return noHour()
	case field(x.least) == field(x.most):
		return field(x.least)
	}
	return x.through(field, 0)
}

func (x *vague) fitsADay() bool {
	return magnitude(calculate(subtract, x.most, x.least)) < day.Seconds()
}
