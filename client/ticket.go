package client

import (
	"context"
	"crypto/rand"
	"runtime"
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

// A process names its tickets at random, and numbers them. Its own name may not be fit for SQL.
var (
	ticketProcess = rand.Text()[:12]
	ticketCount   atomic.Uint64
)

// ticket stands for a transaction, whose events only the database knows, because of triggers and savepoints.
// The flow gets it as a reference, for which a relay answers. In turn, the events that SQL writes refer to a note of the flow.
type ticket struct {
	number   uint64
	sources  []string
	token    string // the flow's past, with the reference to the note
	note     *call
	astray   bool  // the transaction may run in another database than the sources name
	unproved bool  // nothing has shown yet that it does not
	prepared bool  // its commit has a second phase, which no wrapper sees
	gate     *gate // nil if the transaction is read-only
}

// newTicket has no sources yet.
func (t *TxEvents) newTicket() *ticket {
	t.flows[0].update(t.client.withFewKeys)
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
	k.gate.warn(f)
}

func (k *ticket) references(mark uint64) []ID {
	references := make([]ID, len(k.sources))
	for i, source := range k.sources {
		references[i] = ID{Source: source, Seq: mark}
	}
	return event.JoinIDs(references, nil)
}

// held returns the token of one who holds the ticket with a mark.
func (k *ticket) held(mark uint64) Token {
	return lostIf(refer(k.references(mark)...), k.astray || k.unproved)
}

// prove checks the name of a database that gave no proof at the start. Its query takes the snapshot. The caller holds mu.
func (t *TxEvents) prove(ctx context.Context) {
	if k := t.ticket; k != nil && k.unproved {
		name, err := t.inside(ctx, "SELECT rove.database() || $1", "")
		if k.unproved = err != nil; err == nil && name != t.database {
			k.astray = true
			k.gate.later.join(lostToken)
		}
	}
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
	return func(id ID) bool { return id.Source == gate.Source || isTicket(id, database) }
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
	sealed := k != nil && t.seal(k)
	t.mu.Unlock()
	err := commit()
	if k != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.handOver(k, sealed, err)
	}
	return err
}

// seal precedes the commit, and reports whether the transaction counts as open until now. The caller holds mu.
func (t *TxEvents) seal(k *ticket) bool {
	state := t.look(time.Second)
	if !state.countsAsOpen() || k.gate != nil && k.gate.probed.Load() {
		return false
	}
	k.note.wrote(1) // the events exist only from the commit, so they follow all that the flows have by now
	if g := k.gate; g != nil {
		g.wavers.Store(state == txHidden)
		g.later.drain()
		if t.attached { // an ORM's hooks may emit in the function, before the commit or after it
			t.hold(g, g.ticket)
		}
	}
	return true
}

// handOver gives the flows a ticket, after a commit or a rollback with that error. The caller holds mu.
func (t *TxEvents) handOver(k *ticket, sealed bool, err error) {
	mark := uint64(markCommitted)
	if k.prepared {
		mark = event.Unread
	} else if err != nil {
		mark = markEnded
	}
	t.dropTicket()
	gained := k.held(mark)
	for _, f := range t.flows {
		t.client.absorb(f, gained, nil)
	}
	if sealed && err == nil {
		gained = Token{}
	}
	k.gate.close(gained)
}

// dropTicket needs mu.
func (t *TxEvents) dropTicket() {
	if t.ticket != nil {
		t.ticket.note.end()
	}
	t.ticket, t.entered = nil, false
}
