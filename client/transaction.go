package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/model/causal"
)

const (
	// outcomeTimeout is how long a failed commit asks the database whether it took effect.
	outcomeTimeout  = 5 * time.Second
	outcomeInterval = 50 * time.Millisecond
)

var errTransactionEnded = errors.New("the transaction has ended")

// TxEvents writes events inside one PostgreSQL transaction, so that they exist exactly if it commits.
// `rove outbox relay` takes them to the cluster. With package database/sql, use [Client.Begin].
//
// No flow hears of an event before its commit, so nothing ever waits for one that was rolled back.
type TxEvents struct {
	client          *Client
	inside, outside Query
	ctx             context.Context

	mu          sync.Mutex
	flows       []*flow // that of ctx, and any other that emitted or ran a statement
	transaction string  // its id, once an event is written
	ended       bool
}

// Attach begins the events of an open transaction, for any driver. inside runs in that
// transaction, and outside on the pool that it came from. Commit with [TxEvents.Commit].
// A rollback, whole or to a savepoint, needs no call. Like Emit, it returns ctx itself if ctx has a flow.
func (c *Client) Attach(ctx context.Context, inside, outside Query) (context.Context, *TxEvents) {
	ctx, f := ensureFlow(ctx)
	return ctx, &TxEvents{client: c, inside: inside, outside: outside, ctx: ctx, flows: []*flow{f}}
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
	own := t.include(ctx)
	object := string(appendAttrs(nil, attrs))
	if err := checkText(keys, eventType, object); err != nil {
		_, _ = callSQL[string](ctx, t.inside, "emit_all", []unnumberedEvent{{}}) // which fails the transaction, as any bad event does
		return err
	}
	events := make([]unnumberedEvent, len(keys))
	for i, k := range keys {
		events[i] = unnumberedEvent{Key: k, Type: eventType, Attrs: object, After: t.after(k, t.flows[0], own)}
	}
	transaction, err := callSQL[string](ctx, t.inside, "emit_all", events)
	if t.transaction == "" {
		t.transaction = transaction
	}
	return err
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
		t.flows = append(t.flows, own)
	}
	return own
}

// after returns what an event for the key follows in the flows.
func (t *TxEvents) after(k Key, flows ...*flow) map[string]uint64 {
	clock := t.client.clockIn(flows[0], k)
	for _, f := range flows[1:] {
		clock = clock.Join(t.client.clockIn(f, k))
	}
	return afterOf(clock)
}

func afterOf(clock causal.Clock) map[string]uint64 {
	after := map[string]uint64{}
	for _, id := range clock.Latest {
		after[id.Source] = id.Seq
	}
	return after
}

// link makes the events that SQL wrote, as in a trigger, follow the flows. The caller holds mu.
func (t *TxEvents) link(events []storedEvent) error {
	type link struct {
		Place string            `json:"place"`
		After map[string]uint64 `json:"after"`
	}
	var links []link
	for _, e := range events {
		if e.Unlinked == "" {
			continue
		}
		if after := t.after(e.Key, t.flows...); len(after) > 0 {
			links = append(links, link{e.Unlinked, after})
		}
	}
	if len(links) == 0 {
		return nil
	}
	_, err := callSQL[int](t.ctx, t.inside, "link", links)
	return err
}

// clockIn returns what an event for the key would follow, if Emit made it in the flow.
func (c *Client) clockIn(f *flow, k Key) causal.Clock {
	f.mu.Lock()
	defer f.mu.Unlock()
	ids, _ := f.addPast(nil, k.Entity, k.Key)
	return causal.Clock{Latest: c.strays.addPast(ids, k.Entity, k.Key, f.origin)}
}

// pendingEvents are those that a transaction would commit.
type pendingEvents struct {
	Transaction string        `json:"transaction"`
	Events      []storedEvent `json:"events"`
	Deleted     bool          `json:"deleted"` // only for passing back
	Late        bool          `json:"late"`    // triggers may write more during the commit
}

// pending asks which events stand, since only the database knows of savepoints and triggers. The caller holds mu.
func (t *TxEvents) pending(ctx context.Context, function string) (pendingEvents, error) {
	switch {
	case t.ended:
		return pendingEvents{}, errTransactionEnded
	case t.client == nil:
		return pendingEvents{}, nil
	}
	return callSQL[pendingEvents](ctx, t.inside, function, t.transaction)
}

// Export is [Client.Export] with this transaction's events so far. Store the text
// only in the same transaction, such as with a message in an outbox of your own.
func (t *TxEvents) Export(ctx context.Context) (string, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	pending, err := t.pending(ctx, "pending")
	if err != nil {
		return "", err
	}
	// The events are added after narrowing, since a join event must not follow what may yet be rolled back.
	return t.client.Past(t.ctx).Join(t.client.Past(ctx), tokenAfter(pending.Events)).String(), nil
}

// Commit calls commit, which must commit the transaction and give its connection back, and then adds
// the events to the flow. If it fails before that call, the transaction is left for the caller to roll back.
// Flush an ORM first: a statement that commit runs can fail the transaction if it writes an event, as through a trigger.
//
// A commit that fails may still have taken effect, so Commit then asks the database. If it gets no
// answer in 5 s, the flow's later events for these keys are inconclusive. It returns commit's error either way.
func (t *TxEvents) Commit(commit func() error) error {
	return t.commit("hand_over", func(bool) error { return commit() })
}

// commit is Commit with the outbox's function that lists the events: finish will do if commit runs nothing but COMMIT.
// commit is told whether a question about late events will follow.
func (t *TxEvents) commit(function string, commit func(late bool) error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	pending, err := t.pending(t.ctx, function)
	if err == nil {
		err = t.link(pending.Events)
	}
	var expected ticket
	if err == nil && pending.Late {
		expected, err = t.expect()
	}
	if err != nil {
		return err
	}
	t.ended = true
	err = commit(pending.Late)
	committed := t.committed(pending, expected, err != nil)
	for _, f := range t.flows {
		f.join(committed)
	}
	return err
}

// committed returns what a flow must follow after a commit.
func (t *TxEvents) committed(pending pendingEvents, expected ticket, failed bool) Token {
	var late []storedEvent
	if pending.Late {
		var err error
		if late, err = t.lateEvents(expected, failed); err != nil {
			t.client.forgot(err)
			return lostToken
		}
	}
	events := pending.Events
	if failed && len(events) > 0 {
		events = t.outcome(pending)
	}
	return tokenAfter(append(events, late...))
}

// outcome returns what a flow must follow after a failed commit.
func (t *TxEvents) outcome(pending pendingEvents) []storedEvent {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(t.ctx), outcomeTimeout)
	defer cancel()
	for ctx.Err() == nil {
		committed, err := callSQL[[]storedEvent](ctx, t.outside, "outcome", pending)
		if err == nil && committed != nil {
			return committed
		}
		time.Sleep(outcomeInterval)
	}
	t.client.forgot(fmt.Errorf("the database has not said in %v whether transaction %s committed", outcomeTimeout, pending.Transaction))
	for i := range pending.Events {
		pending.Events[i].ID = causal.Lost
	}
	return pending.Events
}
