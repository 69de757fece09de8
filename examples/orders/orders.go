// Package orders shows events about several keys: a parcel, its order and its container.
// The services only record what they do. The rules in rules.yaml find what they get wrong.
package orders

import (
	"context"
	"database/sql"

	"rove.example/rove/client"
)

// Schema is the shop's own. `rove outbox schema` prints the rest.
const Schema = `
CREATE TABLE payments (order_id text NOT NULL, kind text NOT NULL, cents bigint NOT NULL);
CREATE TABLE loads (parcel text PRIMARY KEY, container text NOT NULL);`

// Service is one process of the shop.
type Service struct {
	Rove *client.Client
	DB   *sql.DB
}

// Parcel is a part of an order, and travels in a container.
type Parcel struct{ ID, Order, Container string }

func (p Parcel) keys() []client.Key {
	return []client.Key{{Entity: "parcel", Key: p.ID}, {Entity: "order", Key: p.Order}, {Entity: "container", Key: p.Container}}
}

// Pack records an event for the parcel and its order. Both get the attributes parcel and order.
func (s Service) Pack(ctx context.Context, parcel, order string) context.Context {
	return s.Rove.EmitAll(ctx, []client.Key{{Entity: "parcel", Key: parcel}, {Entity: "order", Key: order}}, "packed")
}

// Load records an event for all three keys inside a transaction, so it follows the order's committed payments.
func (s Service) Load(ctx context.Context, p Parcel) (context.Context, error) {
	ctx, tx, err := s.Rove.Begin(ctx, s.DB, nil)
	if err != nil {
		return ctx, err
	}
	defer tx.Rollback() //nolint:errcheck // does nothing after Commit
	if _, err := tx.ExecContext(ctx, `INSERT INTO loads VALUES ($1, $2)`, p.ID, p.Container); err != nil {
		return ctx, err
	}
	if err := tx.EmitAll(ctx, p.keys(), "loaded"); err != nil {
		return ctx, err
	}
	return ctx, tx.Commit()
}

// Arrive records the end of the parcel's journey.
func (s Service) Arrive(ctx context.Context, p Parcel) context.Context {
	return s.Rove.EmitAll(ctx, p.keys(), "arrived")
}

// Close ends an order. Its ctx must have heard of the parcels' arrivals.
func (s Service) Close(ctx context.Context, order string) {
	s.Rove.Emit(ctx, "order", order, "closed")
}

// Capture takes money for an order.
func (s Service) Capture(ctx context.Context, order string, cents int64) error {
	return s.book(ctx, order, "captured", cents)
}

// Refund gives money back. The database puts refunds that race in order, so the later one counts both.
func (s Service) Refund(ctx context.Context, order string, cents int64) error {
	return s.book(ctx, order, "refunded", cents)
}

func (s Service) book(ctx context.Context, order, kind string, cents int64) error {
	ctx, tx, err := s.Rove.Begin(ctx, s.DB, nil)
	if err != nil {
		return err
	}
	defer tx.Rollback() //nolint:errcheck // does nothing after Commit
	if _, err := tx.ExecContext(ctx, `INSERT INTO payments VALUES ($1, $2, $3)`, order, kind, cents); err != nil {
		return err
	}
	if err := tx.Emit(ctx, "order", order, kind, client.Int("cents", cents)); err != nil {
		return err
	}
	return tx.Commit()
}
