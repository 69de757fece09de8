package rovegrpc

import (
	"context"
	"errors"
	"slices"
	"sync"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/protoadapt"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/emptypb"

	"rove.example/rove/client"
)

// tokenField is the number of the field that carries a token. It is near the largest that protobuf allows.
const tokenField = protowire.MaxValidNumber - 7701

// messages carries tokens in the messages of one stream, since gRPC has no metadata for a single message.
type messages struct {
	rove *client.Client
	ctx  context.Context
	to   client.Audience

	mu   sync.Mutex
	sent client.Token // what the other side has been told
	lost bool
}

// news returns what the other side has not been told.
func (m *messages) news() client.Token {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.rove.Past(m.ctx).Since(m.sent)
}

// send passes on the message, or a copy with a token if the flow has grown.
func (m *messages) send(message any, next func(any) error) error {
	original := reflected(message)
	if original == nil {
		return next(message)
	}
	past := m.rove.Past(m.ctx)
	m.mu.Lock()
	text := m.rove.Text(past.Since(m.sent), m.to)
	m.mu.Unlock()
	if text == "" {
		return next(message)
	}
	stamped, err := withToken(original, text)
	if err != nil {
		return err
	}
	if err := next(stamped); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sent = past
	return nil
}

// reflected also takes messages from generators that predate google.golang.org/protobuf. It returns nil for any other value.
func reflected(message any) protoreflect.Message {
	switch m := message.(type) {
	case proto.Message:
		return m.ProtoReflect()
	case protoadapt.MessageV1:
		return protoadapt.MessageV2Of(m).ProtoReflect()
	}
	return nil
}

// keepsUnknownFields is false for older generated types that have no place for them.
func keepsUnknownFields(message protoreflect.Message) bool {
	if _, current := protoadapt.MessageV1Of(message.Interface()).(proto.Message); current {
		return true
	}
	probe := message.New()
	probe.SetUnknown(protowire.AppendString(protowire.AppendTag(nil, tokenField, protowire.BytesType), ""))
	return len(probe.GetUnknown()) > 0
}

// withToken leaves the original as it is, since other streams may be sending it too.
func withToken(original protoreflect.Message, text string) (any, error) {
	field := protowire.AppendString(protowire.AppendTag(nil, tokenField, protowire.BytesType), text)
	if !keepsUnknownFields(original) {
		encoded, err := proto.Marshal(original.Interface())
		carrier := &emptypb.Empty{} // its unknown fields encode as the original's own do
		carrier.ProtoReflect().SetUnknown(append(encoded, field...))
		return carrier, err
	}
	shallow := original.New()
	original.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		shallow.Set(field, value)
		return true
	})
	shallow.SetUnknown(slices.Concat(original.GetUnknown(), field))
	return protoadapt.MessageV1Of(shallow.Interface()), nil
}

var errNotProtobuf = errors.New("a stream's messages are not protobuf or keep no unknown fields, and so cannot carry tokens")

// take moves the tokens of a received message into the flow.
func (m *messages) take(message any, protobuf bool) {
	received := reflected(message)
	if received == nil || !protobuf || !keepsUnknownFields(received) {
		if !m.lost {
			m.rove.Lose(m.ctx, errNotProtobuf)
		}
		m.lost = true
		return
	}
	var others []byte
	for unknown := received.GetUnknown(); len(unknown) > 0; {
		number, kind, size := protowire.ConsumeField(unknown)
		if size < 0 {
			return
		}
		if number == tokenField && kind == protowire.BytesType {
			text, _ := protowire.ConsumeString(unknown[protowire.SizeTag(number):])
			m.rove.Absorb(m.ctx, text)
		} else {
			others = append(others, unknown[:size]...)
		}
		unknown = unknown[size:]
	}
	received.SetUnknown(others)
}

// isProtobuf reports whether a stream's codec keeps unknown fields.
func isProtobuf(header metadata.MD) bool {
	return !slices.ContainsFunc(header["content-type"], func(kind string) bool {
		return kind != "application/grpc" && kind != "application/grpc+proto"
	})
}
