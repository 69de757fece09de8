package agent

import (
	"context"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
)

// presence is an empty ring that stands for an agent. It implements drain.Ring.
//
// The cluster can wait only for senders that it knows. Without this, it would not miss an agent that is cut off before a ring has reached it.
type presence struct {
	agent  *Agent
	ring   *ring.Writer
	cursor ring.Cursor
	report func(error)
	heard  chan struct{}
}

// Announce keeps a stream open under a name until ctx ends, and then says that this has finished if mayFinish agrees.
func (a *Agent) Announce(ctx context.Context, name string, nodes []drain.Node, mayFinish func() bool) {
	id := ring.Identity{Process: "?" + name[:min(len(name), clientproto.MaxSenderName-1)], Buffer: ring.MaxRecord, Window: 1}
	p := &presence{agent: a, report: a.reporter(id.Process), heard: make(chan struct{}, 1)}
	p.ring, _ = ring.NewWriter(id, "", 0) // one in memory never fails
	drainer := drain.New(p, drain.Config{Identity: id, Nodes: nodes})
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	go drainer.Run(running)
	if <-ctx.Done(); !mayFinish() {
		return
	}
	p.ring.Append(ring.NoLimit, clientproto.Farewell, nil, nil)
	drainer.Wake()
	select {
	case <-p.heard:
	case <-time.After(partingTime):
	}
}

// Tail answers a roll only while every ring has a stream, since the cluster then waits for each.
func (p *presence) Tail(found func(uint64)) {
	if p.agent.waiting.Load() > 0 {
		return
	}
	p.agent.mu.Lock()
	defer p.agent.mu.Unlock()
	for s := range p.agent.sessions {
		if current := s.current.Load(); current == nil || !current.drainer.Well() {
			return
		}
	}
	found(0)
}

func (p *presence) Progressed() {
	if p.ring.Tail() > 0 {
		select {
		case p.heard <- struct{}{}:
		default:
		}
	}
}

func (p *presence) Look() drain.Clock { return drain.Clock{} }

func (p *presence) Next() (ring.Record, bool) { return p.cursor.Next(p.ring) }

func (p *presence) Report(err error) {
	if p.ring.Tail() == 0 {
		p.report(err)
	}
}

func (*presence) Remains() *drain.Remains                               { return nil }
func (*presence) Sleep()                                                {}
func (*presence) Again([][]byte)                                        {}
func (*presence) Greeted(*clientproto.Greeting)                         {}
func (*presence) Ask([]clientproto.Question, func([]clientproto.Reply)) {}
func (*presence) Acked([]byte)                                          {}
