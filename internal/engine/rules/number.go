package rules

import (
	"cmp"
	"math"
	"math/big"
	"strconv"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// number is the part of a Value that holds a number. A number has the first of kindInt, kindUint
// and kindFloat that holds it exactly, so equal numbers have equal kinds and bits.
type number struct {
	kind valueKind
	bits uint64
}

func parseNumber(text string) number {
	f, err := strconv.ParseFloat(text, 64)
	if err != nil && !math.IsInf(f, 0) {
		return number{}
	}
	// In this range a double may have rounded a 64-bit integer.
	if size := math.Abs(f); size >= 1<<53 && size <= 1<<64 {
		if i, err := strconv.ParseInt(text, 10, 64); err == nil {
			return intNumber(i)
		}
		if exact, ok := new(big.Rat).SetString(text); ok {
			return ratNumber(exact)
		}
	}
	return floatNumber(f)
}

func intNumber(i int64) number { return number{kind: kindInt, bits: uint64(i)} }

func uintNumber(u uint64) number {
	if u > math.MaxInt64 {
		return number{kind: kindUint, bits: u}
	}
	return intNumber(int64(u))
}

func floatNumber(f float64) number {
	switch {
	case f != math.Trunc(f) || f < -(1<<63) || f >= 1<<64:
		return number{kind: kindFloat, bits: math.Float64bits(f)}
	case f < 0:
		return intNumber(int64(f))
	}
	return uintNumber(uint64(f))
}

func ratNumber(r *big.Rat) number {
	switch {
	case r.IsInt() && r.Num().IsInt64():
		return intNumber(r.Num().Int64())
	case r.IsInt() && r.Num().IsUint64():
		return uintNumber(r.Num().Uint64())
	}
	f, _ := r.Float64()
	return floatNumber(f)
}

func (v number) isNumber() bool { return v.kind >= kindInt && v.kind <= kindFloat }

func (v number) float() float64 {
	switch v.kind {
	case kindInt:
		return float64(int64(v.bits))
	case kindUint:
		return float64(v.bits)
	default:
		return math.Float64frombits(v.bits)
	}
}

// compare orders two numbers as CEL does. It returns false for anything else.
func (v number) compare(w number) (order int, ok bool) {
	switch {
	case v.kind == kindInt && w.kind == kindInt:
		return cmp.Compare(int64(v.bits), int64(w.bits)), true
	case !v.isNumber() || !w.isNumber():
		return 0, false
	case v.kind == kindFloat || w.kind == kindFloat:
		x, y := v.float(), w.float()
		return cmp.Compare(x, y), !math.IsNaN(x) && !math.IsNaN(y)
	}
	return cmp.Or(cmp.Compare(v.kind, w.kind), cmp.Compare(v.bits, w.bits)), true
}

// box converts v for CEL. Anything but a number becomes an error, which CEL treats as unknown.
func (v number) box() ref.Val {
	switch v.kind {
	case kindInt:
		return types.Int(v.bits)
	case kindUint:
		return types.Uint(v.bits)
	case kindFloat:
		return types.Double(v.float())
	default:
		return types.NewErrFromString("no value")
	}
}
