package rovegrpc

import (
	"errors"
	"reflect"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/protoadapt"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/emptypb"

	"rove.example/rove/internal/model/causal"
)

const tokenField = causal.MessageField

var errUnknownKind = errors.New("the message is of no kind that can carry a token")

// withToken leaves the original as it is, since other streams may be sending it too.
func withToken(stream anyStream, message any, text string) (any, error) {
	field := protowire.AppendString(protowire.AppendTag(nil, tokenField, protowire.BytesType), text)
	switch m := message.(type) {
	case proto.Message:
		original := m.ProtoReflect()
		shallow := original.New()
		original.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
			shallow.Set(field, value)
			return true
		})
		shallow.SetUnknown(slices.Concat(original.GetUnknown(), field))
		return shallow.Interface(), nil
	case *grpc.PreparedMsg:
		return appendTo(m, field)
	case protoadapt.MessageV1: // only the stream's own codec is sure to know its generator
		var prepared grpc.PreparedMsg
		if err := prepared.Encode(stream, m); err != nil {
			return nil, err
		}
		return appendTo(&prepared, field)
	}
	return nil, errUnknownKind
}

// appendTo has to read an unexported field, since gRPC gives an interceptor no other way to a prepared message.
func appendTo(prepared *grpc.PreparedMsg, field []byte) (any, error) {
	parts := reflect.ValueOf(prepared).Elem().FieldByName("encodedData")
	if !parts.IsValid() || parts.Type() != reflect.TypeFor[mem.BufferSlice]() || parts.Len() != 1 ||
		parts.Index(0).Elem().Kind() != reflect.Slice {
		return nil, errUnknownKind
	}
	carrier := &encoded{}
	carrier.ProtoReflect().SetUnknown(slices.Concat(parts.Index(0).Elem().Bytes(), field))
	return carrier, nil
}

// encoded is a message that is all unknown fields, so that each protobuf codec writes just those bytes.
type encoded struct{ emptypb.Empty }

// Marshal serves the codecs of older generators.
func (e *encoded) Marshal() ([]byte, error) { return e.ProtoReflect().GetUnknown(), nil }

// MarshalVT serves the codec of vtprotobuf.
func (e *encoded) MarshalVT() ([]byte, error) { return e.Marshal() }

// takeTokens removes the tokens from a received message, and reports whether it keeps unknown fields.
func takeTokens(message any) (texts []string, kept bool) {
	if m, ok := message.(proto.Message); ok {
		texts, others := splitTokens(m.ProtoReflect().GetUnknown())
		if texts != nil {
			m.ProtoReflect().SetUnknown(others)
		}
		return texts, true
	}
	// Older generators, such as gogo's, make types on which protobuf's own reflection panics.
	value := reflect.Indirect(reflect.ValueOf(message))
	if value.Kind() != reflect.Struct {
		return nil, false
	}
	field, ok := value.Type().FieldByName("XXX_unrecognized")
	if !ok || len(field.Index) > 1 || field.Type != reflect.TypeFor[[]byte]() {
		return nil, false
	}
	unknown := value.Field(field.Index[0])
	texts, others := splitTokens(unknown.Bytes())
	if texts != nil {
		unknown.SetBytes(others)
	}
	return texts, true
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
