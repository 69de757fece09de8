package postgres_test

import (
	"context"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"rove.example/rove/internal/tools/apiclient"
	connector "rove.example/rove/internal/tools/connect"
	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/pgtest"
)

// refusalOf returns the error with which a connector ends, or nil if it comes to read the slot "trial".
func (s *shop) refusalOf(mapping string) error {
	sources, err := connector.Parse([]byte(mapping))
	check(s.t, err)
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	ended := make(chan error, 1)
	go func() {
		ended <- connector.Run(ctx, sources, connector.Config{
			Cluster: apiclient.Config{URLs: s.cluster.URLs()}, Rejects: filepath.Join(s.t.TempDir(), "rejects"), Log: slog.New(slog.DiscardHandler),
		})
	}()
	await(s.t, "the connector", func() bool {
		return len(ended) > 0 || s.db.Count("pg_stat_replication WHERE reply_time IS NOT NULL") > 0
	})
	if len(ended) > 0 {
		return <-ended
	}
	cancel()
	await(s.t, "its end", func() bool { return len(ended) > 0 })
	s.db.Await("pg_stat_replication", 0)
	s.db.Exec("SELECT pg_drop_replication_slot('trial')")
	return nil
}

func TestAByteThatIsNoCharacterInARareEncodingStopsNoSource(t *testing.T) {
	db := startIn(t, "ISO_8859_7")
	db.Exec(invoiceSchema + "ALTER TABLE invoices ADD note text")
	s := startShopOn(t, db, orderRules, invoiceTypes)
	s.stop()
	s.take("before", "paid")
	s.db.Exec(`INSERT INTO invoices (order_id, status, note) VALUES ('skipped', 'approved', E'\xff')`)
	s.db.Exec("INSERT INTO invoices (order_id, status) VALUES ('skipped', 'paid')")
	s.take("after", "approved", "paid")
	s.connector = connecttest.Start(t, s.mapping, s.cluster.URLs()...)
	s.want(map[string]int{"before approved-first violated": 1, "skipped approved-first unsure": 1, "after approved-first satisfied": 1})
}

func TestASlotThatIsOlderThanItsPublicationStopsNoSource(t *testing.T) {
	t.Parallel()
	table, publication, _ := strings.Cut(invoiceSchema, ";")
	db := pgtest.StartLogical(t, table+";CREATE PUBLICATION rove")
	s := startShopOn(t, db, orderRules, invoiceTypes)
	s.stop()
	db.Exec("DROP PUBLICATION rove")
	s.take("missed", "approved")
	db.Exec(publication)
	s.connector = connecttest.Start(t, s.mapping, s.cluster.URLs()...)
	awaitConfirmed(db)
	s.take("missed", "paid")
	s.want(map[string]int{"missed approved-first unsure": 1})
}

func TestARowFilterThatFailsOnATransactionsFirstRowStopsNoSource(t *testing.T) {
	t.Parallel()
	db := pgtest.StartLogical(t, invoiceSchema)
	if db.Version() < 15 {
		t.Skip("this server has no row filters")
	}
	db.Exec("ALTER TABLE invoices REPLICA IDENTITY FULL; ALTER PUBLICATION rove SET TABLE invoices WHERE (1 / (length(order_id) - 3) < 9)")
	s := startShopOn(t, db, orderRules, invoiceTypes)
	s.stop()
	s.take("before", "paid")
	s.db.Exec("INSERT INTO invoices (order_id, status) VALUES ('odd', 'approved'), ('skipped', 'approved')")
	s.db.Exec("INSERT INTO invoices (order_id, status) VALUES ('skipped', 'paid')")
	s.take("after", "approved", "paid")
	s.connector = connecttest.Start(t, s.mapping, s.cluster.URLs()...)
	s.want(map[string]int{"before approved-first violated": 1, "skipped approved-first unsure": 1, "after approved-first satisfied": 1})
}
