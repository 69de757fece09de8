package oracle

import (
	"bytes"
	"encoding/json"
	"math"
	"math/big"

	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// spell gives a number its one CEL value: an int or a uint where one holds it
// exactly, and otherwise the nearest double.
func spell(r *big.Rat) ref.Val {
	if v := whole(r); v != nil {
		return v
	}
	f, _ := r.Float64()
	if v := whole(new(big.Rat).SetFloat64(f)); v != nil && math.Abs(f) <= 1<<53 {
		return v
	}
	return types.Double(f)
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
		return new(big.Rat).SetFloat64(float64(v))
	}
	return nil
}

// compute works out the exact result and rounds it once.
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
		f, _ := v.Float64() // an exponent too large for a Rat gives zero or an infinity
		return f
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
