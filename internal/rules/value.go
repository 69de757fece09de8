package rules

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/codec"
)

type valueKind uint8

// A number has the first of kindInt, kindUint and kindFloat that holds it exactly,
// so equal numbers have equal kinds and bits.
const (
	kindMissing valueKind = iota
	kindInt
	kindUint
	kindFloat
	kindBool
	kindString
	kindJSON // null, a list or an object, still as text
)

// Value is an attribute's value. The zero Value is a missing attribute.
type Value struct {
	kind  valueKind
	bits  uint64
	text  string
	boxed ref.Val // made when CEL first needs it
}

// ParseValue reads one JSON value, which it may alias. Empty or damaged text gives a missing value.
func ParseValue(raw []byte) Value {
	text := codec.View(raw)
	switch {
	case text == "":
		return Value{}
	case text == "true":
		return Value{kind: kindBool, bits: 1}
	case text == "false":
		return Value{kind: kindBool}
	case text[0] == '{' || text[0] == '[' || text[0] == 'n':
		return Value{kind: kindJSON, text: text}
	case text[0] != '"':
		return parseNumber(text)
	case len(text) > 1 && strings.IndexByte(text, '\\') < 0:
		return Value{kind: kindString, text: text[1 : len(text)-1]}
	}
	var unescaped string
	if json.Unmarshal(raw, &unescaped) != nil {
		return Value{}
	}
	return Value{kind: kindString, text: unescaped}
}

func parseNumber(text string) Value {
	f, err := strconv.ParseFloat(text, 64)
	if err != nil && !math.IsInf(f, 0) {
		return Value{}
	}
	// In this range a double may have rounded a 64-bit integer.
	if size := math.Abs(f); size >= 1<<53 && size <= 1<<64 {
		if i, err := strconv.ParseInt(text, 10, 64); err == nil {
			return intValue(i)
		}
		if exact, ok := new(big.Rat).SetString(text); ok {
			return ratValue(exact)
		}
	}
	return floatValue(f)
}

func intValue(i int64) Value { return Value{kind: kindInt, bits: uint64(i)} }

func uintValue(u uint64) Value {
	if u > math.MaxInt64 {
		return Value{kind: kindUint, bits: u}
	}
	return intValue(int64(u))
}

func floatValue(f float64) Value {
	switch {
	case f != math.Trunc(f) || f < -(1<<63) || f >= 1<<64:
		return Value{kind: kindFloat, bits: math.Float64bits(f)}
	case f < 0:
		return intValue(int64(f))
	}
	return uintValue(uint64(f))
}

func ratValue(r *big.Rat) Value {
	switch {
	case r.IsInt() && r.Num().IsInt64():
		return intValue(r.Num().Int64())
	case r.IsInt() && r.Num().IsUint64():
		return uintValue(r.Num().Uint64())
	}
	f, _ := r.Float64()
	return floatValue(f)
}

// plainValue converts a CEL number, boolean or string.
func plainValue(v ref.Val) (Value, bool) {
	switch v := v.(type) {
	case types.Int:
		return intValue(int64(v)), true
	case types.Uint:
		return uintValue(uint64(v)), true
	case types.Double:
		return floatValue(float64(v)), true
	case types.Bool:
		return ParseValue(strconv.AppendBool(nil, bool(v))), true
	case types.String:
		return Value{kind: kindString, text: string(v)}, true
	}
	return Value{}, false
}

// Missing reports whether the attribute does not exist.
func (v *Value) Missing() bool { return v.kind == kindMissing }

// Same reports whether no condition can tell v from w. It may miss lists and objects that are spelled differently.
func (v *Value) Same(w *Value) bool { return v.kind == w.kind && v.bits == w.bits && v.text == w.text }

// Hash is the same for values that CEL's "==" holds equal.
func (v *Value) Hash() uint64 {
	switch v.kind {
	case kindString:
		return xxhash.Sum64String(v.text)
	case kindInt, kindUint, kindFloat:
		// CEL compares an integer with a double as two doubles.
		if f := v.float(); f <= -(1<<63) || f >= 1<<64 {
			return math.Float64bits(f)
		}
	default:
	}
	return v.bits
}

func (v *Value) isNumber() bool { return v.kind >= kindInt && v.kind <= kindFloat }

func (v *Value) float() float64 {
	switch v.kind {
	case kindInt:
		return float64(int64(v.bits))
	case kindUint:
		return float64(v.bits)
	default:
		return math.Float64frombits(v.bits)
	}
}

// compare orders two numbers, two strings or two booleans.
func compare(a, b *Value) (order int, ok bool) {
	switch {
	case a.kind == kindInt && b.kind == kindInt, a.kind == kindBool && b.kind == kindBool:
		return cmp.Compare(int64(a.bits), int64(b.bits)), true
	case a.kind == kindString && b.kind == kindString:
		return strings.Compare(a.text, b.text), true
	case a.kind == kindFloat && b.isNumber(), b.kind == kindFloat && a.isNumber():
		return cmp.Compare(a.float(), b.float()), true
	}
	return 0, false
}

// box converts v for CEL. A missing value becomes an error, which CEL treats as unknown.
func (v Value) box() ref.Val {
	switch v.kind {
	case kindInt:
		return types.Int(v.bits)
	case kindUint:
		return types.Uint(v.bits)
	case kindFloat:
		return types.Double(v.float())
	case kindBool:
		return types.Bool(v.bits != 0)
	case kindString:
		return types.String(v.text)
	case kindJSON:
		decoder := json.NewDecoder(strings.NewReader(v.text))
		decoder.UseNumber()
		var decoded any
		if decoder.Decode(&decoded) == nil {
			return boxJSON(decoded)
		}
	default:
	}
	return types.NewErrFromString("no such attribute")
}

func boxJSON(decoded any) ref.Val {
	switch v := decoded.(type) {
	case json.Number:
		return parseNumber(string(v)).box()
	case []any:
		for i, item := range v {
			v[i] = boxJSON(item)
		}
	case map[string]any:
		for key, item := range v {
			v[key] = boxJSON(item)
		}
		adapter := types.DefaultTypeAdapter
		return sortedMap{types.NewStringInterfaceMap(adapter, v), types.NewStringList(adapter, slices.Sorted(maps.Keys(v)))}
	}
	return types.DefaultTypeAdapter.NativeToValue(decoded)
}

// sortedMap is a CEL map whose loops visit the keys in order, so that results do not vary between runs.
type sortedMap struct {
	traits.Mapper
	keys traits.Lister
}

func (m sortedMap) Iterator() traits.Iterator { return m.keys.Iterator() }
