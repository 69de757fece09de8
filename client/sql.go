package client

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/event"
)

// Querier is a [sql.DB], a [sql.Conn] or a [sql.Tx].
type Querier interface {
	QueryRowContext(ctx context.Context, query string, args ...any) *sql.Row
}

// SQL returns the Query that runs on db.
func SQL(db Querier) Query {
	return QueryOf(func(ctx context.Context, query string, args ...any) *sql.Row {
		if inner, ok := ctx.Value(innerKey{}).(*innerTx); ok {
			inner.tx, _ = db.(*sql.Tx)
		}
		return db.QueryRowContext(ctx, query, args...)
	})
}

// Tx is a PostgreSQL transaction that can also hold events. Commit it with its own Commit. After the inner one's, the flow is unsure of its events.
type Tx struct {
	*sql.Tx
	*TxEvents
	watch *atomic.Pointer[endWatch] // which has nil if there is no ticket
}

// Begin is [sql.DB.BeginTx] for a transaction that writes events. Like Emit, it
// returns ctx itself if ctx has a flow. That flow follows the events once they are committed.
func (c *Client) Begin(ctx context.Context, db *sql.DB, options *sql.TxOptions) (context.Context, *Tx, error) {
	if c == nil || options != nil && options.ReadOnly {
		tx, err := db.BeginTx(ctx, options)
		if err != nil {
			return ctx, nil, err
		}
		events := c.newTxEvents(ctx, SQL(tx))
		return events.ctx, &Tx{Tx: tx, TxEvents: events, watch: new(atomic.Pointer[endWatch])}, nil
	}
	var wrapped *Tx
	watch, err := beginNamed(ctx, db, options, func(tx *sql.Tx, database, proof string) error {
		wrapped = c.wrap(ctx, tx, database, proof)
		err := wrapped.enter(ctx)
		if err != nil {
			wrapped.ticket.gate.close(Token{})
			wrapped.end()
		}
		return err
	})
	if err != nil {
		return ctx, nil, err
	}
	wrapped.watch.Store(watch)
	return wrapped.ctx, wrapped, nil
}

// wrap takes the arguments of an [enterFunc].
func (c *Client) wrap(ctx context.Context, tx *sql.Tx, database, proof string) *Tx {
	t := c.newTxEvents(ctx, SQL(tx))
	if runsOnPgx(tx) {
		t.inner.ping = pingOf(tx.QueryRowContext)
	}
	watch := new(atomic.Pointer[endWatch])
	t.database, t.look = database, func(patience time.Duration) txState { return watch.Load().look(patience) }
	var first uint64 // the ticket of the transaction that gave the name
	// Unlike a query, SET takes no snapshot and needs no privilege. So the program may still choose an isolation level or a role.
	t.announce = func(ctx context.Context, k *ticket) error {
		defer watch.Load().reset()
		if len(k.sources) == 0 && t.gap {
			t.gap = false
			return t.announceLate(ctx, k)
		}
		if len(k.sources) == 0 && readsOnStandby(ctx, tx, database) {
			return nil
		}
		if t.gap = false; len(k.sources) == 0 {
			k.sources = []string{event.Reference{Writer: database + "/" + ticketProcess, Call: k.number}.ID().Source}
			t.openGate(k)
			t.hold(k.gate, []ID{k.gate.entrance()})
		}
		set := "SET LOCAL rove.flow = '" + k.token + " " + k.sources[0] + "'; SET LOCAL " + flag + " = on"
		if first = cmp.Or(first, k.number); k.number == first {
			set, k.unproved = proof+set, proof == ""
		} else if mayHaveMoved(ctx, tx, database) {
			k.astray = true
			k.gate.later.join(lostToken)
		}
		_, err := tx.ExecContext(ctx, set)
		return err
	}
	return &Tx{Tx: tx, TxEvents: t, watch: watch}
}

