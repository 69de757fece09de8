package rules

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"reflect"
	"slices"
	"strconv"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"

	"rove.example/rove/internal/codec"
	"rove.example/rove/internal/event"
)

// A large attribute need not be kept if "where" only looks at it through views, or asks whether it
// equals another. It is then abridged to abridgedTag, its Hash, its fingerprint, and for each view
// the id and the result as JSON. Monitor states hold these.
const (
	abridgedTag  = 0 // no JSON starts with it
	abridgedSize = 1 + 8 + sha256.Size
)

// usage says what conditions need of one of a type's paths.
type usage struct {
	views []*View
	whole bool
}

// Abridge returns a shorter text that serves every rule in place of raw, the JSON of one of the
// type's paths. It returns nil if there is none.
func (ev *Evaluator) Abridge(t *Type, slot int, raw []byte) []byte {
	use := t.usage[slot]
	if use.whole || len(raw) <= abridgedSize {
		return nil
	}
	v := ParseValue(raw)
	if v.kind != kindString && v.kind != kindJSON {
		return nil
	}
	sum := v.fingerprint()
	b := append(codec.Fixed64([]byte{abridgedTag}, v.Hash()), sum[:]...)
	for _, view := range use.views {
		text, ok := ev.Through(view, &v, new(Value)).asJSON()
		if !ok {
			return nil
		}
		b = codec.Bytes(codec.Uint(b, view.id), text)
	}
	if len(b) >= len(raw) {
		return nil
	}
	return b
}

// asJSON returns a text from which ParseValue makes the same value, if there is one.
func (v *Value) asJSON() (text []byte, ok bool) {
	switch v.kind {
	case kindMissing:
		return nil, true
	case kindInt:
		text = strconv.AppendInt(nil, int64(v.bits), 10)
	case kindUint:
		text = strconv.AppendUint(nil, v.bits, 10)
	case kindFloat:
		text = strconv.AppendFloat(nil, v.float(), 'g', -1, 64)
	case kindBool:
		text = strconv.AppendBool(nil, v.bits != 0)
	case kindString:
		text = event.AppendString(nil, v.text)
	default:
		return nil, false
	}
	again := ParseValue(text)
	return text, again.Same(v) && again.boxed().Type() == v.boxed().Type()
}

func parseAbridged(raw []byte) Value {
	r := codec.NewReader(raw[1:])
	v := Value{number: number{kindAbridged, r.Fixed64()}, text: codec.View(raw)}
	sum := new(fingerprint)
	copy(sum[:], r.Take(len(sum)))
	v.more = &extras{fingerprint: sum, boxed: sum}
	for r.Len() > 0 {
		v.more.views = append(v.more.views, viewed{int(r.Uint()), ParseValue(r.Bytes())})
	}
	if r.Err() != nil {
		return Value{}
	}
	return v
}

// fingerprint is the SHA-256 of a value, however it is spelled. It stands for an abridged value in CEL.
type fingerprint [sha256.Size]byte

func (v *Value) fingerprint() fingerprint {
	more := v.extras()
	if more.fingerprint == nil {
		more.fingerprint = new(fingerprintOf(v.boxed()))
	}
	return *more.fingerprint
}

func fingerprintOf(v ref.Val) fingerprint {
	if sum, ok := v.(*fingerprint); ok {
		return *sum
	}
	return sha256.Sum256(appendCanonical(nil, v))
}

// appendCanonical appends the same bytes for equal JSON values, and no prefix of them for any other value.
func appendCanonical(b []byte, v ref.Val) []byte {
	if plain, ok := plainValue(v); ok {
		return codec.Bytes(codec.Fixed64(append(b, byte(plain.kind)), plain.bits), plain.text)
	}
	switch v := v.(type) {
	case types.Null:
		return append(b, 'n')
	case traits.Lister:
		b = append(b, '[')
		for items := v.Iterator(); items.HasNext() == types.True; {
			b = appendCanonical(b, items.Next())
		}
		return append(b, ']')
	case traits.Mapper:
		var members [][]byte
		for keys := v.Iterator(); keys.HasNext() == types.True; {
			key := keys.Next()
			sum := sha256.Sum256(appendCanonical(appendCanonical(nil, key), v.Get(key)))
			members = append(members, sum[:])
		}
		slices.SortFunc(members, bytes.Compare)
		return codec.Bytes(append(b, '{'), bytes.Join(members, nil))
	}
	return append(b, '?')
}

var fingerprintType = types.NewOpaqueType("abridged")

func (f *fingerprint) Type() ref.Type                 { return fingerprintType }
func (f *fingerprint) Value() any                     { return f }
func (f *fingerprint) Equal(v ref.Val) ref.Val        { return types.Bool(*f == fingerprintOf(v)) }
func (f *fingerprint) ConvertToType(ref.Type) ref.Val { return types.NoSuchOverloadErr() }
func (f *fingerprint) ConvertToNative(reflect.Type) (any, error) {
	return nil, errors.ErrUnsupported
}

// equalityFunctions declares "==" and "!=" for two attributes, either of which may be abridged.
func equalityFunctions() (options []cel.EnvOption) {
	for _, op := range []string{operators.Equals, operators.NotEquals} {
		binding := cel.BinaryBinding(func(a, b ref.Val) ref.Val {
			if _, ok := b.(*fingerprint); ok {
				a, b = b, a
			}
			return types.Bool((types.Equal(a, b) == types.True) == (op == operators.Equals))
		})
		options = append(options, declare(op, binding, cel.DynType, cel.DynType))
	}
	return options
}
