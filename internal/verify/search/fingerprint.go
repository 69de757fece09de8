package search

import (
	"encoding/binary"
	"reflect"
	"sync"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
)

// Hasher hashes all that a world holds, the private fields of the code under test included.
type Hasher struct {
	// Ignores is true of the fields that no behaviour depends on, such as spare memory and counts.
	Ignores      func(reflect.StructField) bool
	fieldsByType sync.Map
}

var encoders = sync.Pool{New: func() any { return &encoder{visited: map[visit]int{}} }}

type encoder struct {
	*Hasher
	bytes   []byte
	visited map[visit]int
}

type visit struct {
	address uintptr
	size    uintptr // a struct and its first field share an address
}

func (h *Hasher) fingerprint(w World) uint64 {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	e.Hasher, e.bytes = h, e.bytes[:0]
	clear(e.visited)
	e.encode(reflect.ValueOf(w))
	return xxhash.Sum64(e.bytes)
}

func (e *encoder) number(n uint64) { e.bytes = binary.AppendUvarint(e.bytes, n) }

func (e *encoder) encode(v reflect.Value) {
	switch kind := v.Kind(); {
	case v.CanUint():
		e.number(v.Uint())
	case v.CanInt():
		e.number(uint64(v.Int()))
	case kind == reflect.Bool:
		e.bytes = codec.Bool(e.bytes, v.Bool())
	case kind == reflect.String:
		e.number(uint64(v.Len()))
		e.bytes = append(e.bytes, v.String()...)
	case kind == reflect.Struct:
		for _, i := range e.fieldsOf(v.Type()) {
			e.encode(v.Field(i))
		}
	case kind == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		e.number(uint64(v.Len()))
		e.bytes = append(e.bytes, v.Bytes()...)
	case kind == reflect.Slice || kind == reflect.Array:
		e.number(uint64(v.Len()))
		for i := range v.Len() {
			e.encode(v.Index(i))
		}
	case kind == reflect.Map:
		e.encodeMap(v)
	case v.CanFloat():
		e.bytes, _ = binary.Append(e.bytes, binary.LittleEndian, v.Float())
	case kind == reflect.Func || v.IsNil():
		e.number(0)
	case kind == reflect.Interface:
		e.encode(v.Elem())
	default:
		e.encodePointer(v)
	}
}

func (e *encoder) encodePointer(v reflect.Value) {
	at := visit{v.Pointer(), v.Type().Elem().Size()}
	if n := e.visited[at]; n != 0 {
		e.number(uint64(n + 1))
		return
	}
	e.visited[at] = len(e.visited) + 1
	e.number(1)
	e.encode(v.Elem())
}

// encodeMap adds up the hashes of the items, so their order does not matter.
func (e *encoder) encodeMap(v reflect.Value) {
	var sum uint64
	for items, start := v.MapRange(), len(e.bytes); items.Next(); {
		e.encode(items.Key())
		e.encode(items.Value())
		sum += xxhash.Sum64(e.bytes[start:])
		e.bytes = e.bytes[:start]
	}
	e.number(sum)
}

func (h *Hasher) fieldsOf(t reflect.Type) []int {
	if known, ok := h.fieldsByType.Load(t); ok {
		return known.([]int)
	}
	var fields []int
	for i := range t.NumField() {
		if !h.Ignores(t.Field(i)) {
			fields = append(fields, i)
		}
	}
	h.fieldsByType.Store(t, fields)
	return fields
}
