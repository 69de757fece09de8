// Package protostruct encodes plain structs in the protobuf wire format, so that they can gain fields.
//
// Every field has a tag: `proto:"3"` gives its number, and `proto:"-"` leaves it out. A number is never
// used again for another meaning. A field may be a bool, an integer, a string, bytes, a struct, a pointer
// to a struct, or a slice of those. Zero values take no room, and unknown fields are skipped.
// A field with a second tag, such as `was:"7"`, is also read from that number wherever the value has its wire type.
//
// It uses reflection, and is not meant for the path of events.
package protostruct

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"rove.example/rove/internal/base/codec"
)

type field struct {
	index    int
	number   protowire.Number
	former   protowire.Number // or 0
	repeated bool
}

var fieldsByType sync.Map

// fieldsOf panics on a missing or repeated tag, so that no new field is lost unnoticed.
func fieldsOf(t reflect.Type) []field {
	if known, ok := fieldsByType.Load(t); ok {
		return known.([]field)
	}
	var fields []field
	for i := range t.NumField() {
		f := t.Field(i)
		tag := f.Tag.Get("proto")
		if tag == "-" {
			continue
		}
		n, _ := strconv.ParseInt(tag, 10, 32)
		number := protowire.Number(n)
		if !number.IsValid() || !f.IsExported() || slices.ContainsFunc(fields, func(o field) bool { return o.number == number }) {
			panic(fmt.Sprintf("%v.%s must be exported, and needs a proto tag with a number of its own", t, f.Name))
		}
		former, _ := strconv.ParseInt(f.Tag.Get("was"), 10, 32)
		fields = append(fields, field{i, number, protowire.Number(former), f.Type.Kind() == reflect.Slice && f.Type.Elem() != reflect.TypeFor[byte]()})
	}
	fieldsByType.Store(t, fields)
	return fields
}

// Append encodes a struct, or the one that message points to.
func Append(b []byte, message any) []byte {
	return appendFields(b, reflect.Indirect(reflect.ValueOf(message)))
}

func appendFields(b []byte, message reflect.Value) []byte {
	for _, f := range fieldsOf(message.Type()) {
		switch v := message.Field(f.index); {
		case f.repeated:
			for i := range v.Len() {
				b = appendValue(b, f.number, v.Index(i))
			}
		case !v.IsZero():
			b = appendValue(b, f.number, v)
		}
	}
	return b
}

func appendValue(b []byte, number protowire.Number, v reflect.Value) []byte {
	b = protowire.AppendTag(b, number, wireType(v))
	switch kind := v.Kind(); {
	case kind == reflect.Bool:
		return protowire.AppendVarint(b, protowire.EncodeBool(v.Bool()))
	case v.CanUint():
		return protowire.AppendVarint(b, v.Uint())
	case v.CanInt():
		return protowire.AppendVarint(b, uint64(v.Int()))
	case kind == reflect.String:
		return protowire.AppendString(b, v.String())
	case kind == reflect.Slice:
		return protowire.AppendBytes(b, v.Bytes())
	}
	start := len(b)
	b = appendFields(b, reflect.Indirect(v))
	var length [10]byte
	return slices.Insert(b, start, protowire.AppendVarint(length[:0], uint64(len(b)-start))...)
}

func wireType(v reflect.Value) protowire.Type {
	if v.Kind() == reflect.Bool || v.CanUint() || v.CanInt() {
		return protowire.VarintType
	}
	return protowire.BytesType
}

// Read decodes a struct. The result does not alias b.
func Read[T any](b []byte) (T, error) {
	var message T
	if !readFields(b, reflect.ValueOf(&message).Elem()) {
		return *new(T), codec.ErrMalformed
	}
	return message, nil
}

func readFields(b []byte, message reflect.Value) (ok bool) {
	fields := fieldsOf(message.Type())
	for len(b) > 0 {
		number, typ, size := protowire.ConsumeField(b)
		if size < 0 {
			return false
		}
		_, _, tagSize := protowire.ConsumeTag(b)
		encoded := b[tagSize:size]
		b = b[size:]
		i := slices.IndexFunc(fields, func(f field) bool { return f.former == number && wireType(message.Field(f.index)) == typ })
		if i < 0 {
			i = slices.IndexFunc(fields, func(f field) bool { return f.number == number })
		}
		if i < 0 {
			continue
		}
		v := message.Field(fields[i].index)
		if fields[i].repeated {
			v.Grow(1)
			v.SetLen(v.Len() + 1)
			v = v.Index(v.Len() - 1)
		}
		if typ != wireType(v) || !readValue(encoded, v) {
			return false
		}
	}
	return true
}

// readValue takes a value that is known to be well formed, and of v's wire type.
func readValue(encoded []byte, v reflect.Value) (ok bool) {
	n, size := protowire.ConsumeVarint(encoded) // the value, or its length
	switch kind, rest := v.Kind(), encoded[size:]; {
	case kind == reflect.Bool:
		v.SetBool(n != 0)
	case v.CanUint():
		v.SetUint(n)
		return !v.OverflowUint(n)
	case v.CanInt():
		v.SetInt(int64(n))
		return !v.OverflowInt(int64(n))
	case kind == reflect.String:
		v.SetString(string(rest))
	case kind == reflect.Slice:
		v.SetBytes(bytes.Clone(rest))
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		return readFields(rest, v.Elem())
	default:
		return readFields(rest, v)
	}
	return true
}
