// Package outbox shows how causal order crosses a database: a row keeps the
// token of whoever wrote it, and a reader imports that token.
package outbox

import (
	"context"
	"database/sql"
	"errors"

	"rove.example/rove/client"
)

// Schema has a column for the token in the business table and in the outbox.
const Schema = `
CREATE TABLE parcels (id TEXT PRIMARY KEY, duty INTEGER NOT NULL, rove TEXT NOT NULL);
CREATE TABLE outbox (id INTEGER PRIMARY KEY, parcel TEXT NOT NULL, rove TEXT NOT NULL);`

// Clear records that customs has cleared a parcel, and queues a bill in the same transaction.
//
// The event comes before the commit, since the rows must hold it. So it states
// the decision to clear, which stands in the record even if the commit fails.
func Clear(ctx context.Context, rove *client.Client, db *sql.DB, parcel string, duty int) error {
	tx, err := db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer tx.Rollback() //nolint:errcheck // does nothing after Commit
	token := rove.Export(rove.Emit(ctx, "parcel", parcel, "cleared", client.Int("duty", duty)))
	if _, err := tx.ExecContext(ctx, `INSERT INTO parcels VALUES (?, ?, ?)`, parcel, duty, token); err != nil {
		return err
	}
	if _, err := tx.ExecContext(ctx, `INSERT INTO outbox (parcel, rove) VALUES (?, ?)`, parcel, token); err != nil {
		return err
	}
	return tx.Commit()
}

// Relay hands each waiting message to deliver, in a flow that follows its
// writer, and then deletes it. A token may be read any number of times.
func Relay(ctx context.Context, rove *client.Client, db *sql.DB, deliver func(ctx context.Context, parcel string) error) error {
	for {
		var id int64
		var parcel, token string
		err := db.QueryRowContext(ctx, `SELECT id, parcel, rove FROM outbox ORDER BY id LIMIT 1`).Scan(&id, &parcel, &token)
		if errors.Is(err, sql.ErrNoRows) {
			return nil
		} else if err != nil {
			return err
		}
		if err := deliver(rove.Import(ctx, token), parcel); err != nil {
			return err
		}
		if _, err := db.ExecContext(ctx, `DELETE FROM outbox WHERE id = ?`, id); err != nil {
			return err
		}
	}
}

// Note adds ctx's past to a parcel's row. A comma joins tokens, so writers that
// race lose nothing of each other's. A row with many writes should instead be
// read, imported and exported again in one transaction, which keeps it short.
func Note(ctx context.Context, rove *client.Client, db *sql.DB, parcel string) error {
	_, err := db.ExecContext(ctx, `UPDATE parcels SET rove = rove || ',' || ? WHERE id = ?`, rove.Export(ctx), parcel)
	return err
}

// Load returns a parcel's duty, and makes ctx's flow follow the row's writers.
func Load(ctx context.Context, rove *client.Client, db *sql.DB, parcel string) (int, error) {
	var duty int
	var token string
	err := db.QueryRowContext(ctx, `SELECT duty, rove FROM parcels WHERE id = ?`, parcel).Scan(&duty, &token)
	rove.Absorb(ctx, token)
	return duty, err
}
