package postgres_test

import (
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"rove.example/rove/internal/tools/apiclient"
	connector "rove.example/rove/internal/tools/connect"
	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/short"
)

func (s *shop) stop() {
	awaitConfirmed(s.db)
	s.connector.Stop()
	s.db.Await("pg_replication_slots WHERE active AND slot_type = 'logical'", 0)
}

// Each mishap may cost the order "old" a row, so its payment is not violated. An order that opens afterwards is judged as ever.
func TestWhatMayLoseARowIsABreak(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	restoreUnder := func(s *shop, rows int) {
		restore := s.db.Snapshot()
		s.take("lost", "open", "approved")
		s.stop()
		restore()
		s.take("old", "approved")
		s.db.Exec("INSERT INTO invoices (order_id, status, cents) SELECT 'filler-' || n, 'open', 1 FROM generate_series(1, $1) n", rows)
		s.connect()
	}
	for name, mishap := range map[string]func(s *shop){
		"truncate": func(s *shop) { s.db.Exec("TRUNCATE invoices") },
		"a renamed key": func(s *shop) {
			s.db.Exec("ALTER TABLE invoices RENAME order_id TO o; UPDATE invoices SET status = 'approved'; ALTER TABLE invoices RENAME o TO order_id")
		},
		"a table that left the publication": func(s *shop) {
			s.db.Exec("ALTER PUBLICATION rove DROP TABLE invoices")
			s.take("old", "approved")
			s.db.Exec("ALTER PUBLICATION rove ADD TABLE invoices")
		},
		"an advanced slot": func(s *shop) {
			s.stop()
			s.take("old", "approved")
			s.db.Exec("SELECT pg_replication_slot_advance('rove', pg_current_wal_lsn())")
			s.connect()
		},
		"a slot past its limit": func(s *shop) {
			s.stop()
			s.db.Exec("ALTER SYSTEM SET max_slot_wal_keep_size = 0")
			s.db.Exec("SELECT pg_reload_conf()")
			await(s.t, "the server to give the slot up", func() bool {
				s.take("old", "approved")
				s.db.Exec("SELECT pg_switch_wal()")
				s.db.Exec("CHECKPOINT")
				return s.db.Count("pg_replication_slots WHERE wal_status = 'lost'") == 1
			})
			s.connect()
		},
		"another mapping": func(s *shop) {
			s.stop()
			s.mapping = strings.Replace(s.mapping, `op != "delete"`, `op != "delete" && true`, 1)
			s.connect()
		},
		"a restore":                           func(s *shop) { restoreUnder(s, 0) },
		"a restore whose log has grown again": func(s *shop) { restoreUnder(s, 1000) },
		"another database": func(s *shop) {
			s.stop()
			other := pgtest.StartLogical(s.t, invoiceSchema)
			s.db.ReaderEnv(other.URL)
			s.db = other
			s.connect()
		},
		"a failover with no slot": func(s *shop) {
			replica := s.db.Replica()
			s.stop()
			s.db.ReaderEnv(s.db.Or(replica))
			s.connect()
			replica.TakeOver(s.db)
			s.db = replica
			s.take("old", "approved")
			s.db.Await("pg_stat_replication WHERE reply_time IS NOT NULL", 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startShop(t, orderRules, invoiceTypes)
			s.connector.Stop()
			s.mapping = strings.Replace(s.mapping, "slot: rove", "slot: rove, starts: [open]", 1)
			s.connect()
			s.take("old", "open")
			awaitConfirmed(s.db)
			mishap(s)
			await(t, "the break", func() bool { return s.connector.Metric("breaks_total") > 0 })
			awaitConfirmed(s.db)
			s.take("old", "paid")
			s.take("new", "open", "paid")
			awaitConfirmed(s.db)
			for _, v := range connecttest.Verdicts(t, s.cluster, 2) {
				if (v.Key == "new") != (v.Outcome.String() == "violated") {
					t.Errorf("%+v", v)
				}
			}
		})
	}
}

func TestRowsFromBeforeTheFirstStartAreABreak(t *testing.T) {
	s := startShop(t, orderRules, invoiceTypes)
	s.stop()
	s.take("old", "approved")
	s.db.Exec("SELECT pg_drop_replication_slot('rove')")
	s.mapping = strings.Replace(s.mapping, "slot: rove", "slot: second", 1)
	s.connect()
	s.take("old", "paid")
	s.want(map[string]int{"old approved-first unsure": 1})
}

func (s *shop) wantNoBreakAround(failover func()) {
	s.take("approved", "approved")
	s.take("unapproved", "open")
	awaitConfirmed(s.db)
	failover()
	s.take("approved", "paid")
	s.take("unapproved", "paid")
	s.want(map[string]int{"approved approved-first satisfied": 1, "unapproved approved-first violated": 1})
}

func TestAFailoverThatKeepsTheSlotAndAllRowsIsNoBreak(t *testing.T) {
	s := startShop(t, orderRules, invoiceTypes)
	s.wantNoBreakAround(s.db.NewTimeline)
}

func TestAFailoverSlotGoesOnAfterAKilledConnector(t *testing.T) {
	s := startShop(t, orderRules, invoiceTypes)
	replica := s.db.SlotReplica()
	s.wantNoBreakAround(func() {
		await(t, "the replica to have the slot", func() bool {
			s.db.Exec("CHECKPOINT")
			replica.Exec("SELECT pg_sync_replication_slots()")
			return replica.Count("pg_replication_slots WHERE synced AND NOT temporary") == 1
		})
		s.connector.Crash()
		s.take("approved", "approved")
		s.db.ReaderEnv(s.db.Or(replica))
		replica.TakeOver(s.db)
		s.db = replica
		s.connect()
	})
}

func TestAnIdlePublicationHoldsNoLogAndAConnectorStandsBy(t *testing.T) {
	s := startShop(t, orderRules, invoiceTypes)
	second := connecttest.Start(t, s.mapping, s.cluster.URLs()...)
	s.wantNoBreakAround(func() {
		s.db.Exec("CREATE TABLE others AS SELECT generate_series(1, 10000)")
		awaitConfirmed(s.db)
		s.connector.Crash()
	})
	if second.Metric("events_total") == 0 {
		t.Error("the second connector has sent nothing")
	}
}

func TestTwoDatabasesWithOneSlotNameEndAConnector(t *testing.T) {
	s := startShop(t, orderRules, invoiceTypes)
	s.stop()
	sources, err := connector.Parse([]byte(s.mapping))
	check(t, err)
	ended := make(chan error, 1)
	go func() {
		ended <- connector.Run(t.Context(), sources, connector.Config{
			Cluster: apiclient.Config{URLs: s.cluster.URLs()}, Rejects: filepath.Join(t.TempDir(), "rejects"), Log: slog.New(slog.DiscardHandler),
		})
	}()
	s.take("order", "open")
	awaitConfirmed(s.db)
	other := pgtest.StartLogical(t, invoiceSchema)
	connect(t, other, strings.Replace(s.mapping, s.db.ReaderEnv(s.db.URL), other.ReaderEnv(other.URL), 1), s.cluster)
	await(t, "the first connector to end", func() bool {
		s.take("order", "open")
		return len(ended) > 0
	})
	if err := <-ended; !strings.Contains(err.Error(), "its own name") {
		t.Error(err)
	}
}
