package rovegrpc

import (
	"context"
	"errors"
	"slices"
	"sync"

	"google.golang.org/grpc/metadata"

	"rove.example/rove/client"
)

// anyStream is either end of a stream.
type anyStream interface {
	Context() context.Context
	SendMsg(message any) error
	RecvMsg(message any) error
}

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

// send passes on the message, or a copy with a token if the flow has grown. The stream's codec must be protobuf.
func (m *messages) send(stream anyStream, message any) error {
	past := m.rove.Past(m.ctx)
	m.mu.Lock()
	text := m.rove.Text(past.Since(m.sent), m.to)
	m.mu.Unlock()
	if text == "" {
		return stream.SendMsg(message)
	}
	stamped, err := withToken(stream, message, text)
	if err != nil {
		return stream.SendMsg(message) // fails in gRPC's own way, unless the message is of no known kind
	}
	if err := stream.SendMsg(stamped); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sent = past
	return nil
}

var errNotProtobuf = errors.New("a stream's messages are not protobuf or keep no unknown fields, and so cannot carry tokens")

// take moves the tokens of a received message into the flow. The sender is known to put them in, or else may.
func (m *messages) take(message any, protobuf, known bool) {
	if texts, kept := takeTokens(message); protobuf && kept {
		m.rove.Absorb(m.ctx, texts...)
	} else if known && !m.lost {
		m.lost = true
		m.rove.Lose(m.ctx, errNotProtobuf)
	}
}

// isProtobuf reports whether a stream's codec keeps unknown fields.
func isProtobuf(header metadata.MD) bool {
	return !slices.ContainsFunc(header["content-type"], func(kind string) bool {
		return kind != "application/grpc" && kind != "application/grpc+proto"
	})
}
