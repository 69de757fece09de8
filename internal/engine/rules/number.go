package rules

import (
	"cmp"
	"math"
	"strconv"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"rove.example/rove/internal/model/event"
)

// number is the part of a Value that holds a number. No number is ever rounded, and each has one form.
// That is the first of kindInt, kindUint and kindFloat that holds it, and otherwise a rational.
// A kindFloat stands for its shortest decimal spelling: 0.1 is one tenth.
type number struct {
	kind valueKind
	bits uint64
}

// parseNumber reads a JSON number. One that is damaged or too long is missing.
func parseNumber(text string) Value {
	f, exact := event.Double(text)
	if exact && (math.Abs(f) < 1<<53 || math.Abs(f) > 1<<64) {
		return Value{number: floatNumber(f)}
	}
	if i, err := strconv.ParseInt(text, 10, 64); err == nil {
		return Value{number: intNumber(i)}
	}
	return ratValue(parseRat(text))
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

// isNumber is false for a rational.
func (v number) isNumber() bool { return v.kind >= kindInt && v.kind <= kindFloat }

// float returns the nearest double.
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

// compare orders two numbers. It returns false for anything else.
func (v number) compare(w number) (order int, ok bool) {
	switch {
	case v.kind == kindInt && w.kind == kindInt:
		return cmp.Compare(int64(v.bits), int64(w.bits)), true
	case !v.isNumber() || !w.isNumber():
		return 0, false
	case v.kind == kindFloat || w.kind == kindFloat:
		// No integer rounds to a kindFloat, which is a fraction or lies beyond them all.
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
