package rules

import (
	"crypto/sha256"
	"math"
)

// Release fd5eef8 rounded every number to a double, also in the fingerprints and results of the values that it
// abridged. The digits can't be had back, so such a value counts as equal to whatever it may have been rounded from.

// roundedFingerprint is the fingerprint that fd5eef8 gave a list or an object.
func (v *Value) roundedFingerprint() fingerprint {
	more := v.extras()
	if more.rounded == nil {
		more.rounded = new(fingerprint(sha256.Sum256(appendCanonical(nil, v.boxed(), true))))
		v.unbox()
	}
	return *more.rounded
}

// unround replaces each of the operands that comes from an abridged value with another that it may stand for.
func (ev *Evaluator) unround(c *Condition, operands []*Value) {
	for i, arg := range ev.Args {
		switch in := &c.inputs[i]; {
		case arg == nil || arg.kind != kindAbridged:
		case in.projection != nil:
			for _, other := range operands {
				if other != operands[i] && other != nil && withinRounding(operands[i], other) {
					operands[i] = other
					break
				}
			}
		case in.equated:
			if other := operands[in.partner]; other != nil && other.kind == kindJSON && other.roundedFingerprint() == arg.fingerprint() {
				operands[i] = other
			}
		}
	}
}

// withinRounding reports whether a few steps of arithmetic in doubles could have given a fraction in place of a number.
func withinRounding(stored, exact *Value) bool {
	const roundoff = 0x1p-50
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
