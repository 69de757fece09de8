package rules

import (
	"cmp"
	"strings"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
)

// valueKind is part of what fingerprints hash, so its numbers are stored.
type valueKind uint8

const (
	kindMissing valueKind = iota
	kindInt
	kindUint
	kindFloat
	kindBool
	kindString
	kindJSON     // null, a list or an object, still as text
	kindAbridged // a string or the above, of which only the extras are left. Its bits are its hash
	kindOther    // a rational, or a result that only CEL can handle
)

// Value is an attribute's value. The zero Value is a missing attribute.
type Value struct {
	number // its kind is the value's, and its bits are 1 for true, and dateBits for a text that holds a date
	text   string
	more   *extras
}

// extras holds what has been worked out from a value, each part when it was first needed.
type extras struct {
	dates       []ref.Val // see datesWithin
	boxed       ref.Val
	fingerprint *fingerprint
	rounded     *fingerprint
	projections []projected
	members     members // of a long list
	// projectedBytes is what the results of projections hold.
	projectedBytes int32
	// fleeting says that boxed is too large to outlast its use.
	fleeting bool
}

func (v *Value) extras() *extras {
	if v.more == nil {
		v.more = new(extras)
	}
	return v.more
}

// ParseValue reads one JSON value or an abridged one, which it may alias. Empty or damaged text gives a missing value,
// and so does any that holds a number past maxDigits, or a string with half a surrogate pair.
func ParseValue(raw []byte) Value {
	text := codec.View(raw)
	switch {
	case text == "":
		return Value{}
	case text[0] == abridgedTag:
		return parseAbridged(raw)
	case text == "true":
		return boolValue(true)
	case text == "false":
		return boolValue(false)
	case text[0] == '{' || text[0] == '[' || text[0] == 'n':
		if mayBeInexact(text) && !isExact(raw) {
			return inexactValue(text)
		}
		if strings.Contains(text, dateMark) {
			return Value{number: number{kindJSON, dateBits}, text: text}
		}
		return Value{number: number{kind: kindJSON}, text: text}
	case text[0] != '"':
		return parseNumber(text)
	case len(text) > 1 && strings.IndexByte(text, '\\') < 0:
		return Value{number: number{kind: kindString}, text: text[1 : len(text)-1]}
	}
	unescaped, ok := event.Unquote(raw)
	if !ok {
		return Value{}
	}
	if hasDateMark(text) {
		return Value{number: number{kindString, dateBits}, text: unescaped}
	}
	return Value{number: number{kind: kindString}, text: unescaped}
}

// Parse is ParseValue under supervision. The value is missing if the evaluator is stopped.
func (ev *Evaluator) Parse(raw []byte) Value {
	if len(raw) > shortValue && raw[0] != '"' && raw[0] != abridgedTag && !ev.announce(len(raw)+longNumbers(codec.View(raw))*longNumberWork) {
		return Value{}
	}
	return ParseValue(raw)
}

// shortValue is the length of JSON that is soon read, whatever it holds.
const shortValue = 24

// ParseValues reads n values, each behind its length. Unless expanded, their lists and objects are
// converted for CEL anew for each test, which takes time in place of memory.
func (ev *Evaluator) ParseValues(b []byte, n int, expanded bool) []Value {
	values, r := make([]Value, n), codec.NewReader(b)
	for i := range values {
		values[i] = ev.Parse(r.Bytes())
		if (values[i].kind == kindJSON || values[i].Missing() && values[i].text != "") && !expanded {
			values[i].extras().fleeting = true
		}
	}
	ev.Read += int64(len(b) / bytesPerWork)
	return values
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

// valueOf converts a result of CEL, which is nil after an error.
func valueOf(result ref.Val) Value {
	if v, plain := plainValue(result); plain || result == nil {
		return v
	}
	return Value{number: number{kind: kindOther}, more: &extras{boxed: result}}
}

// other returns a value of kindOther, or else nil.
func (v *Value) other() ref.Val {
	if v.kind != kindOther {
		return nil
	}
	return v.more.boxed
}

// String spells a number, a string or a time for people.
func (v *Value) String() string {
	if x, ok := v.other().(*vague); ok {
		return new(valueOf(x.start)).String()
	}
	if r := v.rat(); r != nil {
		if scale, finite := r.FloatPrec(); finite {
			return r.FloatString(scale)
		}
		return r.RatString()
	}
	if text, ok := v.box().ConvertToType(types.StringType).(types.String); ok {
		return string(text)
	}
	return "unknown"
}

// Int returns the value if it is an integer of 64 bits, or else 0.
func (v *Value) Int() int64 {
	if v.kind != kindInt {
		return 0
	}
	return int64(v.bits)
}

// Missing reports whether the attribute does not exist.
func (v *Value) Missing() bool { return v.kind == kindMissing }

// Same reports whether no condition can tell v from w. It may miss lists and objects that are spelled differently.
func (v *Value) Same(w *Value) bool { return v.number == w.number && v.text == w.text }

// Hash is the same for values that CEL's "==" holds equal. Abridged values store it.
func (v *Value) Hash() uint64 {
	switch v.kind {
	case kindString:
		return xxhash.Sum64String(v.text)
	case kindJSON:
		return v.fingerprint().hash()
	default:
		return v.bits
	}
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

// equal reports whether two values that are not missing are equal, if it can tell without CEL.
func equal(a, b *Value) (same, ok bool) {
	if order, ok := compare(a, b); ok {
		return order == 0, true
	}
	switch {
	case max(a.kind, b.kind) >= kindOther || a.isNumber() && b.isNumber():
		return false, false
	case a.kind < kindString || b.kind < kindString, a.kind != b.kind && max(a.kind, b.kind) != kindAbridged:
		return false, true
	}
	return a.fingerprint() == b.fingerprint(), true
}

// boxed returns v for CEL. A missing value becomes an error.
func (v *Value) boxed() ref.Val {
	more := v.extras()
	if more.boxed == nil {
		more.boxed = v.box()
	}
	return more.boxed
}

// unbox is due once CEL is done with v.
func (v *Value) unbox() {
	if v.more != nil && v.more.fleeting {
		v.more.boxed = nil
	}
}

func (v *Value) box() ref.Val {
	switch v.kind {
	case kindBool:
		return types.Bool(v.bits != 0)
	case kindString:
		return types.String(v.text)
	case kindJSON:
		if boxed, _ := boxJSON(event.Token(codec.Unview(v.text))); boxed != nil {
			return boxed
		}
	case kindOther:
		return v.more.boxed
	case kindMissing:
		if v.text != "" {
			return boxPartial(codec.Unview(v.text))
		}
	default:
	}
	return v.number.box()
}
