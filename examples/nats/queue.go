// Package queue shows how causal order crosses NATS: the token goes in a header of each message and each reply.
package queue

import (
	"context"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"rove.example/rove/client"
)

// Message returns a message that carries ctx's past. NATS has room for long
// headers, so it uses Export, which leaves no key out.
func Message(ctx context.Context, rove *client.Client, subject string, data []byte) *nats.Msg {
	return &nats.Msg{Subject: subject, Data: data, Header: nats.Header{client.HeaderName: {rove.Export(ctx)}}}
}

// Consume handles a JetStream consumer's messages, each in a flow that follows
// its sender. A message that is delivered again carries the same past.
func Consume(ctx context.Context, rove *client.Client, consumer jetstream.Consumer, handle func(context.Context, jetstream.Msg)) (jetstream.ConsumeContext, error) {
	return consumer.Consume(func(m jetstream.Msg) {
		handle(rove.Import(ctx, m.Headers().Values(client.HeaderName)...), m)
	})
}

// Serve answers requests. The reply carries the handler's events back.
func Serve(ctx context.Context, rove *client.Client, conn *nats.Conn, subject string, handle func(context.Context, []byte) []byte) (*nats.Subscription, error) {
	return conn.Subscribe(subject, func(m *nats.Msg) {
		flow := rove.Import(ctx, m.Header.Values(client.HeaderName)...)
		answer := handle(flow, m.Data)
		_ = m.RespondMsg(Message(flow, rove, m.Reply, answer)) // if this fails, the caller times out
	})
}

// Request asks, and adds the reply's past to ctx's flow.
func Request(ctx context.Context, rove *client.Client, conn *nats.Conn, subject string, data []byte) ([]byte, error) {
	reply, err := conn.RequestMsgWithContext(ctx, Message(ctx, rove, subject, data))
	if err != nil {
		return nil, err
	}
	rove.Absorb(ctx, reply.Header.Values(client.HeaderName)...)
	return reply.Data, nil
}
