package rovegrpc

import (
	"reflect"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/protoadapt"
	"google.golang.org/protobuf/reflect/protoreflect"

	"rove.example/rove/internal/model/causal"
)

const tokenField = causal.MessageField

// canCarry reports whether a message has a place for unknown fields. gRPC's PreparedMsg has none.
func canCarry(message any) bool {
	if m, ok := message.(proto.Message); ok {
		return m.ProtoReflect().IsValid()
	}
	return oldUnknowns(message).IsValid()
}

// oldUnknowns returns the unknown fields of a message from an older generator, such as gogo's, on which protobuf's own reflection panics.
func oldUnknowns(message any) reflect.Value {
	value := reflect.ValueOf(message)
	if value.Kind() != reflect.Pointer || value.Elem().Kind() != reflect.Struct {
		return reflect.Value{}
	}
	field, ok := value.Elem().Type().FieldByName("XXX_unrecognized")
	if !ok || len(field.Index) > 1 || field.Type != reflect.TypeFor[[]byte]() {
		return reflect.Value{}
	}
	return value.Elem().Field(field.Index[0])
}

func appendField(data []byte, text string) []byte {
	return protowire.AppendString(protowire.AppendTag(data, tokenField, protowire.BytesType), text)
}

// withToken returns a shallow copy of a message that can carry one, since other streams may be sending the original too.
func withToken(message any, text string) any {
	field := appendField(nil, text)
	if m, ok := message.(proto.Message); ok {
		original := m.ProtoReflect()
		shallow := original.New()
		original.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
			shallow.Set(field, value)
			return true
		})
		shallow.SetUnknown(slices.Concat(original.GetUnknown(), field))
		return shallow.Interface()
	}
	shallow := reflect.New(reflect.TypeOf(message).Elem())
	shallow.Elem().Set(reflect.ValueOf(message).Elem())
	oldUnknowns(shallow.Interface()).SetBytes(slices.Concat(oldUnknowns(message).Bytes(), field))
	return shallow.Interface()
}

// takeTokens removes the tokens from a received message, and reports whether it keeps unknown fields.
func takeTokens(message any) (texts []string, kept bool) {
	if m, ok := message.(proto.Message); ok {
		texts, others := splitTokens(m.ProtoReflect().GetUnknown())
		if texts != nil {
			m.ProtoReflect().SetUnknown(others)
		}
		return texts, true
	}
	unknown := oldUnknowns(message)
	if !unknown.IsValid() {
		return nil, false
	}
	texts, others := splitTokens(unknown.Bytes())
	if texts != nil {
		unknown.SetBytes(others)
	}
	return texts, true
}

// droppedToken reports whether a message that keeps no unknown fields has shed enough of its size on the wire to have had a token.
func droppedToken(message any, wireBytes int) (dropped bool) {
	if wireBytes == 0 { // unknown
		return true
	}
	room := wireBytes - frameHeaderBytes - len(appendField(nil, ""))
	switch m := message.(type) {
	case interface{ Size() int }:
		return m.Size() < room
	case interface{ XXX_Size() int }:
		return m.XXX_Size() < room
	case protoadapt.MessageV1:
		defer func() { dropped = recover() != nil || dropped }() // reflection panics on some of gogo's types
		return proto.Size(protoadapt.MessageV2Of(m)) < room
	}
	return false
}

func splitTokens(unknown []byte) (texts []string, others []byte) {
	for len(unknown) > 0 {
		number, kind, size := protowire.ConsumeField(unknown)
		if size < 0 {
			return texts, append(others, unknown...)
		}
		if number == tokenField && kind == protowire.BytesType {
			text, _ := protowire.ConsumeString(unknown[protowire.SizeTag(number):])
			texts = append(texts, text)
		} else {
			others = append(others, unknown[:size]...)
		}
		unknown = unknown[size:]
	}
	return texts, others
}
