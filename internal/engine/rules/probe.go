package rules

import "math"

// Hashing says how an index finds values.
type Hashing uint8

// The ways to find values.
const (
	Unhashed   Hashing = iota // by Range
	ByValue                   // equal values have one hash
	ByNearness                // most numbers that are nearly equal have one hash
)

// Of returns the hash of v, if it has one.
func (h Hashing) Of(v *Value) (hash uint64, ok bool) {
	switch {
	case h == ByValue && !v.Missing() && v.kind != kindOther:
		return v.Hash(), true
	case h == ByNearness && v.isNumber():
		return nearHash(v.float()), true
	}
	return 0, false
}

// nearHash numbers intervals that are narrow enough to tell cents apart, and whose ends are not round numbers.
func nearHash(f float64) uint64 { return math.Float64bits(math.Floor(f*128 + 0.37)) }

// Probe describes the values of one argument that can make a comparison true, given the others.
// For any other value that an index can place, the comparison is false.
type Probe struct {
	// Missing says that the comparison is unknown whatever the value.
	Missing bool
	Hashing Hashing
	Hash    uint64

	// The value must have the relation to one that lies from low to high.
	relation  Relation
	low, high Value
}

// Unknown returns the place of the check's only argument at a level, if the check is a comparison. Otherwise it is None.
func (c *Check) Unknown(level int) int {
	place := None
	if s := c.Condition.shortcut; s == nil || s.form != comparisonForm {
		return None
	}
	for i, arg := range c.Args {
		if arg.Level == level {
			if place != None {
				return None
			}
			place = i
		}
	}
	return place
}

// Solve solves a comparison for the argument that Check.Unknown names, given the rest of ev.Args.
// It can if that argument stands alone on one side, or in a sum.
func (ev *Evaluator) Solve(c *Condition, unknown int) (p Probe, ok bool) {
	args := ev.operands(c)
	mine, other := c.shortcut.a, c.shortcut.b
	p.relation = c.shortcut.relation
	if !mine.reads(unknown) {
		mine, other, p.relation = other, mine, p.relation.flipped()
	}
	var scratch Value
	wanted := other.value(args, &scratch)
	if wanted == nil || wanted.kind == kindOther || ev.Rounded && (c.hasProjections || wanted.kind >= kindJSON) {
		return p, false
	}
	p.Missing = wanted.Missing()
	if p.Missing {
		return p, true
	}
	if mine.form != inputForm {
		ok = wanted.isNumber() && p.solveSum(mine, unknown, wanted.float(), args)
		return p, ok
	}
	p.low, p.high = *wanted, *wanted
	if p.relation == Equal {
		p.Hashing, p.Hash = ByValue, wanted.Hash()
	}
	return p, true
}

// solveSum moves the known terms of sum over to target. It does that in doubles, so the result is an interval.
func (p *Probe) solveSum(sum *shortcut, unknown int, target float64, args []*Value) bool {
	const roundoff = 0x1p-50 // with room to spare, for each operation
	scale, operations := math.Abs(target), 1.0
	for sum.form != inputForm {
		if sum.form != arithmeticForm || sum.operator != add && sum.operator != subtract {
			return false
		}
		mine, other, onLeft := sum.a, sum.b, sum.a.reads(unknown)
		if !onLeft {
			mine, other = other, mine
		}
		n, ok := other.number(args)
		switch {
		case !ok || !n.isNumber():
			return false
		case sum.operator == add:
			target -= n.float()
		case onLeft:
			target += n.float()
		default:
			target, p.relation = n.float()-target, p.relation.flipped()
		}
		sum, scale, operations = mine, scale+math.Abs(n.float()), operations+1
	}
	margin := scale * operations * roundoff
	p.low.number, p.high.number = floatNumber(target-margin), floatNumber(target+margin)
	if hash := nearHash(target - margin); p.relation == Equal && hash == nearHash(target+margin) {
		p.Hashing, p.Hash = ByNearness, hash
	}
	return scale < math.MaxFloat64/256
}

func (s *shortcut) reads(input int) bool {
	return s != nil && (s.form == inputForm && s.input == input || s.a.reads(input) || s.b.reads(input))
}

// Range bounds a group of values. The zero Range is empty.
type Range struct {
	low, high Value
	// mixed says that some value is missing, or has no order with the others.
	mixed bool
}

// Add widens the range to hold v.
func (r *Range) Add(v *Value) {
	if v.kind == kindOther { // it has no order here, and may be large
		r.mixed = true
		return
	}
	if r.low.Missing() {
		r.low, r.high = *v, *v
	}
	toLow, lowOK := compare(v, &r.low)
	toHigh, highOK := compare(v, &r.high)
	switch {
	case !lowOK || !highOK:
		r.mixed = true
	case toLow < 0:
		r.low = *v
	case toHigh > 0:
		r.high = *v
	}
}

// Excludes reports whether p's comparison is surely false for every value in the range.
func (r *Range) Excludes(p *Probe) bool {
	low, lowOK := compare(&r.low, &p.high)
	high, highOK := compare(&r.high, &p.low)
	// The orders that occur lie between those of the two ends.
	possible := Less<<(high+2) - Less<<(low+1)
	return lowOK && highOK && !r.mixed && possible&p.relation == 0
}
