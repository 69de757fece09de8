package rules

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"reflect"
	"slices"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"

	"rove.example/rove/internal/base/codec"
)

// fingerprint is the SHA-256 of a value, however it is spelled. It stands for an abridged value in CEL.
type fingerprint [sha256.Size]byte

func (v *Value) fingerprint() fingerprint {
	more := v.extras()
	if more.fingerprint == nil {
		more.fingerprint = new(fingerprintOf(v.boxed()))
		v.unbox()
	}
	return *more.fingerprint
}

// Identity is the same for two values just if they are equal.
type Identity fingerprint

// Identity works on a value that is not missing. It reports false if that is too large to write out.
func (ev *Evaluator) Identity(v *Value) (Identity, bool) {
	if v.kind == kindOther && ev.roomAfter(v.other(), maxHeldBytes) < 0 {
		return Identity{}, false
	}
	ev.Read += int64(len(v.text))
	return Identity(v.fingerprint()), true
}

func (f fingerprint) hash() uint64 { return binary.LittleEndian.Uint64(f[:]) }

func fingerprintOf(v ref.Val) fingerprint {
	if sum, ok := v.(*fingerprint); ok {
		return *sum
	}
	return sha256.Sum256(appendCanonical(nil, v, false))
}

// appendCanonical appends the same bytes for equal JSON values, and no prefix of them for any other value.
func appendCanonical(b []byte, v ref.Val, rounded bool) []byte {
	if r, ok := v.(rational); ok && rounded {
		f, _ := r.Float64()
		v = types.Double(f)
	}
	if plain, ok := plainValue(v); ok {
		return codec.Bytes(codec.Fixed64(append(b, byte(plain.kind)), plain.bits), plain.text)
	}
	switch v := v.(type) {
	case rational:
		return codec.Bytes(append(b, '/'), v.RatString())
	case *vague:
		return appendCanonical(b, v.start, rounded)
	case types.Null:
		return append(b, 'n')
	case types.Timestamp:
		return codec.Uint(codec.Fixed64(append(b, 't'), uint64(v.Unix())), v.Nanosecond())
	case types.Duration:
		return codec.Fixed64(append(b, 'd'), uint64(v.Duration))
	case types.Bytes:
		return codec.Bytes(append(b, 'b'), []byte(v))
	case ref.Type:
		return codec.Bytes(append(b, 'T'), v.TypeName())
	case traits.Lister:
		b = append(b, '[')
		for items := v.Iterator(); items.HasNext() == types.True; {
			b = appendCanonical(b, items.Next(), rounded)
		}
		return append(b, ']')
	case traits.Mapper:
		var members [][]byte
		for keys := v.Iterator(); keys.HasNext() == types.True; {
			key := keys.Next()
			sum := sha256.Sum256(appendCanonical(appendCanonical(nil, key, rounded), v.Get(key), rounded))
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
