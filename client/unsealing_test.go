package client_test

import (
	"context"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/streamtest"
)

// A consumer starts with a message waiting, and no node has answered it yet.
func TestASealedTokenThatComesBeforeTheFirstNodeAnswers(t *testing.T) {
	t.Parallel()
	type services struct{ consumer, depot *tested }
	for name, test := range map[string]struct {
		producersSecret, past string
		work                  func(ctx context.Context, s services, message string)
	}{
		"imported": {"", "paid", func(ctx context.Context, s services, message string) {
			ctx = s.consumer.Emit(s.consumer.Import(ctx, message), "parcel", "P2", "loaded")
			s.consumer.Emit(client.Fork(ctx), "parcel", "P1", "released", client.String("route", "import"))
		}},
		"absorbed": {"", "paid", func(ctx context.Context, s services, message string) {
			ctx = client.Fork(ctx)
			s.consumer.Absorb(ctx, message+","+s.depot.Export(s.depot.Emit(context.Background(), "parcel", "P2", "sent")))
			s.consumer.EmitAfter(client.TokenOf(ctx).Only("parcel", "P1"), "parcel", "P1", "released")
		}},
		"imported by a handler": {"", "paid", func(ctx context.Context, s services, message string) {
			ctx = s.consumer.Import(ctx)
			s.consumer.Import(ctx, message)
			s.consumer.Emit(ctx, "parcel", "P1", "released")
		}},
		"passed on": {"", "paid", func(ctx context.Context, s services, message string) {
			s.depot.Emit(s.depot.Import(ctx, s.consumer.Header(s.consumer.Import(ctx, message))), "parcel", "P1", "released")
		}},
		"with no flow": {"", "paid", func(ctx context.Context, s services, message string) {
			s.consumer.Absorb(ctx, message)
			s.consumer.Emit(ctx, "parcel", "P1", "released")
		}},
		"of another secret": {"another", "missing", func(ctx context.Context, s services, message string) {
			s.consumer.Emit(s.consumer.Import(ctx, message), "parcel", "P1", "released")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			node := streamtest.Start(t, 1)
			node.SetSecret("the cluster's")
			producer := start(t, client.Options{Token: "bearer", Secret: test.producersSecret}, node)
			depot := start(t, client.Options{Token: "bearer"}, node)
			for _, c := range []*tested{producer, depot} {
				c.Emit(t.Context(), "parcel", "P0", "scanned")
				flush(c)
			}
			node.SetDown(true)
			consumer := start(t, client.Options{Token: "bearer"}, node)
			test.work(t.Context(), services{consumer, depot}, sealedBy(producer))
			node.SetDown(false)
			flush(producer, consumer, depot)
			wantPast(t, node, "P1", "released", test.past)
			if lost := consumer.Stats().Forgotten > 0; lost != (test.past == "missing" || name == "with no flow") {
				t.Errorf("a loss was reported: %v", lost)
			}
		})
	}
}
