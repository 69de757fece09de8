package client

import (
	"context"
	"database/sql"
	"sync/atomic"
)

// Querier is a [sql.DB], a [sql.Conn] or a [sql.Tx].
type Querier interface {
	QueryRowContext(ctx context.Context, query string, args ...any) *sql.Row
}

// SQL returns the Query that runs on db.
func SQL(db Querier) Query { return QueryOf(db.QueryRowContext) }

// Tx is a PostgreSQL transaction that can also hold events. Commit it with its own Commit, not the inner one's.
type Tx struct {
	*sql.Tx
	*TxEvents

	// closeRows ends the latest query, which is the only one that can still hold the connection.
	closeRows atomic.Pointer[func()]
	// chained says that the commit has passed, and an empty transaction holds the connection.
	chained atomic.Bool
}

// Begin is [sql.DB.BeginTx] for a transaction that writes events. Like Emit, it
// returns ctx itself if ctx has a flow. That flow follows the events once they are committed.
func (c *Client) Begin(ctx context.Context, db *sql.DB, options *sql.TxOptions) (context.Context, *Tx, error) {
	tx, err := db.BeginTx(ctx, options)
	if err != nil {
		return ctx, nil, err
	}
	wrapped := &Tx{Tx: tx}
	ctx, wrapped.TxEvents = c.Attach(ctx, SQL(tx), wrapped.afterCommit(db))
	return ctx, wrapped, nil
}

// ExecContext is that of [sql.Tx], with [TxEvents.Include].
func (tx *Tx) ExecContext(ctx context.Context, query string, args ...any) (sql.Result, error) {
	tx.Include(ctx)
	return tx.Tx.ExecContext(ctx, query, args...)
}

// QueryContext is that of [sql.Tx], with [TxEvents.Include].
func (tx *Tx) QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error) {
	tx.Include(ctx)
	rows, err := tx.Tx.QueryContext(ctx, query, args...)
	if err == nil {
		tx.closeRows.Store(new(func() { _ = rows.Close() }))
	}
	return rows, err
}

// Query is that of [sql.Tx].
func (tx *Tx) Query(query string, args ...any) (*sql.Rows, error) {
	return tx.QueryContext(context.Background(), query, args...)
}

// QueryRowContext is that of [sql.Tx], with [TxEvents.Include].
func (tx *Tx) QueryRowContext(ctx context.Context, query string, args ...any) *sql.Row {
	tx.Include(ctx)
	row := tx.Tx.QueryRowContext(ctx, query, args...)
	if row.Err() == nil {
		tx.closeRows.Store(new(func() { _ = row.Scan() })) // which closes it, whatever else it finds
	}
	return row
}

// QueryRow is that of [sql.Tx].
func (tx *Tx) QueryRow(query string, args ...any) *sql.Row {
	return tx.QueryRowContext(context.Background(), query, args...)
}

// Commit ends the transaction, as [TxEvents.Commit] describes. It first closes the rows that a query of tx has left open.
func (tx *Tx) Commit() error {
	if closeRows := tx.closeRows.Swap(nil); closeRows != nil {
		(*closeRows)()
	}
	err := tx.commit("finish", tx.sendCommit)
	if err != nil {
		_ = tx.Rollback() // does nothing if the commit was tried
	}
	return err
}

// sendCommit keeps the connection if a question will follow, since the pool's others may all be waiting for this commit.
func (tx *Tx) sendCommit(late bool) error {
	if !late {
		return tx.Tx.Commit()
	}
	if _, err := tx.Tx.ExecContext(tx.ctx, "COMMIT AND CHAIN"); err != nil {
		// A refused commit chains nothing, and lib/pq closes a connection that has no transaction to roll back.
		_, _ = tx.Tx.ExecContext(tx.ctx, "BEGIN")
		_ = tx.Rollback() // which gives the connection back
		return err
	}
	tx.chained.Store(true)
	return nil
}

// afterCommit returns the Query that runs once on a connection that sendCommit has kept, and otherwise on db.
func (tx *Tx) afterCommit(db *sql.DB) Query {
	return func(ctx context.Context, statement, parameter string) (string, error) {
		if !tx.chained.Swap(false) {
			return SQL(db)(ctx, statement, parameter)
		}
		defer tx.Tx.Commit() //nolint:errcheck // it has written nothing
		// A serializable read could fail other transactions.
		if _, err := tx.Tx.ExecContext(ctx, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED"); err != nil {
			return "", err
		}
		return tx.inside(ctx, statement, parameter)
	}
}
