package client

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/event"
)

// Only the database knows a transaction's events, because of triggers and savepoints. So flows refer to it, and a relay answers.
// internal/tools/outbox/doc.go describes entries, probes, seals and tickets.

// The marks of a reference to a transaction.
const (
	markEnded     = 2 // it is over, and may have committed
	markCommitted = 3
)

const failedTransaction = "25P02"

// What follows a seal.
const (
	beforeCommit   = "commit"
	beforeFunction = "function"
	beforeRelease  = "release"
	beforeExport   = "export"
)

const (
	// sealTokenBytes bounds the token that a relay reads with each event from SQL.
	sealTokenBytes = 4 << 10
	// maxProbes bounds the transactions that a flow refers to anew at each event. The driver's own rollback ends none.
	maxProbes = 8
	// sealTimeout bounds a seal whose transaction has outlived the context that began it.
	sealTimeout = 10 * time.Second
)

// A process names its tickets at random, and numbers them. Its own name may not be fit for SQL.
var (
	ticketProcess = rand.Text()[:12]
	ticketCount   atomic.Uint64
	unfitForSQL   = regexp.MustCompile(`[^\w.-]`)
)

// txEntry is a transaction that has no seal yet. Its flows hold its probe, in case the program commits past the library.
type txEntry struct {
	call    uint64
	Probe   string
	Nested  bool // it was made in a savepoint
	holding *reading
}

// service is the name for the sources of the transaction's events.
func (t *TxEvents) service() string {
	return unfitForSQL.ReplaceAllString(t.client.process[:max(strings.LastIndexByte(t.client.process, '.'), 0)], "_")
}

// enterAtStart takes no snapshot and needs no privilege, unlike a query. So the program may still choose an isolation level or a role.
func (t *TxEvents) enterAtStart(ctx context.Context, database string) error {
	e := &txEntry{call: ticketCount.Add(1)}
	e.Probe = fmt.Sprint("?", database, "/", ticketProcess, "~?", e.call)
	_, err := t.begun.ExecContext(ctx, "SET LOCAL rove.entries = '"+e.Probe+"'; SET LOCAL rove.service = '"+t.service()+"'")
	if err == nil {
		t.replaceEntry(e)
	}
	return err
}

// enter makes an entry in a transaction that is under way. The caller holds mu, as for all methods below.
func (t *TxEvents) enter(ctx context.Context) error {
	call := ticketCount.Add(1)
	e, err := callSQL[txEntry](ctx, t.inside, "open", map[string]any{"process": ticketProcess, "call": call, "service": t.service(), "attached": t.begun == nil})
	if e.call = call; err == nil && e.Probe != "" {
		t.replaceEntry(&e)
	}
	return err
}

func (t *TxEvents) replaceEntry(e *txEntry) {
	t.leave(event.Unread)
	t.entry, t.database = e, databaseOf(e.Probe)
	e.holding = t.hold(e.Probe)
}

// leave ends an entry that no seal covers. Its flows keep the probe.
func (t *TxEvents) leave(mark uint64) {
	if e := t.entry; e != nil {
		e.holding.end([]ID{{Source: e.Probe, Seq: mark}})
		t.entry = nil
	}
}

// probe returns what the database has while the flows are sure to hear of an event.
func (t *TxEvents) probe() string {
	if t.entry == nil {
		return t.ticket
	}
	return t.entry.Probe
}

// hold has the flows add a reference to each event and token, until the reading ends.
func (t *TxEvents) hold(source string) *reading {
	r := &reading{unread: []ID{{Source: source, Seq: event.Unread}}, ticket: true}
	for _, f := range t.flows {
		t.client.holdTicket(f, r)
	}
	return r
}

func (c *Client) holdTicket(f *flow, r *reading) {
	held := slices.DeleteFunc(slices.Clone(f.settle()), func(h heldReading) bool { return !h.ticket })
	if len(held) >= maxProbes {
		held[0].end(held[0].unread)
		f.settle()
	}
	f.update(c.withFewReferences)
	f.hold(heldReading{r, true})
}

// sealed is the result of rove.seal.
type sealed struct {
	Ticket  string
	Covered bool
	Missed  bool
}

func (t *TxEvents) sealOf(before string, call uint64, token string) map[string]any {
	return map[string]any{"process": ticketProcess, "call": call, "service": t.service(), "probe": t.probe(), "before": before, "token": token}
}

// sealAttached runs in a transaction whose state is unknown.
func (t *TxEvents) sealAttached(before string, call uint64, token string) (sealed, error) {
	ctx, cancel := outlast(t.ctx)
	defer cancel()
	argument := t.sealOf(before, call, token)
	return unlessHeld(context.WithValue(ctx, rowsMayBeOpen{}, true), func(ctx context.Context) (sealed, error) {
		return callSQL[sealed](ctx, t.inside, "seal", argument)
	})
}

