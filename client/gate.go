package client

import (
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

// maxUnseen bounds the transactions that a flow refers to anew at each event. The driver's own rollback ends none.
const maxUnseen = 8

// markUnlocked is that of a probe whose transaction takes its lock only with its first event.
const markUnlocked = 2

// gate is a note for the events that come while a ticket is open, since the program may have committed unseen.
// It has the ticket, which makes them unsure, and is emptied once the transaction is known to have outlasted them.
type gate struct {
	*call
	look    func(patience time.Duration) txState // nil if only probes lead here
	ticket  []ID
	probed  atomic.Bool // a relay has led a question here, so it has seen the commit
	wavers  atomic.Bool // a commit is under way, whose failure would show that the transaction was over
	holding *reading    // what the flows hold meanwhile
}

func (t *TxEvents) openGate(k *ticket) {
	g := &gate{ticket: k.references(event.Unread)}
	if !t.attached {
		g.look = t.look
	}
	g.call = &call{client: t.client, reply: g.reply}
	g.later.join(refer(g.ticket...))
	t.client.notes.open(g.call)
	runtime.AddCleanup(k, (*call).end, g.call)
	k.gate = g
}

// probes returns references that a relay answers with nothing until the transaction has committed, and then with the gate.
func (g *gate) probes(mark uint64) []ID {
	probes := slices.Clone(g.ticket)
	for i, id := range probes {
		r, _ := event.ReferenceOf(id)
		if writer := fmt.Sprint(r.Writer, "~", r.Call, "~", g.client.process); event.ValidWriter(writer) {
			probes[i] = event.Reference{Writer: writer, Call: g.number, Mark: mark}.ID()
		}
	}
	return event.JoinIDs(probes, nil)
}

// entrance returns the reference by which the gate is asked before any relay.
func (g *gate) entrance() ID { return g.client.reference(g.number, markUnlocked) }

// reply answers while the ticket is open.
func (g *gate) reply(q *clientproto.Question) clientproto.Reply {
	reply, state := clientproto.Reply{ID: q.ID, State: clientproto.SoFar}, txOver
	if g.look != nil {
		state = g.look(glance)
	}
	switch {
	case state == txOpen:
	case state == txBusy:
		reply.State = clientproto.Unknown // the node asks again
	case state == txHidden && q.Mark == markUnlocked:
		reply.Parts = g.client.appendPart(nil, 0, refer(g.probes(markUnlocked)...), clientproto.MaxNoteBytes)
	default:
		g.probed.Store(true)
		if reply.Parts = g.soFar(q.Entity, q.Key); g.wavers.Load() {
			return clientproto.Reply{ID: q.ID}
		}
	}
	return reply
}

// close makes the note final, with what may have been committed before one of its holders' events.
func (g *gate) close(doubts Token) {
	if g == nil {
		return
	}
	if g.later.join(doubts); doubts.empty() {
		g.later.drain()
	}
	g.holding.end(nil)
	g.end()
}

// hold replaces what the flows hold of an open transaction.
func (t *TxEvents) hold(g *gate, references []ID) {
	old := g.holding
	g.holding = &reading{unread: references, ticket: true, look: t.look}
	for _, f := range t.flows {
		g.warn(f)
	}
	if old != nil {
		old.end(nil)
	}
}

func (g *gate) warn(f *flow) {
	if g == nil {
		return
	}
	held := slices.DeleteFunc(slices.Clone(f.settle()), func(h heldReading) bool { return !h.ticket })
	if len(held) >= maxUnseen {
		held[0].end(held[0].unread)
		f.settle()
		f.update(g.client.withFewReferences)
	}
	f.hold(heldReading{g.holding, true})
}
