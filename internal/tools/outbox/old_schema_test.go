package outbox_test

import (
	"log/slog"
	"strings"
	"testing"

	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/outbox"
	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/streamtest"
)

func TestARelayAsksForTheNewSchemaAndLeavesTheRows(t *testing.T) {
	fromEachRelease(t, func(t *testing.T, db *pgtest.Server) {
		db.Exec("SELECT rove.emit('parcel', 'P', 'paid')")
		config := outbox.Config{Database: db.URL, Cluster: apiclient.Config{URLs: []string{streamtest.Start(t, 1).URL}}, Log: slog.New(slog.DiscardHandler)}
		if err := outbox.Relay(t.Context(), config); !strings.Contains(err.Error(), "earlier release's: run the SQL") || db.Count("rove.outbox") != 1 {
			t.Errorf("got %v", err)
		}
	})
}
