package rules

import (
	"crypto/sha256"
	"math"
	"math/big"
	"slices"
)

// Release fd5eef8 rounded every number to a double, also in the fingerprints and results of the values that it
// abridged. The digits can't be had back, so such a value counts as equal to whatever it may have been rounded from.
// Release 160ee38 then added exact fingerprints to the same states. Two that differ may thus stand for one value.

// roundedFingerprint is the fingerprint that fd5eef8 gave a list or an object.
func (v *Value) roundedFingerprint() fingerprint {
	more := v.extras()
	if more.rounded == nil {
		more.rounded = new(fingerprint(sha256.Sum256(appendCanonical(nil, v.boxed(), true))))
		v.unbox()
	}
	return *more.rounded
}

// isAbridgedJSON tells an abridged list or object from a string, whose hash is no part of its fingerprint.
func (v *Value) isAbridgedJSON() bool {
	return v.kind == kindAbridged && v.bits == v.fingerprint().hash()
}

// unround replaces each of the operands that comes from an abridged value with another that it may stand for.
func (ev *Evaluator) unround(c *Condition, operands []*Value) {
	for i, arg := range ev.Args {
		switch in := &c.inputs[i]; {
		case arg == nil || arg.kind != kindAbridged:
		case in.projection != nil:
			stored := operands[i]
			if k := slices.IndexFunc(operands, func(other *Value) bool { return other != stored && other != nil && withinRounding(stored, other) }); k >= 0 {
				operands[i] = operands[k]
			} else if fraction := simpleFraction(stored); fraction != nil {
				operands[i] = fraction
			}
		case in.equated:
			switch other := operands[in.partner]; {
			case other == nil:
			case other.kind == kindJSON && other.roundedFingerprint() == arg.fingerprint():
				operands[i] = other
			case ev.Mixed && arg.isAbridgedJSON() && other.isAbridgedJSON() && other.fingerprint() != arg.fingerprint():
				operands[i] = new(Value) // which makes the comparison unknown
			}
		}
	}
}

// simpleFraction returns the fraction of small numbers, such as 10/3, that a stored result seems to be rounded from, or nil.
// A number lies so close to one by chance less than once in 100,000.
func simpleFraction(stored *Value) *Value {
	const simple = 1 << 30 // bounds the numerator times the denominator
	if stored.kind != kindFloat {
		return nil
	}
	// num/den goes through the convergents of the continued fraction.
	num, den, lastNum, lastDen := 1.0, 0.0, 0.0, 1.0
	for rest := math.Abs(stored.float()); ; rest = 1 / (rest - math.Floor(rest)) {
		num, den, lastNum, lastDen = math.Floor(rest)*num+lastNum, math.Floor(rest)*den+lastDen, num, den
		if simpleEnough := max(num, 1)*den <= simple; !simpleEnough { // also for NaN
			return nil
		}
		if math.Abs(num/den-math.Abs(stored.float())) > math.Abs(stored.float())*roundoff {
			continue
		}
		fraction := ratValue(big.NewRat(int64(math.Copysign(num, stored.float())), int64(den)))
		if fraction.Same(stored) {
			return nil
		}
		return &fraction
	}
}

// roundoff is the relative error of a few steps of arithmetic in doubles.
const roundoff = 0x1p-50

// withinRounding reports whether a few steps of arithmetic in doubles could have given a fraction in place of a number.
func withinRounding(stored, exact *Value) bool {
	if stored.kind != kindFloat {
		return false
	}
	r := exact.rat()
	if r == nil {
		return false
	}
	f, _ := r.Float64()
	return math.Abs(f-stored.float()) <= math.Abs(stored.float())*roundoff
}
