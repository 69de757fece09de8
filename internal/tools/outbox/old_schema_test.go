package outbox_test

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/outbox"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
)

func TestARelayDoesNotMissTheOutboxOfAnEarlierSchema(t *testing.T) {
	t.Parallel()
	db, cluster := pgtest.StartBare(t), localtest.Start(t, rules)
	db.Exec(firstSchema(t))
	var log strings.Builder
	config := outbox.Config{Database: db.URL, Cluster: apiclient.Config{URLs: cluster.URLs()}, Log: slog.New(slog.NewTextHandler(&log, nil))}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var relay sync.WaitGroup
	relay.Go(func() { _ = outbox.Relay(ctx, config) }) // a failure leaves the rows
	for range 2 {
		db.Exec("SELECT rove.emit('parcel', 'P', 'paid')")
		db.Await("rove.outbox", 0)
	}
	stop()
	relay.Wait()
	if strings.Contains(log.String(), "no outbox") {
		t.Error(log.String())
	}
}
