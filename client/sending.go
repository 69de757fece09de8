package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/url"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/spool/agent"
	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
)

const (
	// reportRoom is what a ring's file has for reports, beyond the buffers.
	reportRoom = 4 << 20
	// adoptionMemory bounds the records of a dead neighbour that are on their way.
	adoptionMemory = 4 << 20
)

// ownRing is the client as its drainer sees it. It implements drain.Ring.
type ownRing struct {
	*Client
	cursor    ring.Cursor
	greetings chan struct{} // says that a node was reached
	cluster   []byte        // of that node
}

// openRing makes the ring and its drainer, and returns what runs that.
func (c *Client) openRing(urls []*url.URL) (run func(context.Context)) {
	o := &c.options
	id := ring.Identity{
		Salt: rand.Uint32(), WantsAcks: o.OnAck != nil, OwnDrainer: true,
		Process: c.process, Boot: ring.Boot(), Proof: ring.Prove(o.Token, c.process),
		Buffer: o.BufferBytes, Window: o.Window, GiveUp: o.GiveUp,
	}
	if len(urls) > 0 {
		id.Address = ring.AddressOf(urls[0])
	}
	stem := func() (string, error) {
		prefixes, err := ring.Prefixes(o.Spool, id.Address)
		if len(prefixes) == 0 {
			return "", err
		}
		return prefixes[0] + c.process, nil
	}
	var fileErr error
	own := &ownRing{Client: c, cursor: ring.Cursor{Salt: id.Salt}, greetings: make(chan struct{}, 1)}
	lender := &lender{ownRing: own, made: make(chan struct{})}
	defer close(lender.made)
	c.ring, fileErr = ring.NewLender(id, stem, int(min(c.noticeLimit(), 1<<30))+reportRoom, lender.serve)
	nodes := drain.NodesAt(urls, o.Token, o.TLS)
	if len(urls) == 0 {
		nodes = []drain.Node{{Name: "behind " + o.Spool, Dial: c.dialAgent}}
	}
	config := drain.Config{Identity: id, Nodes: nodes, Linger: o.Linger}
	if o.Spool != ring.Off && o.OnAck == nil {
		config.Borrower = lender
	}
	c.drainer = drain.New(own, config)
	return func(ctx context.Context) {
		if fileErr != nil && o.Spool != "" {
			c.report(fmt.Errorf("the ring is in memory, so events can die with this process: %w", fileErr))
		}
		if prefixes, _ := ring.Prefixes(o.Spool, id.Address); len(prefixes) > 0 && len(urls) > 0 { // the ring has had any error too
			go agent.Within(ctx, slog.Default(), agent.Budget{Memory: adoptionMemory}).Adopt(prefixes, o.Token, agent.WithToken(o.Token, nodes), own.greetings)
		}
		c.drainer.Run(ctx)
	}
}

// dialAgent asks the drainer of the ring's directory for a stream.
func (c *Client) dialAgent(ctx context.Context) (*clientproto.Conn, error) {
	for c.ring.Mend(); ; {
		select {
		case caller := <-c.ring.Callers():
			conn, err := clientproto.OpenPaced(ctx, caller)
			if refusal := new(clientproto.StatusError); err == nil || ctx.Err() != nil || errors.As(err, &refusal) {
				return conn, err // any other caller has only looked whether this process lives
			}
		case <-ctx.Done():
			return nil, errors.New("there is no ROVE_URL, and no node or agent has come for the ring")
		}
	}
}

// noticeLimit is how much of the ring events, notes and notices may have in all.
func (c *Client) noticeLimit() uint64 {
	return uint64(c.options.BufferBytes) + uint64(c.options.DropBytes)
}

// Look also does the chores that Emit leaves.
func (r *ownRing) Look() drain.Clock {
	r.ring.Mend()
	r.releaseHeld()
	r.reportNoted()
	return drain.Clock{Now: ring.Now(), Known: true}
}

// Next passes over a record that something has damaged in the file.
func (r *ownRing) Next() (ring.Record, bool) {
	tail := r.ring.Tail()
	record, ok := r.cursor.Next(r.ring)
	if !ok && r.cursor.At < tail && r.cursor.Scan(r.ring) {
		return r.cursor.Next(r.ring)
	}
	return record, ok
}

func (r *ownRing) Remains() *drain.Remains { return nil }

func (r *ownRing) Sleep() {}

func (r *ownRing) Again(bodies [][]byte) {
	for _, body := range bodies {
		r.ring.AppendAgain(body)
	}
	r.drainer.Wake()
}

func (r *ownRing) Tail(found func(uint64)) {
	if r.reportDrops(false) {
		found(r.ring.Tail())
	}
}

func (r *ownRing) Greeted(g *clientproto.Greeting) {
	r.node.Store(g.Node)
	r.cluster = g.Cluster()
	r.keys.setRetain(g)
	r.takeSecret(g.Secret)
	select {
	case r.greetings <- struct{}{}:
	default:
	}
}

func (r *ownRing) Ask(questions []clientproto.Question, reply func([]clientproto.Reply)) {
	replies := make([]clientproto.Reply, len(questions))
	for i := range questions {
		if replies[i].ID = questions[i].ID; questions[i].Writer == r.process {
			replies[i] = r.notes.answer(&questions[i])
		}
	}
	reply(replies)
}

func (r *ownRing) Acked(data []byte) {
	var e event.Event
	in := codec.NewReader(bytes.Clone(data))
	clientproto.ReadHead(&in, &e, nil)
	r.options.OnAck(Ack{Entity: e.Entity, Key: e.Key, Type: e.Type, ID: e.ID, After: e.After, Resumes: e.Resumes, Dropped: e.Dropped})
}

func (r *ownRing) Report(err error) { r.report(err) }

func (r *ownRing) Progressed() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.progress = r.drainer.Progress()
	r.ring.SetProgress(&r.progress)
	r.endWaits()
}
