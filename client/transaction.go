package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"rove.example/rove/internal/model/event"
)

var errTransactionEnded = errors.New("the transaction has ended")

// TxEvents writes events inside one PostgreSQL transaction, so that they exist exactly if it commits.
// `rove outbox relay` takes them to the cluster. With package database/sql, use [Client.Begin].
//
// No flow hears of an event before its commit, so nothing ever waits for one that was rolled back.
type TxEvents struct {
	client *Client
	inside Query
	ctx    context.Context
	// announce tells the database of a ticket, and gives that its sources.
	announce func(context.Context, *ticket) error
	// look tells whether the ticket's transaction has ended.
	look     func(patience time.Duration) txState
	attached bool
	inner    *innerTx

	mu       sync.Mutex
	flows    []*flow // that of ctx, and any other that emitted or ran a statement
	database string  // its name, once that is known
	ticket   *ticket
	entered  bool // the database has the ticket
	gap      bool // statements may have run in an open transaction that has none
	ended    bool
}

// Attach begins the events of an open transaction, for any driver. It runs one query with inside, which must run in that
// transaction. The last argument is not used. Commit with [TxEvents.Commit].
// Without that, the flow is unsure of whatever the transaction commits.
// A rollback, whole or to a later savepoint, needs no call. Like Emit, it returns ctx itself if ctx has a flow.
func (c *Client) Attach(ctx context.Context, inside, _ Query) (context.Context, *TxEvents) {
	t := c.newTxEvents(ctx, inside)
	t.look, t.attached = t.inner.look, true
	t.announce = func(ctx context.Context, k *ticket) error {
		return t.announceLate(context.WithValue(ctx, innerKey{}, t.inner), k)
	}
	_ = t.enter(t.ctx) // Emit and Commit try again, and return the error
	return t.ctx, t
}

// announceLate gives a ticket to a transaction that is under way, and to the events that it has so far.
func (t *TxEvents) announceLate(ctx context.Context, k *ticket) (err error) {
	given := map[string]any{"process": ticketProcess, "call": k.number, "token": k.token, "flag": !t.attached}
	if k.sources, err = callSQL[[]string](ctx, t.inside, "enter", given); len(k.sources) == 0 {
		return err
	}
	t.database, _, _ = strings.Cut(k.sources[0][1:], "/")
	if t.openGate(k); t.attached {
		t.hold(k.gate, k.gate.probes(event.Unread))
	} else {
		t.hold(k.gate, []ID{k.gate.entrance()})
	}
	return err
}

// lose makes the transaction's flows unsure.
func (t *TxEvents) lose(cause error) {
	t.client.forgot(cause)
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, f := range t.flows {
		f.join(lostToken)
	}
}

func (c *Client) newTxEvents(ctx context.Context, inside Query) *TxEvents {
	ctx, f := ensureFlow(ctx)
	return &TxEvents{client: c, inside: inside, inner: new(innerTx), ctx: ctx, flows: []*flow{f}}
}

// enter makes sure that the database has a ticket. The caller holds mu.
func (t *TxEvents) enter(ctx context.Context) error {
	switch {
	case t.ended:
		return errTransactionEnded
	case t.entered || t.client == nil || t.announce == nil:
		return nil
	case t.ticket == nil:
		t.ticket = t.newTicket()
	}
	err := t.announce(ctx, t.ticket)
	t.entered = err == nil
	note := t.ticket.note
	note.mu.Lock()
	defer note.mu.Unlock()
	note.omit = t.needless()
	return err
}

// Emit writes an event that follows the key's events in ctx, and all that this database has for the key.
// It locks the key until the transaction ends. So like an UPDATE it may wait, or fail with a deadlock
// or a serialization failure.
func (t *TxEvents) Emit(ctx context.Context, entity, key, eventType string, attrs ...Attr) error {
	return t.write(ctx, []Key{{entity, key}}, eventType, attrs)
}

// EmitAll is Emit for several keys, whose events name each other as in [Client.EmitAll].
func (t *TxEvents) EmitAll(ctx context.Context, keys []Key, eventType string, attrs ...Attr) error {
	keys, attrs = nameEachOther(keys, attrs)
	return t.write(ctx, keys, eventType, attrs)
}

// unnumberedEvent is an event to which the database has yet to give its ID.
type unnumberedEvent struct {
	Key
	Type    string            `json:"type"`
	Attrs   string            `json:"attrs"`
	After   map[string]uint64 `json:"after"`
	Entered bool              `json:"entered"` // it fails in a transaction with no ticket
}

