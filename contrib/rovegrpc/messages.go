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
	rove  *client.Client
	flows *client.Stream
	to    client.Audience

	mu   sync.Mutex
	sent client.Token // what the other side knows
	lost bool
}

// news returns what the other side has not been told.
func (m *messages) news() client.Token {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.flows.Past().Since(m.sent)
}

// heard notes a token that came from the other side.
func (m *messages) heard(t client.Token) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sent = m.sent.Join(t)
}

// send passes on the message, or a copy with a token if the flow has grown. The stream's codec must be protobuf.
func (m *messages) send(stream anyStream, message any) error {
	past := m.flows.Past()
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
func (m *messages) take(message any, protobuf, known bool) client.Token {
	texts, kept := takeTokens(message)
	if protobuf && kept {
		return m.flows.Receive(texts...)
	}
	if known && !m.lost {
		m.lost = true
		m.flows.Lose(errNotProtobuf)
	}
	return m.flows.Receive()
}

// isProtobuf reports whether a stream's codec keeps unknown fields.
func isProtobuf(header metadata.MD) bool {
	return !slices.ContainsFunc(header["content-type"], func(kind string) bool {
		return kind != "application/grpc" && kind != "application/grpc+proto"
	})
}
