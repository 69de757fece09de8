package client

import (
	"context"
	"database/sql"
	"fmt"
	"regexp"
	"sync"
	"time"
)

// Querier is a [sql.DB], a [sql.Conn] or a [sql.Tx].
type Querier interface {
	QueryRowContext(ctx context.Context, query string, args ...any) *sql.Row
}

// SQL returns the Query that runs on db.
func SQL(db Querier) Query { return QueryOf(db.QueryRowContext) }

// Tx is a PostgreSQL transaction that can also hold events. Commit it with its own Commit. After the inner one's, the flow is unsure of its events.
type Tx struct {
	*sql.Tx
	*TxEvents
	inert bool // it can have no events
}

// Begin is [sql.DB.BeginTx] for a transaction that writes events. Like Emit, it
// returns ctx itself if ctx has a flow. That flow follows the events once they are committed.
func (c *Client) Begin(ctx context.Context, db *sql.DB, options *sql.TxOptions) (_ context.Context, _ *Tx, err error) {
	var database string
	inert := c == nil || options != nil && options.ReadOnly
	if !inert {
		if database, err = likelyName(ctx, db); err != nil {
			return ctx, nil, err
		}
	}
	tx, err := db.BeginTx(ctx, options)
	if err != nil {
		return ctx, nil, err
	}
	events := c.newTxEvents(ctx, SQL(tx))
	if events.begun = tx; database != "" {
		if err := events.enterAtStart(ctx, database); err != nil {
			_ = tx.Rollback()
			return ctx, nil, err
		}
	}
	return events.ctx, &Tx{Tx: tx, TxEvents: events, inert: inert}, nil
}

// databases has the names that pools have given in the last second. Only probes rely on them, since a seal has the true one.
var databases struct {
	sync.Mutex
	since time.Time
	names map[*sql.DB]string
}

func likelyName(ctx context.Context, db *sql.DB) (string, error) {
	databases.Lock()
	if time.Since(databases.since) > time.Second {
		databases.since, databases.names = time.Now(), map[*sql.DB]string{}
	}
	names := databases.names
	name, known := names[db]
	databases.Unlock()
	if known {
		return name, nil
	}
	if err := db.QueryRowContext(ctx, "SELECT rove.probed_name()").Scan(&name); err != nil {
		return "", fmt.Errorf("calling rove.probed_name, which `rove outbox schema` makes: %w", err)
	}
	databases.Lock()
	defer databases.Unlock()
	names[db] = name
	return name, nil
}

var onlyCommit = regexp.MustCompile(`(?i)^(?:\s|/\*[^*]*\*/)*(?:commit|end)(?:\s+(?:work|transaction|and|no|chain))*(?:[\s;]|/\*[^*]*\*/)*$`)

// run runs a query of the program's, with [TxEvents.Include]. One that is just a COMMIT, as an ORM sends it, gets a seal.
func (tx *Tx) run(ctx context.Context, query string, send func() error) {
	tx.mu.Lock()
	defer tx.mu.Unlock()
	if tx.include(ctx); tx.inert || tx.ended || !onlyCommit.MatchString(query) {
		_ = tx.unlocked(send)
		return
	}
	_ = tx.commit(send)
}

// ExecContext is that of [sql.Tx], with [TxEvents.Include].
func (tx *Tx) ExecContext(ctx context.Context, query string, args ...any) (result sql.Result, err error) {
	tx.run(ctx, query, func() error {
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
	tx.run(ctx, query, func() error {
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
	tx.run(ctx, query, func() error {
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
	if tx.inert {
		return tx.Tx.Commit()
	}
	return tx.TxEvents.Commit(tx.Tx.Commit)
}

// Rollback is that of [sql.Tx].
func (tx *Tx) Rollback() error {
	err := tx.Tx.Rollback()
	tx.mu.Lock()
	defer tx.mu.Unlock()
	tx.end(markEnded) // the program may have committed it first
	return err
}
