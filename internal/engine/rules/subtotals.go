package rules

import (
	"math"
	"math/big"

	"rove.example/rove/internal/base/codec"
)

// Additive reports whether an event changes the total even if an equal one is in it already.
func (t *Total) Additive() bool { return t.function == countOf || t.function == sumOf }

// Distinct reports whether the total counts different values.
func (t *Total) Distinct() bool { return t.function == distinctOf }

// Merge adds to s the events of another subtotal, none of which s has.
func (ev *Evaluator) Merge(t *Total, s *Subtotal, other Subtotal) {
	if s.events == 0 {
		*s = other
		return
	}
	s.events += other.events
	s.unknown = s.unknown || other.unknown
	switch {
	case s.unknown || other.events == 0 || t.element == nil:
	case t.function == distinctOf:
		ev.Work += int64(other.different.count())
		s.different = s.different.union(other.different)
	case other.residue == nil:
		ev.addElement(t, s, other.value)
	case isVague(s.value.other()):
		s.unknown = true
	case s.residue == nil:
		s.value, s.residue = Value{}, addResidue(other.residue, s.value.rat())
	default:
		s.residue = addResidue(other.residue, new(big.Rat).SetInt(s.residue))
	}
}

// Multiple returns the subtotal over n copies of the events of s.
func (ev *Evaluator) Multiple(t *Total, s Subtotal, n int) (multiple Subtotal) {
	for ; n > 0; n /= 2 {
		if n%2 == 1 {
			ev.Merge(t, &multiple, s)
		}
		ev.Merge(t, &s, s)
	}
	return multiple
}

// Differs reports whether the events that were added since an earlier subtotal have changed one that is not Additive.
func (s *Subtotal) Differs(earlier *Subtotal) bool {
	order, _ := orderOf(&s.value, &earlier.value)
	return earlier.events == 0 || s.unknown != earlier.unknown || s.different != earlier.different || order != 0
}

// Append encodes the subtotal of an Additive total. Monitor states hold this.
func (s *Subtotal) Append(b []byte) []byte {
	b = codec.Bool(codec.Bool(codec.Uint(b, s.events), s.unknown || isVague(s.value.other())), s.residue != nil)
	switch r := s.value.rat(); {
	case s.residue != nil:
		return codec.Bytes(b, s.residue.Bytes())
	case r != nil:
		return codec.Bytes(codec.Bytes(codec.Bool(b, r.Sign() < 0), r.Num().Bytes()), r.Denom().Bytes())
	}
	return codec.Bytes(codec.Bytes(codec.Bool(b, false), ""), "\x01")
}

// ReadSubtotal undoes Append.
func ReadSubtotal(r *codec.Reader) Subtotal {
	s := Subtotal{events: r.Below(math.MaxInt), unknown: r.Bool()}
	if r.Bool() {
		s.residue = new(big.Int).SetBytes(r.Bytes())
		return s
	}
	negative, numerator, denominator := r.Bool(), new(big.Int).SetBytes(r.Bytes()), new(big.Int).SetBytes(r.Bytes())
	if negative {
		numerator.Neg(numerator)
	}
	if denominator.Sign() != 0 {
		s.value = ratValue(new(big.Rat).SetFrac(numerator, denominator))
	}
	if s.value.Missing() {
		r.Fail()
	}
	return s
}
