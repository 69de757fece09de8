package outbox_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/streamtest"
)

func TestTheDocumentedPrivilegesSuffice(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../../docs/start/transactions.md")
	if err != nil {
		t.Fatal(err)
	}
	grants := strings.Join(regexp.MustCompile(`(?m)^GRANT .*`).FindAllString(string(page), -1), "")
	db := pgtest.Start(t, "CREATE ROLE service; CREATE ROLE relay LOGIN;"+grants)
	db.Exec(`SET LOCAL ROLE service;
		SELECT rove.pending(rove.emit_all('[{"entity": "parcel", "key": "P1", "type": "paid"}]'));
		SELECT rove.emit('parcel', 'P1', 'released'), rove.latest('[{"entity": "parcel", "key": "P1"}]')`)
	db.Await("rove.outbox", 2)
	startRelay(t, db.URL+"&user=relay", streamtest.Start(t, 1).URL)
	db.Await("rove.outbox", 0)
}

func TestACrashTakesBackNoVisibleEvent(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t, "")
	db.Exec("ALTER SYSTEM SET synchronous_commit = off")
	db.Exec("ALTER SYSTEM SET wal_writer_delay = '10s'")
	db.Restart()
	for range 20 {
		db.Exec("SELECT rove.emit('parcel', 'P1', 'scanned')")
	}
	db.Restart()
	if count := db.Count("rove.outbox"); count != 20 {
		t.Errorf("%d of 20 events are left", count)
	}
}

func TestTheOutcomeOfATransactionThatACrashLost(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t, "SELECT rove.emit('parcel', 'P1', 'paid')")
	// Its id is yet to be given out again, or now belongs to a transaction that committed.
	for _, id := range []string{"'99999999'", "xmin::text"} {
		lost := `json_build_object('transaction', ` + id + `, 'events', json_build_array(
			json_build_object('entity', entity, 'key', key, 'source', source, 'seq', seq + 1)))::text`
		if db.Count("rove.keys WHERE rove.outcome("+lost+") = '[]'") != 1 {
			t.Errorf("with the id %s, the event is not known to be gone", id)
		}
	}
}
