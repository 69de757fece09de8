package client

import (
	"crypto/rand"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/event"
)

// The marks of a reference to a transaction.
const (
	markEnded     = 2 // its commit failed, which it can do and yet take effect
	markCommitted = 3
)

// ticketTokenBytes bounds the token that each event from SQL has in its row.
const ticketTokenBytes = 4 << 10

// maxUnseen bounds the transactions that a flow refers to anew at each event. The driver's own rollback ends none.
const maxUnseen = 8

// A process names its tickets at random, and numbers them. Its own name may not be fit for SQL.
var (
	ticketProcess = rand.Text()[:12]
	ticketCount   atomic.Uint64
)

// ticket stands for a transaction, whose events only the database knows, because of triggers and savepoints.
// The flow gets it as a reference, for which a relay answers. In turn, the events that SQL writes refer to a note of the flow.
type ticket struct {
	number  uint64
	sources []string
	token   string // the flow's past, with the reference to the note
	note    *call
	astray  bool // the transaction may run in another database than the sources name

	// The program has the driver's own commit, and may use it unseen.
	unseen *reading // what the flows hold meanwhile
	gate   *call    // a note that has the ticket, unless Commit took the transaction for open
}

// newTicket has no sources yet.
func (t *TxEvents) newTicket() *ticket {
	k := &ticket{number: ticketCount.Add(1), note: t.client.openCall(t.flows[0])}
	runtime.AddCleanup(k, (*call).end, k.note) // a rollback needs no call
	past := withoutTickets(t.client.ShortPast(t.ctx), t.database)
	reference := refer(t.client.reference(k.note.number, event.Counted(1)))
	if k.token = past.Join(reference).String(); len(k.token) > ticketTokenBytes {
		k.token = refer(t.client.spill(past)).Join(reference).String()
	}
	for _, f := range t.flows[1:] {
		k.include(t.client, f)
	}
	return k
}

func (k *ticket) include(c *Client, f *flow) {
	k.note.follow(f)
	k.note.later.gather(c.Past(f))
	k.warn(c, f)
}

func (t *TxEvents) openGate(k *ticket) {
	k.gate = &call{client: t.client, look: t.look}
	t.client.notes.open(k.gate)
	runtime.AddCleanup(k, (*call).end, k.gate)
	k.gate.later.join(refer(k.references(event.Unread)...))
}

func (k *ticket) closeGate() {
	if k.gate != nil {
		k.unseen.end(nil)
		k.gate.end()
	}
}

// cancel ends the gate of a transaction that is known not to commit.
func (k *ticket) cancel() {
	k.gate.later.drain()
	k.closeGate()
}

// watch gives the flows a probe for each of an attached ticket's sources. Once the transaction has committed, a relay answers that with the gate.
func (t *TxEvents) watch(k *ticket) {
	t.openGate(k)
	probes := k.references(event.Unread)
	for i, id := range probes {
		r, _ := event.ReferenceOf(id)
		if r.Writer, r.Call = fmt.Sprint(r.Writer, "~", r.Call, "~", t.client.process), k.gate.number; event.ValidWriter(r.Writer) {
			probes[i] = r.ID()
		}
	}
	t.hold(k, event.JoinIDs(probes, nil))
}

// hold replaces what the flows hold of an open transaction.
func (t *TxEvents) hold(k *ticket, references []ID) {
	old := k.unseen
	k.unseen = &reading{unread: references, ticket: true, look: t.look}
	for _, f := range t.flows {
		k.warn(t.client, f)
	}
	if old != nil {
		old.end(nil)
	}
}

func (k *ticket) warn(c *Client, f *flow) {
	if k.unseen == nil {
		return
	}
	held := slices.DeleteFunc(slices.Clone(f.settle()), func(h heldReading) bool { return !h.ticket })
	if len(held) >= maxUnseen {
		held[0].end(held[0].unread)
		f.settle()
		f.update(c.withFewReferences)
	}
	f.hold(heldReading{k.unseen, true})
}

func (k *ticket) references(mark uint64) []ID {
	references := make([]ID, len(k.sources))
	for i, source := range k.sources {
		references[i] = ID{Source: source, Seq: mark}
	}
	return event.JoinIDs(references, nil)
}

// isTicket reports whether an entry refers to a transaction of a database. An event there needs no such
// reference, since it follows all that the database has for its key. It could even come to follow itself.
func isTicket(id ID, database string) bool {
	r, ok := event.ReferenceOf(id)
	return ok && database != "" && strings.HasPrefix(r.Writer, database+"/")
}

// needless returns a test for the references that this transaction's events leave out. The caller holds mu.
func (t *TxEvents) needless() func(ID) bool {
	database, gate := t.database, ID{}
	if t.ticket != nil && t.ticket.gate != nil {
		gate = t.ticket.gate.reference()
	}
	return func(id ID) bool { return id == gate || isTicket(id, database) }
}

func withoutTickets(past Token, database string) Token {
	if database == "" {
		return past
	}
	return withoutReferences(past, func(id ID) bool { return isTicket(id, database) })
}

func withoutReferences(past Token, unwanted func(ID) bool) Token {
	if past.many == nil || unwanted == nil {
		return past
	}
	return tokenOf(past.many.Without(unwanted))
}

// commit runs the function that ends the ticket's transaction, and then gives the ticket to the flows.
func (t *TxEvents) commit(commit func() error) error {
	t.mu.Lock()
	k := t.ticket
	if k != nil { // the events exist only from the commit, so they follow all that the flows have by now
		k.note.mu.Lock()
		k.note.omit = t.needless()
		k.note.mu.Unlock()
		k.note.wrote(1)
		if k.gate != nil && (t.look == nil || t.look(time.Second) == txOpen) {
			k.gate.later.drain()
		}
		if k.gate != nil && t.look == nil { // an ORM's hooks may emit in the function, before the commit or after it
			t.hold(k, k.references(event.Unread))
		}
	}
	t.mu.Unlock()
	err := commit()
	if k == nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil {
		t.handOver(k, markCommitted)
		return nil
	}
	if k.gate != nil { // perhaps since the transaction was over
		k.gate.later.join(refer(k.references(event.Unread)...))
	}
	t.handOver(k, markEnded)
	return err
}

// handOver gives the flows a ticket whose transaction has ended. The caller holds mu.
func (t *TxEvents) handOver(k *ticket, mark uint64) {
	t.dropTicket()
	gained := refer(k.references(mark)...)
	if k.astray {
		gained = gained.Join(lostToken)
	}
	for _, f := range t.flows {
		t.client.absorb(f, gained, nil)
	}
	k.closeGate()
}

// dropTicket needs mu.
func (t *TxEvents) dropTicket() {
	if t.ticket != nil {
		t.ticket.note.end()
	}
	t.ticket, t.entered = nil, false
}