func (t *TxEvents) write(ctx context.Context, keys []Key, eventType string, attrs []Attr) error {
	if t.client == nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	own := t.include(ctx)
	if err := t.enter(ctx); err != nil {
		return err
	}
	t.prove(ctx)
	object := string(appendAttrs(nil, attrs))
	if err := checkText(keys, eventType, object); err != nil {
		_, _ = callSQL[string](ctx, t.inside, "emit_all", []unnumberedEvent{{}}) // which fails the transaction, as any bad event does
		return err
	}
	events := make([]unnumberedEvent, len(keys))
	for i, k := range keys {
		events[i] = unnumberedEvent{Key: k, Type: eventType, Attrs: object, After: t.after(k, t.flows[0], own), Entered: t.entered}
	}
	_, err := callSQL[string](ctx, t.inside, "emit_all", events)
	return err
}

// after returns what an event for the key follows in the flows.
func (t *TxEvents) after(k Key, flows ...*flow) map[string]uint64 {
	after := map[string]uint64{}
	for _, f := range flows {
		f.mu.Lock()
		ids, _ := f.addPast(nil, k.Entity, k.Key)
		ids = t.client.strays.addPast(ids, k.Entity, k.Key, f.origin)
		f.mu.Unlock()
		for _, id := range slices.DeleteFunc(ids, t.needless()) {
			after[id.Source] = max(after[id.Source], id.Seq)
		}
	}
	return after
}

// Include makes the events that SQL writes in this transaction, as in a trigger, follow ctx's flow too, and that flow follow the commit.
// Call it if statements run in a flow other than the transaction's, such as one from [Client.Import]. A [Tx] does so by itself.
func (t *TxEvents) Include(ctx context.Context) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.include(ctx)
}

func (t *TxEvents) include(ctx context.Context) *flow {
	own := cmp.Or(flowOf(ctx), t.flows[0])
	if !t.ended && own != t.flows[len(t.flows)-1] && !slices.Contains(t.flows, own) {
		if t.flows = append(t.flows, own); t.ticket != nil {
			t.ticket.include(t.client, own)
		}
	}
	return own
}

// Export is [Client.Export] with this transaction's events, also its later ones. Store the text
// only in the same transaction, such as with a message in an outbox of your own.
func (t *TxEvents) Export(ctx context.Context) (string, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var pending pendingState
	err := t.enter(ctx)
	if err == nil && t.client != nil {
		t.prove(ctx)
		pending, err = callSQL[pendingState](ctx, t.inside, "pending", "")
	}
	if err != nil {
		return "", err
	}
	past := t.client.Past(t.ctx).Join(t.client.Past(ctx))
	var committed Token
	if k := t.ticket; k != nil && k.gate != nil { // the token's reader has seen the commit
		past = withoutReferences(past, func(id ID) bool { return slices.Contains(k.gate.holding.unread, id) })
		committed = k.held(markCommitted)
	}
	past = lostIf(past, committed.lossy() || pending.lacks(t.ticket)).Join(tokenAfter(pending.Events))
	return past.expand().StringWith(committed.references()), nil
}

// pendingState is the result of rove.pending.
type pendingState struct {
	Events  []storedEvent
	Tickets []string // nil in an earlier release's schema
}

// lacks reports whether the database has lost a ticket to a commit, a rollback or a reset, so that it won't have the later events.
func (p pendingState) lacks(k *ticket) bool {
	return p.Tickets != nil && k != nil && len(k.sources) > 0 && !slices.Contains(p.Tickets, k.sources[len(k.sources)-1]) // the last is not a savepoint's
}

// Commit calls commit, which must commit the transaction, and returns its error. The flow then follows
// whatever was committed, also by an ORM's flush in that function or by a deferred trigger.
//
// With pgx, Commit first asks whether the transaction is still the one of Attach. If it is not, or the query of Attach has failed,
// Commit repeats that query. If that fails, the transaction is left for the caller to roll back.
func (t *TxEvents) Commit(commit func() error) (err error) {
	t.mu.Lock()
	switch lost, goesOn := t.inner.ask(t.ctx, t.inside, t.ticket); {
	case goesOn:
		t.handOver(t.ticket, false, nil)
		t.gap = true
		ctx, cancel := outlast(t.ctx)
		err = t.enter(ctx)
		cancel()
	case lost:
		t.handOver(t.ticket, false, nil)
	default:
		err = t.enter(t.ctx)
	}
	t.mu.Unlock()
	if err != nil {
		return err
	}
	defer t.end()
	return t.commit(commit)
}

// end refuses further events.
func (t *TxEvents) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ended = true
	t.dropTicket()
}
