package orders

import (
	_ "embed"
	"sync"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
)

//go:embed rules.yaml
var rules string

const satisfied, violated = verdict.Satisfied, verdict.Violated

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Error(err)
	}
}

func TestRulesAcrossKeys(t *testing.T) {
	db, fleet := pgtest.Start(t, Schema), localtest.NewFleet(t, rules)
	node := fleet.Node()
	db.Relay(node.URL)
	start := func() Service { return Service{fleet.Client(), db.DB} }
	front, payments, depot, courier := start(), start(), start(), start()

	// ship packs two parcels and loads them. The first ones arrive, and the order closes.
	ship := func(t *testing.T, order string, arrivals int) {
		ctx := client.Fork(t.Context())
		parcels := []Parcel{{order + "-1", order, "C1"}, {order + "-2", order, "C2"}}
		for _, p := range parcels {
			front.Pack(ctx, p.ID, order)
		}
		for i, p := range parcels {
			journey, err := depot.Load(client.Fork(ctx), p)
			check(t, err)
			if i < arrivals {
				client.Join(ctx, courier.Arrive(journey, p))
			}
		}
		front.Close(ctx, order)
	}

	t.Run("a parcel loads only if its order is paid", func(t *testing.T) {
		check(t, payments.Capture(t.Context(), "paid", 5000))
		ship(t, "paid", 2)
		ship(t, "unpaid", 2)
		check(t, payments.Capture(t.Context(), "unpaid", 5000))
		localtest.WantAll(t, node, "order", "paid", "paid-before-loading", satisfied, satisfied)
		localtest.WantAll(t, node, "order", "unpaid", "paid-before-loading", violated, violated)
		localtest.WantAll(t, node, "parcel", "paid-1", "stays-in-its-container", satisfied)
		localtest.WantAll(t, node, "container", "C2", "not-after-sealing", satisfied, satisfied)
	})

	t.Run("an order closes only when all its parcels have arrived", func(t *testing.T) {
		ship(t, "whole", 2)
		ship(t, "half", 1)
		localtest.WantAll(t, node, "order", "whole", "all-parcels-arrived", satisfied)
		localtest.WantAll(t, node, "order", "half", "all-parcels-arrived", violated)
	})

	t.Run("refunds never pass the captured sum", func(t *testing.T) {
		check(t, payments.Capture(t.Context(), "returned", 3000))
		check(t, payments.Capture(t.Context(), "returned", 2000))
		var racing sync.WaitGroup
		for _, s := range []Service{front, payments, depot} {
			racing.Go(func() { check(t, s.Refund(t.Context(), "returned", 2500)) })
		}
		racing.Wait()
		localtest.WantAll(t, node, "order", "returned", "refund-cap", satisfied, satisfied, violated)
	})
}
