package rules

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strings"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/codec"
)

type valueKind uint8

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
	number // its kind is the value's, and its bits are 1 for true
	text   string
	boxed  ref.Val // made when CEL first needs it
}

// ParseValue reads one JSON value, which it may alias. Empty or damaged text gives a missing value.
func ParseValue(raw []byte) Value {
	text := codec.View(raw)
	switch {
	case text == "":
		return Value{}
	case text == "true":
		return boolValue(true)
	case text == "false":
		return boolValue(false)
	case text[0] == '{' || text[0] == '[' || text[0] == 'n':
		return Value{number: number{kind: kindJSON}, text: text}
	case text[0] != '"':
		return Value{number: parseNumber(text)}
	case len(text) > 1 && strings.IndexByte(text, '\\') < 0:
		return Value{number: number{kind: kindString}, text: text[1 : len(text)-1]}
	}
	var unescaped string
	if json.Unmarshal(raw, &unescaped) != nil {
		return Value{}
	}
	return Value{number: number{kind: kindString}, text: unescaped}
}

func boolValue(b bool) Value {
	if b {
		return Value{number: number{kindBool, 1}}
	}
	return Value{number: number{kindBool, 0}}
}

// plainValue converts a CEL number, boolean or string.
func plainValue(v ref.Val) (Value, bool) {
	switch v := v.(type) {
	case types.Int:
		return Value{number: intNumber(int64(v))}, true
	case types.Uint:
		return Value{number: uintNumber(uint64(v))}, true
	case types.Double:
		return Value{number: floatNumber(float64(v))}, true
	case types.Bool:
		return boolValue(bool(v)), true
	case types.String:
		return Value{number: number{kind: kindString}, text: string(v)}, true
	}
	return Value{}, false
}

// Missing reports whether the attribute does not exist.
func (v *Value) Missing() bool { return v.kind == kindMissing }

// Same reports whether no condition can tell v from w. It may miss lists and objects that are spelled differently.
func (v *Value) Same(w *Value) bool { return v.number == w.number && v.text == w.text }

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

// compare orders two numbers, two strings or two booleans.
func compare(a, b *Value) (order int, ok bool) {
	switch {
	case a.kind == kindString && b.kind == kindString:
		return strings.Compare(a.text, b.text), true
	case a.kind == kindBool && b.kind == kindBool:
		return cmp.Compare(a.bits, b.bits), true
	}
	return a.compare(b.number)
}

// box converts v for CEL. A missing value becomes an error.
func (v *Value) box() ref.Val {
	switch v.kind {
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
	return v.number.box()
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
