package outbox

import (
	"context"
	_ "embed"
	"errors"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
)

//go:embed rules.yaml
var rules string

func want(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestOnlyCommittedEventsCount(t *testing.T) {
	db, fleet, ctx := pgtest.Start(t, Schema), localtest.NewFleet(t, rules), t.Context()
	db.Relay(fleet.Node().URL)
	front, payments, depot := Shop{fleet.Client(), db.DB}, Shop{fleet.Client(), db.DB}, Shop{fleet.Client(), db.DB}
	declined := errors.New("the card was declined")
	for _, order := range []string{"retried", "unpaid", "pgx"} {
		want(t, front.Place(ctx, order, 1200), nil)
		want(t, payments.Pay(ctx, order, func(int64) error { return declined }), declined)
		want(t, depot.Ship(ctx, order), ErrUnpaid)
	}

	want(t, payments.Pay(ctx, "retried", func(int64) error { return nil }), nil)
	want(t, depot.Ship(ctx, "retried"), nil)
	localtest.WantAll(t, fleet.Node(), "order", "retried", "paid-first", verdict.Satisfied)

	db.Exec(`UPDATE orders SET paid = true WHERE id = 'unpaid'`) // the bug that the rule is there to catch
	want(t, depot.Ship(ctx, "unpaid"), nil)
	localtest.WantAll(t, fleet.Node(), "order", "unpaid", "paid-first", verdict.Violated)

	pool, err := pgxpool.New(ctx, db.URL)
	want(t, err, nil)
	defer pool.Close()
	paid := client.Fork(ctx)
	want(t, payWithPgx(paid, payments.Rove, pool, "pgx"), nil)
	depot.Rove.Emit(paid, "order", "pgx", "shipped")
	localtest.WantAll(t, fleet.Node(), "order", "pgx", "paid-first", verdict.Satisfied)
}

// payWithPgx shows a driver that is not used through package database/sql.
func payWithPgx(ctx context.Context, rove *client.Client, pool *pgxpool.Pool, order string) error {
	tx, err := pool.Begin(ctx)
	if err != nil {
		return err
	}
	defer tx.Rollback(ctx) //nolint:errcheck // does nothing after Commit
	ctx, events := rove.Attach(ctx, client.QueryOf(tx.QueryRow), client.QueryOf(pool.QueryRow))
	if err := events.Emit(ctx, "order", order, "paid"); err != nil {
		return err
	}
	return events.Commit(func() error { return tx.Commit(ctx) })
}
