package postgres_test

import (
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/short"
)

// remap starts the connector again with a part of its file replaced.
func (s *shop) remap(old, replacement string) {
	s.stop()
	s.mapping = strings.Replace(s.mapping, old, replacement, 1)
	s.connect()
}

func TestACommitThatWaitsForItsStandbyIsNotRead(t *testing.T) {
	s := startShop(t, orderRules, invoiceTypes)
	s.db.Set("synchronous_standby_names", "absent")
	// Sessions wait only once the checkpointer has the setting, which it reads before it begins a checkpoint.
	s.db.Exec("CHECKPOINT")
	s.db.Exec("CHECKPOINT")
	committed := make(chan struct{})
	go func() {
		defer close(committed)
		s.take("order", "paid")
	}()
	s.db.Await("pg_stat_activity WHERE wait_event = 'SyncRep'", 1)
	s.db.Await("pg_stat_replication WHERE sent_lsn >= pg_current_wal_flush_lsn()", 1)
	time.Sleep(2 * time.Second)
	if n := s.connector.Metric("records_total"); n > 0 {
		t.Errorf("%v rows were read that no session can see", n)
	}
	s.db.Set("synchronous_standby_names", "")
	<-committed
	s.want(map[string]int{"order approved-first violated": 1})
}

func TestAConnectorLeavesBeforeItIsTakenForAStandby(t *testing.T) {
	s := startShop(t, orderRules, invoiceTypes)
	for _, names := range []string{"*", `other, "Rove Connect"`} {
		s.db.Set("synchronous_standby_names", names)
		s.db.Await("pg_replication_slots WHERE active", 0)
		s.db.Set("synchronous_standby_names", "")
		s.db.Await("pg_replication_slots WHERE active", 1)
	}
	s.take("order", "paid")
	s.want(map[string]int{"order approved-first violated": 1})
}

func TestAnOriginsCommitTimePassesNoLateAnswer(t *testing.T) {
	short.Skip(t)
	s := startShop(t, "{entity: order, rules: [{name: followed, when: approved, expect: paid, within: 1s}]}", invoiceTypes)
	s.stop()
	session, err := s.db.DB.Conn(t.Context())
	check(t, err)
	defer session.Close()
	for _, statement := range []string{
		"SELECT pg_replication_origin_create('copy')", "SELECT pg_replication_origin_session_setup('copy')", "SELECT pg_replication_origin_xact_setup('0/1', now())",
		"INSERT INTO invoices (order_id, status) VALUES ('late', 'approved')", "SELECT pg_sleep(2)", "UPDATE invoices SET status = 'paid'",
	} {
		_, err = session.ExecContext(t.Context(), statement)
		check(t, err)
	}
	s.connect()
	s.want(map[string]int{"late followed overdue": 1})
}

func TestAnUpdateOfAnOldRowStartsNoKey(t *testing.T) {
	s := startShop(t, orderRules, invoiceTypes)
	s.stop()
	s.take("old", "open")
	s.take("full", "open")
	s.db.Exec("INSERT INTO invoices (status) VALUES ('open'); SELECT pg_drop_replication_slot('rove')")
	s.mapping = strings.Replace(s.mapping, "slot: rove", "slot: rove, starts: [open]", 1)
	s.connect()
	s.take("old", "open", "paid")
	s.db.Exec("ALTER TABLE invoices REPLICA IDENTITY FULL; UPDATE invoices SET order_id = 'claimed' WHERE order_id IS NULL")
	s.take("full", "open", "paid")
	s.take("claimed", "paid")
	s.take("new", "open", "open", "paid")
	s.want(map[string]int{"old approved-first unsure": 1, "full approved-first unsure": 1, "claimed approved-first violated": 1, "new approved-first violated": 1})
}

func TestOnlyARuleThatHangsOnAValueWhichTheLogLacksIsInconclusive(t *testing.T) {
	s := startShopWith(t, invoiceSchema+`ALTER TABLE invoices ADD hold jsonb, ALTER hold SET STORAGE EXTERNAL, ADD gross bigint GENERATED ALWAYS AS (2 * cents) STORED`, `
entity: order
rules:
  - {name: no-hold, when: paid as p, assert: '!has(p.hold) || p.hold == null'}
  - {name: no-reason, when: paid as p, assert: '!has(p.hold.reason)'}
  - {name: no-gross, when: paid as p, assert: '!has(p.gross) || p.gross == 0'}
  - {name: cheap, when: paid as p, assert: p.cents < 10}`, invoiceTypes)
	want, attrs := map[string]int{}, "{cents: new.cents}"
	for kind, next := range map[string]string{"whole": "new", "members": "{cents: new.cents, hold: new.hold, gross: new.gross}", "chosen": `'new == null ? old : new'`} {
		s.remap("attrs: "+attrs, "attrs: "+next)
		attrs = next
		s.db.Exec("INSERT INTO invoices (order_id, status, cents, hold) VALUES ($1, 'open', 1, jsonb_build_object('reason', repeat('x', 3000)))", kind)
		s.take(kind, "paid")
		for _, outcome := range []string{"no-hold rule_error", "no-reason rule_error", "no-gross rule_error", "cheap satisfied"} {
			want[kind+" "+outcome]++
		}
	}
	s.want(want)
}

