package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"rove.example/rove/internal/verify/short"
)

const partitionedSchema = `CREATE SCHEMA other;
	CREATE TABLE invoices (id serial, order_id text, status text, cents bigint, PRIMARY KEY (id, cents)) PARTITION BY RANGE (cents);
	CREATE TABLE small PARTITION OF invoices FOR VALUES FROM (0) TO (1000); CREATE TABLE notes (n int);
	CREATE PUBLICATION rove FOR %s WITH (publish_via_partition_root);`

// breaksFrom counts the breaks that some SQL gives. A step that begins with "down" runs while no connector does.
func (s *shop) breaksFrom(step string) float64 {
	before := s.connector.Metric("breaks_total")
	script, down := strings.CutPrefix(step, "down ")
	if down {
		s.stop()
		before = 0
	}
	if s.db.Exec(script); down {
		s.connect()
	}
	s.db.Exec("SELECT pg_logical_emit_message(true, 'test', '')") // the cursor that passes this was stored after a look at the tables
	awaitConfirmed(s.db)
	return s.connector.Metric("breaks_total") - before
}

func TestATableThatMayHaveUnreadRowsIsABreakAndUpkeepIsNone(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	partition := func(n int) string { return fmt.Sprintf("FOR VALUES FROM (%d000) TO (%d000);", n, n+1) }
	create := func(n int) string { return fmt.Sprintf("CREATE TABLE p%d PARTITION OF invoices %s", n, partition(n)) }
	prepare := func(n int) string { return fmt.Sprintf("CREATE TABLE other.p%d (LIKE invoices INCLUDING ALL);", n) }
	attach := func(n int) string {
		return fmt.Sprintf("ALTER TABLE invoices ATTACH PARTITION other.p%d %s", n, partition(n))
	}
	fill := func(table string, n int) string {
		return fmt.Sprintf("INSERT INTO %s VALUES (1, 'k', 'open', %d000);", table, n)
	}
	for tables, steps := range map[string][]struct {
		script string
		breaks bool
	}{
		"TABLE invoices": {
			{fill("invoices", 0) + create(1) + fill("invoices", 1), false},
			{prepare(2) + attach(2), false},
			{fill("invoices", 2) + "ALTER TABLE invoices ADD note text; GRANT SELECT ON invoices TO reader; CLUSTER small USING small_pkey", false},
			{"down " + create(3) + fill("invoices", 3) + "DROP TABLE p1", false},
			{"ALTER TABLE invoices DETACH PARTITION other.p2", false},
			{attach(2), true},
			{prepare(4) + fill("other.p4", 4) + attach(4), true},
			{"down ALTER TABLE invoices DETACH PARTITION other.p4;" + attach(4), true},
			{"down ALTER TABLE invoices RENAME TO bills; ALTER TABLE bills RENAME TO invoices", true},
		},
		"ALL TABLES": {
			{"INSERT INTO notes VALUES (1); CREATE TABLE scratch AS SELECT 1; CREATE UNLOGGED TABLE cache AS SELECT 1", false},
			{"DROP TABLE scratch; TRUNCATE cache", false},
			{"ALTER TABLE notes SET UNLOGGED", true},
			{"ALTER TABLE notes SET LOGGED", true},
			{"ALTER TABLE notes RENAME TO remarks", true},
			{"ALTER TABLE remarks SET SCHEMA other", true},
		},
	} {
		t.Run(tables, func(t *testing.T) {
			s := startShopWith(t, fmt.Sprintf(partitionedSchema, tables), orderRules, invoiceTypes)
			s.connector.Stop()
			s.mapping = strings.Replace(s.mapping, `op != "delete"`, `table == "invoices"`, 1)
			s.connect()
			for _, step := range steps {
				if n := s.breaksFrom(step.script); (n > 0) != step.breaks {
					t.Errorf("%v breaks follow %s", n, step.script)
				}
			}
		})
	}
}

func TestAConnectorStartsWhileAMigrationHoldsItsLock(t *testing.T) {
	s := startShopWith(t, fmt.Sprintf(partitionedSchema, "TABLE invoices"), orderRules, invoiceTypes)
	s.take("order", "open")
	s.db.Exec("ANALYZE small")
	s.stop()
	s.take("order", "paid")
	migration, err := s.db.DB.Begin()
	check(t, err)
	_, err = migration.Exec("LOCK invoices")
	check(t, err)
	s.connect()
	s.want(map[string]int{"order approved-first violated": 1})
	check(t, migration.Rollback())
}

// The server describes no table again here, so nothing in the stream tells of the change.
func TestARowIsReadOnlyAfterALookAtWhatItsTransactionChanged(t *testing.T) {
	s := startShopWith(t, invoiceSchema+`CREATE TABLE approvals (LIKE invoices) PARTITION BY LIST (cents); ALTER PUBLICATION rove ADD TABLE approvals;
		CREATE TABLE imported (LIKE invoices); INSERT INTO imported VALUES (1, 'healthy', 'approved', 1)`, orderRules, invoiceTypes)
	s.take("healthy", "open")
	awaitConfirmed(s.db)
	s.db.Exec("ALTER TABLE approvals ATTACH PARTITION imported DEFAULT; UPDATE invoices SET status = 'paid'")
	s.want(map[string]int{"healthy approved-first unsure": 1})
}

func TestATableThatWasUnloggedBetweenTwoLooksIsABreak(t *testing.T) {
	s := startShopWith(t, fmt.Sprintf(partitionedSchema, "ALL TABLES"), orderRules, invoiceTypes)
	s.take("order", "open")
	unlogged := func(table, row string) string {
		return fmt.Sprintf("ALTER TABLE %[1]s SET UNLOGGED; INSERT INTO %[1]s VALUES (%s); ALTER TABLE %[1]s SET LOGGED", table, row)
	}
	for _, step := range []struct {
		script string
		breaks bool
	}{
		{"VACUUM FULL small", false},
		{"down VACUUM FULL small", false},
		{unlogged("notes", "1"), true},
		{"down " + unlogged("notes", "2"), true},
		{unlogged("small", "101, 'k', 'open', 1"), true},
		{"VACUUM FULL small", false},
		{"down " + unlogged("small", "102, 'k', 'open', 1"), true},
	} {
		if n := s.breaksFrom(step.script); (n > 0) != step.breaks {
			t.Errorf("%v breaks follow %s", n, step.script)
		}
	}
}
