package client

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"slices"
	"sync"

	"rove.example/rove/internal/model/event"
)

var (
	errTransactionEnded = errors.New("the transaction has ended")
	errNoTransaction    = errors.New("rove: an event needs an open transaction that is not read-only")
)

// TxEvents writes events inside one PostgreSQL transaction, so that they exist exactly if it commits.
// `rove outbox relay` takes them to the cluster. With package database/sql, use [Client.Begin].
//
// No flow hears of an event before its commit, so nothing ever waits for one that was rolled back.
type TxEvents struct {
	client *Client
	inside Query
	ctx    context.Context
	begun  *sql.Tx // nil if it is attached

	mu       sync.Mutex
	flows    []*flow  // that of ctx, and any other that emitted or ran a statement
	database string   // see databaseOf; empty until that is known
	entry    *txEntry // nil if the transaction has none
	ticket   string   // from the seal until the commit has returned
	ended    bool
}

// Attach begins the events of an open transaction, for any driver. It runs one query with inside, which must run in that
// transaction. The last argument is not used. Commit with [TxEvents.Commit].
// Without that, the flow is unsure of whatever the transaction commits.
// A rollback, whole or to a later savepoint, needs no call. Like Emit, it returns ctx itself if ctx has a flow.
func (c *Client) Attach(ctx context.Context, inside, _ Query) (context.Context, *TxEvents) {
	t := c.newTxEvents(ctx, inside)
	if c != nil {
		_ = t.enter(t.ctx) // Emit tries again, and returns the error
	}
	return t.ctx, t
}

func (c *Client) newTxEvents(ctx context.Context, inside Query) *TxEvents {
	ctx, f := ensureFlow(ctx)
	return &TxEvents{client: c, inside: inside, ctx: ctx, flows: []*flow{f}}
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
	Type  string            `json:"type"`
	Attrs string            `json:"attrs"`
	After map[string]uint64 `json:"after"`
}

func (t *TxEvents) write(ctx context.Context, keys []Key, eventType string, attrs []Attr) error {
	if t.client == nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ended {
		return errTransactionEnded
	}
	own, object := t.include(ctx), string(appendAttrs(nil, attrs))
	if err := checkText(keys, eventType, object); err != nil {
		_, _ = callSQL[string](ctx, t.inside, "emit_all", []unnumberedEvent{{}}) // which fails the transaction, as any bad event does
		return err
	}
	try := func() (written bool, _ error) {
		events := make([]unnumberedEvent, len(keys))
		for i, k := range keys {
			events[i] = unnumberedEvent{Key: k, Type: eventType, Attrs: object, After: t.after(k, t.flows[0], own)}
		}
		return callSQL[bool](ctx, t.inside, "emit_entered", map[string]any{"probe": t.probe(), "events": events})
	}
	if t.probe() != "" {
		if written, err := try(); written || err != nil {
			return err
		}
	}
	// A reset or a rollback has taken the entry, or the transaction is another one.
	if err := t.enter(ctx); err != nil {
		return err
	}
	if written, err := try(); written || err != nil {
		return err
	}
	return errNoTransaction
}

// after returns what an event for the key follows in the flows.
func (t *TxEvents) after(k Key, flows ...*flow) map[string]uint64 {
	after := map[string]uint64{}
	for _, f := range flows {
		f.mu.Lock()
		ids, _ := f.addPast(nil, k.Entity, k.Key)
		ids = t.client.strays.addPast(ids, k.Entity, k.Key, f.origin)
		f.mu.Unlock()
		for _, id := range slices.DeleteFunc(ids, t.isOwn()) {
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
		if t.flows = append(t.flows, own); t.entry != nil {
			t.client.holdTicket(own, t.entry.holding)
		}
	}
	return own
}

// Export is [Client.Export] with this transaction's events, also its later ones. Store the text
// only in the same transaction, such as with a message in an outbox of your own.
func (t *TxEvents) Export(ctx context.Context) (string, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ended {
		return "", errTransactionEnded
	}
	past := t.client.Past(t.ctx).Join(t.client.Past(ctx))
	if t.client == nil {
		return past.String(), nil
	}
	s, err := callSQL[sealed](ctx, t.inside, "seal", t.sealOf(beforeExport, ticketCount.Add(1), ""))
	if err != nil {
		return "", err
	}
	if s.Covered { // the token's reader has seen the commit
		past = withoutReferences(past, func(id ID) bool { return id.Source == t.probe() })
	}
	if s.Ticket != "" {
		past = past.Join(refer(ID{Source: s.Ticket, Seq: markCommitted}))
	}
	if s.Missed {
		past = past.Join(t.client.lostAt(event.Database))
	}
	return past.String(), nil
}

// Commit seals the transaction with a query, and then calls commit, which must commit the transaction, and returns its error. The flow then follows
// whatever was committed, also by an ORM's flush in that function or by a deferred trigger.
// If the query can't run, as while rows are open, the flow is unsure instead.
func (t *TxEvents) Commit(commit func() error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.client == nil || t.ended {
		return t.unlocked(commit)
	}
	defer t.end(event.Unread)
	return t.commit(commit)
}

// end refuses further events. The caller holds mu.
func (t *TxEvents) end(mark uint64) {
	t.ended = true
	t.leave(mark)
}