func TestATypeThatIsDroppedBeforeItsRowsAreReadKeepsItsForm(t *testing.T) {
	s := startShopWith(t, "CREATE DOMAIN cents AS bigint;"+strings.Replace(invoiceSchema, "cents bigint", "cents cents", 1),
		"{entity: order, rules: [{name: amount, when: paid as p, assert: p.cents == 995}]}", invoiceTypes)
	s.stop()
	s.take("order", "paid")
	s.db.Exec("ALTER TABLE invoices ALTER cents TYPE bigint; DROP DOMAIN cents")
	s.connect()
	s.want(map[string]int{"order amount satisfied": 1})
}

func TestASetUpThatFailsWritesIsRefusedWithItsRemedy(t *testing.T) {
	short.Skip(t)
	s := startShop(t, orderRules, invoiceTypes)
	s.stop()
	const table, full, publish = "CREATE TABLE t (id int PRIMARY KEY, n int", "ALTER TABLE t REPLICA IDENTITY FULL;", "CREATE PUBLICATION p FOR TABLE t"
	const stored = ", g int GENERATED ALWAYS AS (n) STORED);"
	for _, c := range []struct {
		version        int
		script, remedy string
	}{
		{14, table + ");" + full + publish, ""},
		{14, table + stored + publish, ""},
		{14, table + stored + full + publish, "publish_generated_columns = stored"},
		{14, "CREATE TABLE t (id int PRIMARY KEY DEFERRABLE, n int); INSERT INTO t VALUES (0, 0); DELETE FROM t;" + publish, "not deferrable"},
		{15, table + ");" + publish + " (id)", ""},
		{15, table + ");" + publish + " (n)", "no list of columns"},
		{15, table + ");" + full + publish + " (id, n)", "no list of columns"},
		{18, table + stored + full + publish + " WITH (publish_generated_columns = stored)", ""},
		{18, table + ", g int GENERATED ALWAYS AS (n));" + full + publish + " WITH (publish_generated_columns = stored)", "virtual"},
	} {
		if s.db.Version() < c.version {
			continue
		}
		s.db.Exec("DROP PUBLICATION IF EXISTS p; DROP TABLE IF EXISTS t;" + c.script)
		if strings.Contains(c.script, "DELETE") {
			s.db.Await("pg_stat_user_tables WHERE relname = 't' AND n_tup_del > 0", 1)
		}
		_, failure := s.db.DB.Exec("INSERT INTO t VALUES (1, 1); UPDATE t SET n = 2")
		refusal := s.refusalOf(strings.Replace(s.mapping, "publication: rove, slot: rove", "publication: p, slot: trial", 1))
		if (failure == nil) != (refusal == nil) || refusal != nil && !strings.Contains(refusal.Error(), c.remedy) {
			t.Errorf("after %s, an update gives %v, and the connector %v", c.script, failure, refusal)
		}
	}
}

func TestARowWithNoColumnsStopsNoSource(t *testing.T) {
	s := startShopWith(t, invoiceSchema+"CREATE TABLE bare (); ALTER PUBLICATION rove ADD TABLE bare", orderRules, invoiceTypes)
	s.remap(`op != "delete"`, `table == "invoices"`)
	s.db.Exec("INSERT INTO bare DEFAULT VALUES")
	s.take("order", "paid")
	s.want(map[string]int{"order approved-first violated": 1})
}

func TestTheServersTimeoutsEndNoSession(t *testing.T) {
	s := startShop(t, orderRules, invoiceTypes)
	s.stop()
	s.db.Exec("ALTER ROLE reader SET lock_timeout = 1; SELECT pg_drop_replication_slot('rove')")
	if s.db.Version() >= 17 {
		s.db.Exec("ALTER ROLE reader SET transaction_timeout = '2s'")
	}
	writer, err := s.db.DB.Begin()
	check(t, err)
	_, err = writer.Exec("SELECT pg_current_xact_id()")
	check(t, err)
	s.connector = connecttest.Start(t, s.mapping, s.cluster.URLs()...)
	s.db.Await("pg_stat_activity WHERE usename = 'reader' AND wait_event = 'transactionid' AND query_start < now() - interval '3 s'", 1)
	check(t, writer.Commit())
	s.db.Await("pg_stat_replication WHERE reply_time IS NOT NULL", 1)
}

func TestASecondStartOfAKnownKeyHidesNoBreak(t *testing.T) {
	s := startShop(t, orderRules, invoiceTypes)
	s.take("known", "open")
	s.stop()
	s.take("known", "approved")
	s.db.Exec("SELECT pg_drop_replication_slot('rove')")
	s.mapping = strings.Replace(s.mapping, "slot: rove", "slot: rove, starts: [open]", 1)
	s.connect()
	s.db.Exec("INSERT INTO invoices (order_id, status) VALUES ('known', 'open'), ('known', 'paid')")
	s.want(map[string]int{"known approved-first unsure": 1})
}
