package postgres_test

import (
	"errors"
	"strings"
	"testing"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/short"
)

// The order's first invoice is opened and approved within the break.
func TestASecondStartOfAnUnseenKeyHidesNoBreak(t *testing.T) {
	short.Skip(t)
	s := startShop(t, orderRules, invoiceTypes)
	s.stop()
	s.take("unseen", "open", "approved")
	s.db.Exec("SELECT pg_drop_replication_slot('rove')")
	s.mapping = strings.Replace(s.mapping, "slot: rove", "slot: rove, starts: [open]", 1)
	s.connect()
	s.db.Exec("INSERT INTO invoices (order_id, status) VALUES ('unseen', 'open'), ('unseen', 'paid')")
	awaitConfirmed(s.db)
	var broken error
	if v := connecttest.Verdicts(t, s.cluster, 1)[0]; v.Outcome == verdict.Violated {
		broken = errors.New("the approved order is violated")
	}
	known.Bug(t, broken, "is violated")
}

func TestARowFilterThatFailsWritesIsRefused(t *testing.T) {
	short.Skip(t)
	s := startShop(t, orderRules, invoiceTypes)
	if s.stop(); s.db.Version() < 15 {
		t.Skip("this server has no row filters")
	}
	s.db.Exec("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1); CREATE PUBLICATION p FOR TABLE t WHERE (n > 0)")
	if _, err := s.db.DB.Exec("UPDATE t SET n = 2"); err == nil {
		t.Fatal("the filter has failed no update")
	}
	var broken error
	if s.refusalOf(strings.Replace(s.mapping, "publication: rove, slot: rove", "publication: p, slot: trial", 1)) == nil {
		broken = errors.New("updates fail, and the connector starts")
	}
	known.Bug(t, broken, "the connector starts")
}

// A preview's slot ends with its connection, so it can't be advanced past the row.
func TestAByteThatIsNoCharacterInARareEncodingStopsNoPreview(t *testing.T) {
	db := startIn(t, "ISO_8859_7")
	db.Exec("CREATE TABLE t (v text); CREATE PUBLICATION rove FOR ALL TABLES")
	_, _, err := preview(t, db, "rove", "new", 1, `INSERT INTO t VALUES (E'\xff')`)
	known.Bug(t, err, "has no equivalent")
}
