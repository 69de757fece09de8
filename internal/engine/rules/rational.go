package rules

import (
	"errors"
	"math"
	"math/big"
	"reflect"
	"strconv"
	"strings"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

const (
	// maxDigits bounds the numerator and the denominator of any number, and so the cost of one operation.
	maxDigits = 1000
	// maxAssertDigits bounds the totals and the results of arithmetic in "assert".
	maxAssertDigits = 38
)

var pastMaxDigits, pastAssertDigits = powerOfTen(maxDigits), powerOfTen(maxAssertDigits)

func powerOfTen(n int) *big.Int { return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(n)), nil) }

// rational is CEL's value for a number that no integer or double holds, such as a third.
type rational struct{ *big.Rat }

var rationalType = types.NewOpaqueType("rational")

func (r rational) Type() ref.Type { return rationalType }
func (r rational) Value() any     { return r.Rat }

func (r rational) Equal(v ref.Val) ref.Val {
	other, ok := v.(rational)
	return types.Bool(ok && r.Cmp(other.Rat) == 0)
}

func (r rational) ConvertToNative(reflect.Type) (any, error) { return nil, errors.ErrUnsupported }

func (r rational) ConvertToType(t ref.Type) ref.Val {
	whole := new(big.Int).Quo(r.Num(), r.Denom())
	switch scale, finite := r.FloatPrec(); {
	case t == types.IntType && whole.IsInt64():
		return types.Int(whole.Int64())
	case t == types.UintType && whole.IsUint64() && r.Sign() > 0:
		return types.Uint(whole.Uint64())
	case t == types.StringType && finite:
		return types.String(r.FloatString(scale))
	}
	return types.NoSuchOverloadErr()
}

// written is a decimal as digits times a power of ten. The digits have no zero at either end, so zero has none.
type written struct {
	minus    bool
	digits   string
	exponent int
}

// maxWritten bounds the digits and the exponent of any decimal within maxDigits, such as 1 / 2^3321.
const maxWritten = maxDigits * 10 / 3

// readDecimal reports false for other text, and for a decimal that is surely too long.
func readDecimal(text string) (w written, ok bool) {
	mantissa, power := text, "0"
	if i := strings.IndexAny(text, "eE"); i >= 0 {
		mantissa, power = text[:i], text[i+1:]
	}
	if mantissa, w.minus = strings.CutPrefix(mantissa, "-"); !w.minus {
		mantissa = strings.TrimPrefix(mantissa, "+")
	}
	whole, fraction, _ := strings.Cut(mantissa, ".")
	all := whole + fraction
	exponent, err := strconv.ParseInt(power, 10, 32)
	if err != nil || all == "" || strings.Trim(all, "0123456789") != "" {
		return w, false
	}
	w.digits = strings.TrimRight(all, "0")
	w.exponent = int(exponent) - len(fraction) + len(all) - len(w.digits)
	if w.digits = strings.TrimLeft(w.digits, "0"); w.digits == "" {
		return written{}, true
	}
	return w, len(w.digits) <= maxWritten && w.exponent >= -maxWritten && len(w.digits)+w.exponent <= maxDigits
}

// parseRat reads a decimal. It returns nil for other text, and where reading it would take long.
func parseRat(text string) *big.Rat {
	w, ok := readDecimal(text)
	if !ok {
		return nil
	}
	r, _ := new(big.Rat).SetString("0" + w.digits + "e" + strconv.Itoa(w.exponent))
	if w.minus {
		r.Neg(r)
	}
	return r
}

// ratValue gives a number its one form. It is missing if r is nil or too long.
func ratValue(r *big.Rat) Value {
	switch {
	case r == nil || r.Num().CmpAbs(pastMaxDigits) >= 0 || r.Denom().Cmp(pastMaxDigits) >= 0:
		return Value{}
	case r.IsInt() && r.Num().IsInt64():
		return Value{number: intNumber(r.Num().Int64())}
	case r.IsInt() && r.Num().IsUint64():
		return Value{number: uintNumber(r.Num().Uint64())}
	}
	f, _ := r.Float64()
	if v := (Value{number: floatNumber(f)}); v.kind == kindFloat && f != 1<<64 && !math.IsInf(f, 0) && v.rat().Cmp(r) == 0 {
		return v
	}
	return Value{number{kind: kindOther}, r.RatString(), &extras{boxed: rational{r}}}
}

// rat returns v as a fraction, which must not be changed, or nil if v is no number.
func (v *Value) rat() *big.Rat {
	switch v.kind {
	case kindInt:
		return new(big.Rat).SetInt64(int64(v.bits))
	case kindUint:
		return new(big.Rat).SetUint64(v.bits)
	case kindFloat:
		return parseRat(strconv.FormatFloat(v.float(), 'e', -1, 64))
	case kindOther:
		r, _ := v.more.boxed.(rational)
		return r.Rat
	default:
		return nil
	}
}

// pastAssertLimit reports whether v is a number with more than maxAssertDigits when it is written out.
// If it has no end as a decimal, its numerator and its denominator count each by itself.
func (v *Value) pastAssertLimit() bool {
	if size := math.Abs(v.float()); v.kind != kindOther && (v.kind != kindFloat || size > 1e-20 && size < 1e20) {
		return false
	}
	r := v.rat()
	if r == nil {
		return false
	}
	scale, finite := r.FloatPrec()
	if !finite {
		return r.Num().CmpAbs(pastAssertDigits) >= 0 || r.Denom().Cmp(pastAssertDigits) >= 0
	}
	digits := new(big.Int).Mul(r.Num(), powerOfTen(scale))
	return scale > maxAssertDigits || digits.Quo(digits, r.Denom()).CmpAbs(pastAssertDigits) >= 0
}
