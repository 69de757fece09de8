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

// lateEventsInRole calls rove.late_events in the role that the transaction had, since the login may have no privileges.
// They are checked as a statement is parsed, which query_to_xml puts off until the role is set.
const lateEventsInRole = `SELECT convert_from(decode(substring(query_to_xml(
	format('SELECT encode(convert_to(rove.late_events(%L), ''UTF8''), ''hex'')', $1::text), false, false, ''
)::text FROM '<encode>(.*)</encode>'), 'hex'), 'UTF8') AS result
FROM set_config('role', $1::text::json ->> 'role', true)`

// ticket names a commit's late events.
type ticket struct {
	Since       string `json:"since"`
	Ticket      string `json:"ticket"`
	Transaction string `json:"transaction"`
	Role        string `json:"role"` // if it is not the login
}

// expect tells the database what late events follow. The caller holds mu.
func (t *TxEvents) expect() (ticket, error) {
	var all Token
	for _, f := range t.flows {
		all = all.Join(t.client.Past(f))
	}
	past := all.expand()
	marks := past.Summarized()
	if past.Lossy || len(past.Refs) > 0 {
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
	return callSQL[ticket](t.ctx, t.inside, "expect", map[string]any{"clocks": clocks, "marks": marks})
}

// events asks which late events were committed. It gives nil while the transaction is open.
func (k ticket) events(ctx context.Context, query Query) ([]storedEvent, error) {
	if k.Role != "" {
		return callBy[[]storedEvent](ctx, query, lateEventsInRole, "late_events", k)
	}
	return callSQL[[]storedEvent](ctx, query, "late_events", k)
}

// lateEvents asks for a commit's late events until the database answers.
func (t *TxEvents) lateEvents(expected ticket, failed bool) ([]storedEvent, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(t.ctx), outcomeTimeout)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(outcomeInterval) {
		switch events, err := expected.events(ctx, t.outside); {
		case err != nil:
		case events != nil:
			return events, nil
		case !failed:
			return nil, fmt.Errorf("only a savepoint of transaction %s was committed, so its deferred triggers have yet to run", expected.Transaction)
		case t.isStillIn(ctx, expected.Transaction):
			return nil, nil
		}
	}
	return nil, fmt.Errorf("the database's table rove.late has not said which events transaction %s committed", expected.Transaction)
}

// isStillIn reports whether no COMMIT was sent, as when an ORM has refused its own changes.
func (t *TxEvents) isStillIn(ctx context.Context, transaction string) bool {
	pending, err := callSQL[pendingEvents](ctx, t.inside, "pending", "")
	return err == nil && pending.Transaction == transaction
}