// run runs a query of the program's, with [TxEvents.Include]. If that ends the transaction, the next one gets a new ticket.
func (tx *Tx) run(ctx context.Context, query string, send func(query string) error) {
	tx.mu.Lock()
	tx.include(ctx)
	text := readSQL(query, tx.ticket != nil || tx.gap)
	if tx.ticket != nil && tx.ticket.unproved && !text.begins && !inertSQL.MatchString(query) {
		tx.prove(ctx)
	}
	if text.ends {
		tx.resume(ctx)
	}
	if text.begins {
		if tx.entered = false; tx.ticket != nil && tx.look(time.Second) == txOver {
			tx.handOver(tx.ticket, false, nil)
		}
	} else if !text.ends || strings.Contains(query, ";") {
		_ = tx.enter(ctx) // the query fails too
	}
	if tx.gap = tx.gap || text.hides; tx.ticket != nil && text.prepares {
		tx.ticket.prepared = true
	}
	tx.mu.Unlock()
	if text.loses {
		query += wrappedMark
	}
	run := func() error { return send(query) }
	if text.ends {
		_ = tx.commit(run)
	} else {
		tx.watch.Load().during(run)
	}
	if text.loses && tx.announce != nil {
		tx.lose(errHiddenStatements)
	}
}

var errHiddenStatements = errors.New("one text of SQL has a whole transaction that the library did not begin; send it in parts")

// resume precedes a commit. If the open transaction has no ticket, as after a reset or a new start, it gets one. The caller holds mu.
func (tx *Tx) resume(ctx context.Context) {
	if tx.ticket != nil && tx.watch.Load().hasMovedOn() {
		tx.handOver(tx.ticket, false, nil)
		tx.gap = true
	}
	if tx.gap {
		_ = tx.enter(context.WithoutCancel(ctx)) // the commit fails too
	}
}

// ExecContext is that of [sql.Tx], with [TxEvents.Include].
func (tx *Tx) ExecContext(ctx context.Context, query string, args ...any) (result sql.Result, err error) {
	tx.run(ctx, query, func(query string) error {
		result, err = tx.Tx.ExecContext(ctx, query, args...)
		return err
	})
	return result, err
}

// Exec is that of [sql.Tx].
func (tx *Tx) Exec(query string, args ...any) (sql.Result, error) {
	return tx.ExecContext(context.Background(), query, args...)
}

// QueryContext is that of [sql.Tx], with [TxEvents.Include].
func (tx *Tx) QueryContext(ctx context.Context, query string, args ...any) (rows *sql.Rows, err error) {
	tx.run(ctx, query, func(query string) error {
		rows, err = tx.Tx.QueryContext(ctx, query, args...)
		return err
	})
	return rows, err
}

// Query is that of [sql.Tx].
func (tx *Tx) Query(query string, args ...any) (*sql.Rows, error) {
	return tx.QueryContext(context.Background(), query, args...)
}

// QueryRowContext is that of [sql.Tx], with [TxEvents.Include].
func (tx *Tx) QueryRowContext(ctx context.Context, query string, args ...any) (row *sql.Row) {
	tx.run(ctx, query, func(query string) error {
		row = tx.Tx.QueryRowContext(ctx, query, args...)
		return row.Err()
	})
	return row
}

// QueryRow is that of [sql.Tx].
func (tx *Tx) QueryRow(query string, args ...any) *sql.Row {
	return tx.QueryRowContext(context.Background(), query, args...)
}

// Commit is that of [sql.Tx]. The flow then follows whatever was committed.
func (tx *Tx) Commit() error {
	defer tx.end()
	tx.mu.Lock()
	if k := tx.ticket; k != nil && k.unproved && (tx.inner.ping == nil || isNoRows(tx.inner.ping(tx.ctx))) {
		tx.prove(tx.ctx)
	}
	if w := tx.watch.Load(); w != nil && !w.shown {
		if _, goesOn := tx.inner.ask(tx.ctx, tx.inside, tx.ticket); goesOn {
			tx.handOver(tx.ticket, false, nil)
			tx.gap = true
		}
	}
	tx.resume(tx.ctx)
	tx.mu.Unlock()
	return tx.commit(func() error { return tx.watch.Load().release(tx.Tx.Commit()) })
}

// Rollback is that of [sql.Tx].
func (tx *Tx) Rollback() error {
	defer tx.end()
	state := tx.watch.Load().look(time.Second)
	err := tx.watch.Load().release(tx.Tx.Rollback())
	tx.mu.Lock()
	defer tx.mu.Unlock()
	switch k := tx.ticket; {
	case k == nil:
	case state == txOpen, state == txHidden && errors.Is(err, driver.ErrBadConn):
		k.gate.close(Token{})
	default: // the program may have committed it
		tx.handOver(k, false, err)
	}
	return err
}
