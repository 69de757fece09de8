package rules

import (
	"crypto/sha256"
	"strconv"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
)

// A large attribute need not be kept if "where" only looks at it through projections, or asks whether it
// equals another. It is then abridged to abridgedTag, its Hash, its fingerprint, and for each projection
// the id and the result as JSON. Monitor states hold these.
const (
	abridgedTag  = 0 // no JSON starts with it
	abridgedSize = 1 + 8 + sha256.Size
)

// usage says what conditions need of one of a type's paths.
type usage struct {
	projections []*Projection
	whole       bool
}

// Abridge returns a shorter text that serves every rule in place of raw, the JSON of one of the
// type's paths. It returns nil if there is none. For a state that fd5eef8 began, it makes none that would be in doubt.
func (ev *Evaluator) Abridge(t *Type, slot int, raw []byte, old bool) []byte {
	use := t.usage[slot]
	if use.whole || len(raw) <= abridgedSize {
		return nil
	}
	v := ev.Parse(raw)
	if v.kind != kindString && v.kind != kindJSON {
		return nil
	}
	if old && v.kind == kindJSON {
		return nil
	}
	b := v.appendIdentity([]byte{abridgedTag})
	for _, projection := range use.projections {
		result := ev.Through(projection, &v, new(Value))
		text, ok := result.asJSON()
		if !ok || old && (projection.rounding != asRead || mayBeRounded(result)) {
			return nil
		}
		b = codec.Bytes(codec.Uint(b, projection.id), text)
	}
	if len(b) >= len(raw) {
		return nil
	}
	return b
}

// appendIdentity appends what tests of equality need.
func (v *Value) appendIdentity(b []byte) []byte {
	sum := v.fingerprint()
	return append(codec.Fixed64(b, v.Hash()), sum[:]...)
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
	return text, again.Same(v)
}

// parseAbridged reads an abridged value.
func parseAbridged(raw []byte) Value {
	r := codec.NewReader(raw[1:])
	v := Value{number: number{kindAbridged, r.Fixed64()}, text: codec.View(raw)}
	sum := new(fingerprint)
	copy(sum[:], r.Take(len(sum)))
	v.more = &extras{fingerprint: sum, boxed: sum}
	for r.Len() > 0 {
		v.more.projections = append(v.more.projections, projected{int(r.Uint()), ParseValue(r.Bytes())})
	}
	if r.Err() != nil {
		return Value{}
	}
	return v
}
