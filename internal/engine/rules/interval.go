package rules

import (
	"math/big"
	"slices"
)

// interval has the least and the greatest number that a value may be. The zero interval says nothing.
type interval struct{ low, high *big.Rat }

func intervalOf(numbers ...*big.Rat) interval {
	return interval{slices.MinFunc(numbers, (*big.Rat).Cmp), slices.MaxFunc(numbers, (*big.Rat).Cmp)}
}

func (s *shortcut) interval(inputs []interval) interval {
	switch s.form {
	case inputForm:
		return inputs[s.input]
	case constantForm:
		return interval{s.constant.rat(), s.constant.rat()}
	case arithmeticForm:
		return s.a.interval(inputs).by(s.operator, s.b.interval(inputs))
	default:
		return interval{}
	}
}

// by computes with both ends of both intervals, where the result has its extremes.
func (a interval) by(op operator, b interval) interval {
	if a.low == nil || b.low == nil || op == modulo || op == divide && b.low.Sign()*b.high.Sign() <= 0 {
		return interval{}
	}
	var results []*big.Rat
	for _, x := range [...]*big.Rat{a.low, a.high} {
		for _, y := range [...]*big.Rat{b.low, b.high} {
			results = append(results, new(calculateExactly(op, new(ratValue(x)), new(ratValue(y)))).rat())
		}
	}
	if slices.Contains(results, nil) {
		return interval{}
	}
	return intervalOf(results...)
}

// holds is true or false only if it is so for any two numbers of the intervals.
func (a interval) holds(r Relation, b interval) Truth {
	if a.low == nil || b.low == nil {
		return Unknown
	}
	possible := Less<<(a.high.Cmp(b.low)+2) - Less<<(a.low.Cmp(b.high)+1)
	switch possible & r {
	case possible:
		return True
	case 0:
		return False
	}
	return Unknown
}
