package client

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"time"
)

// A late event is one that a trigger writes during a commit, when the client can no longer run a statement in the
// transaction. So the database gets the flows' past beforehand, and notes such events for the client to read afterwards.

// poolTimeout is how long the question after a commit that passed may wait, as for a connection of a busy pool.
const poolTimeout = time.Minute

// ticket names a commit's late events.
type ticket struct {
	Since       string `json:"since"`
	Ticket      string `json:"ticket"`
	Transaction string `json:"transaction"`
}

// expect tells the database what late events follow. The caller holds mu.
func (t *TxEvents) expect() (ticket, error) {
	var all Token
	for _, f := range t.flows {
		known := lostIf(t.client.knownPast(f))
		own, unopened := known.split()
		all = all.Join(own, t.client.parse(unopened))
	}
	past := all.expand()
	marks := past.Summarized()
	if past.Lossy {
		marks = "*"
	}
	clocks := map[string][]byte{}
	for _, clock := range past.Clocks {
		after, err := json.Marshal(afterOf(clock))
		if err != nil {
			return ticket{}, err
		}
		clocks[fmt.Sprintf("%x", sha256.Sum256([]byte(clock.Entity+"\x00"+clock.Key)))] = after
	}
	return call[ticket](t.ctx, t.inside, "expect", map[string]any{"clocks": clocks, "marks": marks})
}

// lateEvents asks which late events were committed.
func (t *TxEvents) lateEvents(expected ticket, failed bool) ([]storedEvent, error) {
	timeout := poolTimeout
	if failed {
		timeout = outcomeTimeout
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(t.ctx), timeout)
	defer cancel()
	for start := time.Now(); time.Since(start) < outcomeTimeout; time.Sleep(outcomeInterval) {
		events, err := call[[]storedEvent](ctx, t.outside, "late_events", expected)
		if err == nil && (events != nil || t.isStillIn(ctx, expected.Transaction)) {
			return events, nil
		}
	}
	return nil, fmt.Errorf("the database's table rove.late has not said which events transaction %s committed", expected.Transaction)
}

// isStillIn reports whether no COMMIT was sent, as when an ORM has refused its own changes.
func (t *TxEvents) isStillIn(ctx context.Context, transaction string) bool {
	pending, err := call[pendingEvents](ctx, t.inside, "pending", "")
	return err == nil && pending.Transaction == transaction
}
