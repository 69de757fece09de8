package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// maxAnswering bounds the questions that a node works on at once.
const maxAnswering = 64

// What an Ask frame holds.
const (
	question byte = iota
	answer
	failure
	ping // answered on the core's goroutine: see health. Its id is the time since its sender was admitted
	pong
)

type handler = func(ctx context.Context, question []byte) ([]byte, error)

// asks carries questions between HTTP interfaces. They never pass through the core.
type asks struct {
	handlers  sync.Map // topic to handler
	open      sync.Map // id to chan reply
	answering chan struct{}
}

type reply struct {
	body []byte
	err  error
}

// Handle implements httpapi.Backend.
func (n *node) Handle(topic string, h handler) { n.asks.handlers.Store(topic, h) }

// Ask implements httpapi.Backend.
func (n *node) Ask(ctx context.Context, to cluster.NodeID, topic string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if to == n.Standing().Self {
		return n.answer(ctx, topic, body)
	}
	id, replies := rand.Uint64(), make(chan reply, 1)
	n.asks.open.Store(id, replies)
	defer n.asks.open.Delete(id)
	n.sendAsk(to, question, id, topic, body)
	select {
	case r := <-replies:
		return r.body, r.err
	case <-ctx.Done():
		return nil, request.ErrUnavailable
	}
}

func (n *node) answer(ctx context.Context, topic string, body []byte) ([]byte, error) {
	h, ok := n.asks.handlers.Load(topic)
	if !ok {
		return nil, fmt.Errorf("node %s does not answer %q", n.cfg.Name, topic)
	}
	return h.(handler)(ctx, body)
}

func (n *node) sendAsk(to cluster.NodeID, kind byte, id uint64, topic string, body []byte) {
	s := n.Standing()
	if s.View == nil || s.View.Node(to) == nil {
		return
	}
	frame := peerproto.Header{Cluster: s.View.Cluster, From: s.Self, To: to}.Append(nil, peerproto.Ask)
	frame = codec.Bytes(codec.Fixed64(append(frame, kind), id), topic)
	send := n.peers.Send
	if kind == ping || kind == pong {
		send = n.peers.SendUrgent
	}
	frame = append(frame, body...)
	if !n.detours.Load() {
		send(s.View.Node(to).Addr, frame)
		return
	}
	n.poller.Post(func() {
		sent := n.core.Enter().Router().SendByDetour(to, frame)
		if !sent {
			send(s.View.Node(to).Addr, frame)
		}
	})
}

func (n *node) receiveAsk(frame []byte) {
	r := codec.NewReader(bytes.Clone(frame))
	header, kind, id, topic := peerproto.ReadHeader(&r), r.Byte(), r.Fixed64(), r.View()
	if s := n.Standing(); r.Err() != nil || s.View == nil || header.Cluster != s.View.Cluster || header.To != s.Self {
		return
	}
	switch kind {
	case ping:
		n.sendAsk(header.From, pong, id, "", nil)
	case pong:
		n.health.answered(header.From, time.Since(n.admitted)-time.Duration(id))
	case answer:
		n.asks.settle(id, reply{body: r.Rest()})
	case failure:
		n.asks.settle(id, reply{err: errors.New(string(r.Rest()))})
	case question:
		n.startAnswer(header.From, id, topic, r.Rest())
	}
}

// settle passes a reply to its caller, if that still waits.
func (a *asks) settle(id uint64, r reply) {
	if replies, ok := a.open.LoadAndDelete(id); ok {
		replies.(chan reply) <- r
	}
}

func (n *node) startAnswer(from cluster.NodeID, id uint64, topic string, question []byte) {
	select {
	case n.asks.answering <- struct{}{}:
	default:
		n.sendAsk(from, failure, id, topic, []byte("too many questions at once"))
		return
	}
	go func() {
		defer func() { <-n.asks.answering }()
		ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
		defer cancel()
		if body, err := n.answer(ctx, topic, question); err != nil {
			n.sendAsk(from, failure, id, topic, []byte(err.Error()))
		} else {
			n.sendAsk(from, answer, id, topic, body)
		}
	}()
}