// sealBegun sends a text with no parameters, which spares the round trip of rowsMayBeOpen while the transaction holds its locks.
func (t *TxEvents) sealBegun(call uint64, token string) (s sealed, err error) {
	given, _ := json.Marshal(t.sealOf(beforeCommit, call, token)) // none of its texts has a quote or a backslash
	likely := fmt.Sprint("?", t.database, ticketProcess, "?", call)
	result, err := t.begun.ExecContext(t.ctx, "SELECT FROM rove.seal_in_rows('"+string(given)+"', '"+likely+"')")
	if err != nil {
		return s, err
	}
	rows, err := result.RowsAffected()
	switch s.Covered = rows%2 == 1; rows / 2 {
	case 1:
		s.Ticket = likely
	case 2:
		s.Ticket, err = t.inside(t.ctx, "SELECT current_setting($1)", "rove.sealed")
	}
	s.Covered = s.Covered && err == nil
	return s, err
}

// sealToken is what the events that SQL writes follow. They exist only from the commit, so that is all that the flows have by now.
func (t *TxEvents) sealToken(note *call) string {
	var past, later Token
	for _, f := range t.flows {
		f.update(t.client.withFewKeys)
		past = past.Join(withoutReferences(t.client.ShortPast(f), t.isOwn()))
	}
	if note != nil {
		later = note.token()
	}
	if text := past.Join(later).String(); len(text) <= sealTokenBytes {
		return text
	}
	return refer(t.client.spill(past)).Join(later).String()
}

// seal also returns a note of what the flows gain until the commit, if they can.
func (t *TxEvents) seal() (_ sealed, note *call, _ error) {
	e := t.entry
	if e == nil {
		e = &txEntry{call: ticketCount.Add(1)}
	}
	if t.begun != nil {
		s, err := t.sealBegun(e.call, t.sealToken(nil))
		return s, nil, err
	}
	note = t.client.openCall(t.flows[0]) // an ORM's hooks may emit in the function, before the commit or after it
	note.leaveOut(t.isOwn())
	for _, f := range t.flows[1:] {
		note.follow(f)
	}
	before := beforeFunction
	if e.Nested {
		before = beforeRelease
	}
	s, err := t.sealAttached(before, e.call, t.sealToken(note))
	return s, note, err
}

// commit seals the transaction, runs the function that ends it, and gives the flows its ticket. It lets go of mu meanwhile.
func (t *TxEvents) commit(commit func() error) error {
	s, note, refusal := t.seal()
	if s.Covered {
		t.entry.holding.end(nil)
	}
	t.leave(event.Unread)
	if s.Ticket != "" {
		t.ticket, t.database = s.Ticket, databaseOf(s.Ticket)
		note.leaveOut(t.isOwn())
		defer t.hold(s.Ticket).end(nil)
	}

	err := t.unlocked(commit)
	switch state := sqlState(refusal); {
	case err != nil || refusal == nil || state == failedTransaction:
	case state != "": // the seal has failed the transaction, and a COMMIT statement seems to pass then
		err = refusal
	default: // nothing shows that the probe is of what was committed
		for _, f := range t.flows {
			t.client.LoseAt(f, event.Database, refusal)
		}
	}
	t.ticket = ""
	if note.end(); s.Ticket != "" {
		ticket := ID{Source: s.Ticket, Seq: markCommitted}
		if err != nil {
			ticket.Seq = markEnded
		}
		for _, f := range t.flows {
			t.client.absorb(f, refer(ticket), nil)
		}
	}
	return err
}

// sqlState is empty unless the error is the database's own.
func sqlState(err error) string {
	var refusal interface{ SQLState() string }
	if errors.As(err, &refusal) {
		return refusal.SQLState()
	}
	return ""
}

func (t *TxEvents) unlocked(run func() error) error {
	t.mu.Unlock()
	defer t.mu.Lock()
	return run()
}

// outlast returns a context that ends sealTimeout after ctx.
// The commit may have a context of its own, and pgx closes the connection of a query that is cut short.
func outlast(ctx context.Context) (context.Context, context.CancelFunc) {
	longer, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		select {
		case <-time.After(sealTimeout):
			cancel()
		case <-longer.Done():
		}
	})
	return longer, func() { stop(); cancel() }
}

// databaseOf returns what all of a database's probes and tickets have in their names, given one of them.
func databaseOf(source string) string {
	end := strings.LastIndexByte(source, '/')
	return source[strings.LastIndexAny(source[:end], "?/")+1 : end+1]
}

// isOwn returns a test for references to this database's transactions. An event there needs none, since it follows
// all that the database has for its key. It could even come to follow itself.
func (t *TxEvents) isOwn() func(ID) bool {
	database := t.database
	return func(id ID) bool { return database != "" && !id.NamesEvent() && strings.Contains(id.Source, database) }
}

func withoutReferences(past Token, unwanted func(ID) bool) Token {
	if past.many == nil || unwanted == nil {
		return past
	}
	return tokenOf(past.many.Without(unwanted))
}
