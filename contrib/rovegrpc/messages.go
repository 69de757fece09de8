package rovegrpc

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/metadata"

	"rove.example/rove/client"
)

var (
	errDropped = errors.New("a stream's header has no reference, and a message's type may have dropped a token; put rove's interceptor last")
	errUntold  = errors.New("an outer interceptor has sent a stream's header, and a message can have no token, " +
		"so the caller misses events unawares; put rove's interceptor first")
)

// messages carries tokens in the messages of one stream, since gRPC has no metadata for a single message.
// Each that has a place for the field has it, even an empty one. The reader of one that comes without it takes the sender's reference.
type messages struct {
	rove      *client.Client
	flows     *client.Stream
	to        client.Audience
	protobuf  bool
	tap       *tap
	wireBytes *atomic.Int64 // that of replies, for want of a tap; nil at a server

	mu     sync.Mutex
	untold client.Token // what no message has carried yet

	// Only the goroutine that receives uses these.
	received int
	referred bool // a message has come with no field
	lost     bool
}

// news returns all that no message has carried, before a header or so many messages.
func (m *messages) news(messages int) client.Token {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.untold = m.untold.Join(m.flows.News(messages))
	return m.untold
}

func (m *messages) hasUntold() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.untold != client.Token{}
}

// stamp returns a copy of the message with the field, or else the message itself.
// One that has no place for it is encoded anew, which is worth its cost only for news.
func (m *messages) stamp(message any, next outlet) any {
	news := m.news(1)
	switch {
	case !m.protobuf:
		return message
	case canCarry(message):
		message = withToken(message, m.rove.Text(news, m.to))
	case news == client.Token{} || !next.mayReplace(message):
		return message
	default:
		stamped, err := next.withToken(message, m.rove.Text(news, m.to))
		if err != nil {
			return message
		}
		message = stamped
	}
	m.mu.Lock()
	m.untold = client.Token{}
	m.mu.Unlock()
	return message
}

// take moves the tokens of a received message into the flow. It is given the sender's header.
func (m *messages) take(message any, header metadata.MD) {
	m.received++
	texts, kept := takeTokens(message)
	if !kept && m.tap != nil {
		texts, kept = m.tap.texts, true
	}
	m.flows.Expected(texts...)
	switch reference := referenceIn(header); {
	case texts != nil:
		m.flows.Absorb(texts...)
	case reference != "":
		m.referred = true
		m.flows.Unread(reference)
	case len(header[noteKey]) > 0:
		m.flows.Unread(header[MetadataKey]...)
	case m.protobuf && !kept && m.wireBytes != nil && droppedToken(message, int(m.wireBytes.Load())):
		m.loseOnce(errDropped)
	}
}

// loseUnread follows a message that gRPC has refused, and its token with it.
func (m *messages) loseUnread(err error) {
	m.loseOnce(fmt.Errorf("a stream's message could not be read: %w", err))
}

func (m *messages) loseOnce(cause error) {
	if !m.lost {
		m.lost = true
		m.flows.Lose(cause)
	}
}

// referenceIn picks the last value, since a gateway may have copied its caller's.
func referenceIn(header metadata.MD) string {
	if values := header[referenceKey]; len(values) > 0 {
		return values[len(values)-1]
	}
	return ""
}
