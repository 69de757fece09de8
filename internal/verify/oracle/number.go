package oracle

import (
	"bytes"
	"encoding/json"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// spell gives a number its one CEL value: an int or a uint where one holds it, or else
// a double whose shortest decimal spelling it is, or else a fraction.
func spell(r *big.Rat) ref.Val {
	if v := whole(r); v != nil {
		return v
	}
	if len(r.Num().Text(10)) > 1000 || len(r.Denom().Text(10)) > 1000 {
		return noValue
	}
	f, _ := r.Float64()
	// CEL would take a double at the edge of the integers for one of them.
	if d := exact(types.Double(f)); d != nil && d.Cmp(r) == 0 && f != 1<<64 && f != -(1<<63) {
		return types.Double(f)
	}
	return fraction{r: r}
}

// fraction is any other number. The embedded value only lends it the methods that nothing calls.
type fraction struct {
	types.Null
	r *big.Rat
}

func (f fraction) Type() ref.Type { return types.NewOpaqueType("fraction") }
func (f fraction) Value() any     { return f }

func (f fraction) Equal(v ref.Val) ref.Val {
	return types.Bool(exact(v) != nil && exact(v).Cmp(f.r) == 0)
}

func (f fraction) ConvertToType(t ref.Type) ref.Val {
	truncated := whole(new(big.Rat).SetInt(new(big.Int).Quo(f.r.Num(), f.r.Denom())))
	if decimals, finite := f.r.FloatPrec(); finite && t == types.StringType {
		return types.String(f.r.FloatString(decimals))
	}
	if truncated != nil && (t == types.IntType || t == types.UintType && f.r.Sign() > 0) {
		return truncated.ConvertToType(t)
	}
	return noValue
}

// limited refuses a number that has more than 38 digits.
func limited(v ref.Val) ref.Val {
	r := exact(v)
	if r == nil {
		return v
	}
	parts := []string{r.Num().String(), r.Denom().String()}
	if decimals, finite := r.FloatPrec(); finite {
		parts = []string{strings.Replace(strings.TrimLeft(r.FloatString(decimals), "-0"), ".", "", 1)}
	}
	if slices.ContainsFunc(parts, func(digits string) bool { return len(strings.TrimPrefix(digits, "-")) > 38 }) {
		return noValue
	}
	return v
}

func toDouble(v ref.Val) ref.Val {
	r := exact(v)
	if text, ok := v.(types.String); ok && strings.Trim(string(text), "+-.0123456789eE") == "" {
		r, _ = new(big.Rat).SetString(string(text))
	}
	if r == nil {
		return noValue
	}
	return spell(r)
}

func toString(v ref.Val) ref.Val {
	if r := exact(v); r != nil {
		v = fraction{r: r}
	}
	return v.ConvertToType(types.StringType)
}

// numberType lists CEL's types that a number has.
type numberType struct {
	types.Null
	names []string
}

func typeOf(v ref.Val) ref.Val {
	switch r := exact(v); {
	case r == nil:
		return v.ConvertToType(types.TypeType)
	case v.Type() == types.UintType:
		return numberType{names: []string{"int", "uint", "double"}}
	case r.IsInt():
		return numberType{names: []string{"int", "double"}}
	}
	return numberType{names: []string{"double"}}
}

func (n numberType) Type() ref.Type { return types.TypeType }

func (n numberType) Equal(v ref.Val) ref.Val {
	other, _ := v.(numberType)
	return types.Bool(slices.ContainsFunc(n.names, func(name string) bool { return slices.Contains(other.names, name) }))
}

func (n numberType) ConvertToType(t ref.Type) ref.Val {
	return types.NewOpaqueType(n.names[0]).ConvertToType(t)
}

func whole(r *big.Rat) ref.Val {
	switch {
	case r == nil || !r.IsInt():
		return nil
	case r.Num().IsInt64():
		return types.Int(r.Num().Int64())
	case r.Num().IsUint64():
		return types.Uint(r.Num().Uint64())
	}
	return nil
}

// exact returns the value of a finite number, or nil.
func exact(v ref.Val) *big.Rat {
	switch v := v.(type) {
	case types.Int:
		return new(big.Rat).SetInt64(int64(v))
	case types.Uint:
		return new(big.Rat).SetUint64(uint64(v))
	case types.Double:
		r, _ := new(big.Rat).SetString(strconv.FormatFloat(float64(v), 'g', -1, 64))
		return r
	case fraction:
		return v.r
	}
	return nil
}

// compute works out the exact result.
func compute(op string, x, y *big.Rat) ref.Val {
	r := new(big.Rat)
	switch {
	case op == operators.Add:
		return spell(r.Add(x, y))
	case op == operators.Subtract:
		return spell(r.Sub(x, y))
	case op == operators.Multiply:
		return spell(r.Mul(x, y))
	case y.Sign() == 0:
		return types.NewErr("division by zero")
	case op == operators.Divide:
		return spell(r.Quo(x, y))
	}
	r.Quo(x, y)
	r.SetInt(new(big.Int).Quo(r.Num(), r.Denom()))
	return spell(r.Sub(x, r.Mul(r, y)))
}

// decodeAttrs reads a JSON object. An event's attributes are one, or empty.
func decodeAttrs(raw []byte) map[string]any {
	var attrs map[string]any
	decoder := json.NewDecoder(bytes.NewReader(raw))
	decoder.UseNumber()
	if decoder.Decode(&attrs) != nil || attrs == nil {
		return map[string]any{}
	}
	respell(attrs)
	return attrs
}

// respell replaces each number in a JSON value by its one spelling.
func respell(v any) any {
	switch v := v.(type) {
	case json.Number:
		if r, ok := new(big.Rat).SetString(v.String()); ok {
			return spell(r).Value()
		}
		return noValue
	case []any:
		for i := range v {
			v[i] = respell(v[i])
		}
	case map[string]any:
		for k := range v {
			v[k] = respell(v[k])
		}
	}
	return v
}
