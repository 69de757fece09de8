// Package outbox shows events that are written inside PostgreSQL transactions,
// and so exist exactly if those commit. `rove outbox relay` takes them to the cluster.
package outbox

import (
	"context"
	"database/sql"
	"errors"

	"rove.example/rove/client"
)

// Schema is the shop's own. `rove outbox schema` prints the rest.
const Schema = `CREATE TABLE orders (id text PRIMARY KEY, cents bigint NOT NULL, paid boolean NOT NULL DEFAULT false)`

// ErrUnpaid is why Ship refuses an order.
var ErrUnpaid = errors.New("the order is not paid")

// Shop is one process of the service.
type Shop struct {
	Rove *client.Client
	DB   *sql.DB
}

// Place stores a new order.
func (s Shop) Place(ctx context.Context, order string, cents int64) error {
	ctx, tx, err := s.Rove.Begin(ctx, s.DB, nil)
	if err != nil {
		return err
	}
	defer tx.Rollback() //nolint:errcheck // does nothing after Commit
	if _, err := tx.ExecContext(ctx, `INSERT INTO orders VALUES ($1, $2)`, order, cents); err != nil {
		return err
	}
	if err := tx.Emit(ctx, "order", order, "placed", client.Int("cents", cents)); err != nil {
		return err
	}
	return tx.Commit()
}

// Pay charges for an order. If the charge fails, the event is rolled back with the row.
// The database puts the event after the order's earlier ones, so ctx need not know them.
func (s Shop) Pay(ctx context.Context, order string, charge func(cents int64) error) error {
	ctx, tx, err := s.Rove.Begin(ctx, s.DB, nil)
	if err != nil {
		return err
	}
	defer tx.Rollback() //nolint:errcheck // does nothing after Commit
	var cents int64
	err = tx.QueryRowContext(ctx, `UPDATE orders SET paid = true WHERE id = $1 AND NOT paid RETURNING cents`, order).Scan(&cents)
	if err != nil {
		return err
	}
	if err := tx.Emit(ctx, "order", order, "paid", client.Int("cents", cents)); err != nil {
		return err
	}
	if err := charge(cents); err != nil {
		return err
	}
	return tx.Commit()
}

// Ship only reads the database. Follow puts its event after those of the row that it read.
func (s Shop) Ship(ctx context.Context, order string) error {
	var paid bool
	if err := s.DB.QueryRowContext(ctx, `SELECT paid FROM orders WHERE id = $1`, order).Scan(&paid); err != nil {
		return err
	}
	ctx, err := s.Rove.Follow(ctx, client.SQL(s.DB), client.Key{Entity: "order", Key: order})
	if err != nil {
		return err
	}
	if !paid {
		return ErrUnpaid
	}
	s.Rove.Emit(ctx, "order", order, "shipped")
	return nil
}
