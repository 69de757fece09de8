package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/short"
)

func TestTablesThatTheLogLosesAreABreakWhetherOrNotAConnectorRuns(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	type step struct {
		script string
		breaks bool
	}
	const schema = `CREATE SCHEMA shop; CREATE TABLE shop.a AS SELECT 1 n; CREATE TABLE shop.b AS SELECT 1 n; CREATE TABLE shop.c AS SELECT 1 n; CREATE UNLOGGED TABLE cache (n int);
		CREATE TABLE shop.d AS SELECT 1 n; CREATE UNLOGGED TABLE spare (n int); CREATE TABLE old_child () INHERITS (shop.a);`
	for tables, steps := range map[string][]step{
		"ALL TABLES": {
			{"down DROP TABLE cache", false},
			{"down DROP TABLE shop.b; CREATE UNLOGGED TABLE scratch AS SELECT 1", false},
			{"down ALTER TABLE invoices DETACH PARTITION small; CREATE TABLE child () INHERITS (shop.a)", false},
			{"down DROP TABLE shop.d, spare", false},
			{"down ALTER TABLE shop.c SET UNLOGGED", true},
			{"GRANT USAGE ON SCHEMA shop TO reader", false},
			{"ALTER SCHEMA shop RENAME TO store", true},
			{"down ALTER SCHEMA store RENAME TO shop", true},
		},
		"TABLE invoices, ONLY shop.a": {
			{"INSERT INTO old_child VALUES (1)", false},
			{"ALTER TABLE small SET UNLOGGED", true},
			{"DROP TABLE small", false},
			{"down CREATE UNLOGGED TABLE fast PARTITION OF invoices DEFAULT", true},
			{"DROP TABLE fast", false},
			{"CREATE TABLE child () INHERITS (shop.a)", true},
		},
	} {
		t.Run(tables, func(t *testing.T) {
			s := startShopWith(t, schema+fmt.Sprintf(partitionedSchema, tables), orderRules, invoiceTypes)
			s.remap(`op != "delete"`, `table == "invoices"`)
			for _, step := range steps {
				if n := s.breaksFrom(step.script); (n > 0) != step.breaks {
					t.Errorf("%v breaks follow %s", n, step.script)
				}
			}
		})
	}
}

func TestNoStartCountsWhileAChildTableIsUnread(t *testing.T) {
	s := startShop(t, orderRules, invoiceTypes)
	s.remap("slot: rove", "slot: rove, starts: [open]")
	s.breaksFrom("CREATE TABLE chunk (PRIMARY KEY (id)) INHERITS (invoices)")
	s.take("healthy", "open")
	s.db.Exec("INSERT INTO chunk (order_id, status) VALUES ('healthy', 'approved')")
	s.db.Exec("UPDATE ONLY invoices SET status = 'paid'")
	awaitConfirmed(s.db)
	s.breaksFrom("ALTER PUBLICATION rove ADD TABLE chunk")
	s.take("later", "open", "paid")
	s.want(map[string]int{"healthy approved-first unsure": 1, "later approved-first violated": 1})
}

func TestAPartitionThatIsAttachedWhileEmptyAndFilledAtOnceIsNoBreak(t *testing.T) {
	s := startShopWith(t, fmt.Sprintf(partitionedSchema, "TABLE invoices"), orderRules, invoiceTypes)
	var err error
	if s.breaksFrom(strings.Join([]string{
		"CREATE TABLE large (LIKE invoices INCLUDING ALL)", "ALTER TABLE invoices ATTACH PARTITION large DEFAULT", "INSERT INTO invoices VALUES (1, 'k', 'open', 1000)",
	}, ";")) > 0 {
		err = fmt.Errorf("there were %v breaks", s.connector.Metric("breaks_total"))
	}
	known.Bug(t, err, "breaks")
}
