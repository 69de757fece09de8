package outbox_test

import (
	"fmt"
	"testing"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/outbox"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/streamtest"
)

const sealedPayment = `SELECT rove.emit('parcel', 'P', 'paid'); SELECT rove.seal('{"process": "till", "call": 1, "before": "commit", "token": ""}')`

func TestANullOfJSONIsNoToken(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t, `SELECT rove.emit('parcel', 'P', 'paid', after => 'null')`)
	if db.Count("rove.outbox WHERE of_sql AND strpos(event, rove.no_flow()) > 0") != 1 {
		t.Error("the event is sure, or would ignore a seal")
	}
}

func TestAPreparedTransactionIsNotTakenForOneWithNoEvents(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t, "")
	db.Exec(`BEGIN; SELECT rove.open('{"process": "till", "call": 1}'); SELECT rove.emit('parcel', 'P', 'paid'); PREPARE TRANSACTION 'payment'`)
	ended := event.Reference{Call: 1, Mark: 2}
	if err := db.DB.QueryRow(`SELECT rove.probed_name() || '/till~'`).Scan(&ended.Writer); err != nil {
		t.Fatal(err)
	}
	if reply, err := outbox.Ask(t.Context(), db.URL, ended); err != nil || reply.State != clientproto.SoFar {
		t.Errorf("while it is prepared, the reply is %+v, %v", reply, err)
	}
	db.Exec(`ROLLBACK PREPARED 'payment'`)
	if reply, err := outbox.Ask(t.Context(), db.URL, ended); err != nil || reply.State != clientproto.Final {
		t.Errorf("after its rollback, the reply is %+v, %v", reply, err)
	}
}

func TestManyExportsTakeLinearRoomAndEachHasAllEvents(t *testing.T) {
	t.Parallel()
	const items = 200
	db, cluster := pgtest.StartFollowed(t, ""), localtest.Start(t, rules)
	db.Exec(fmt.Sprintf(`CREATE TABLE messages AS SELECT n, rove.emit('parcel', 'P' || n, 'paid'),
		rove.seal(json_build_object('process', 'till', 'call', n, 'before', 'export')::text)::json ->> 'ticket' AS ticket FROM generate_series(1, %d) n`, items))
	db.Exec(`SELECT rove.note_seals(ARRAY(SELECT transaction FROM rove.seals))`)
	if count := db.Count("rove.notes"); count > 10*items {
		t.Errorf("%d items have %d rows of notes", items, count)
	}
	var last string
	if err := db.DB.QueryRow(`SELECT ticket FROM messages WHERE n = $1`, items).Scan(&last); err != nil {
		t.Fatal(err)
	}
	startRelay(t, db.URL, cluster.URLs()...)
	db.Await("rove.notes", 0)
	// SQL would order the key's events by itself, so they come from another database.
	reader := pgtest.StartFollowed(t, "")
	reader.Exec(`SELECT rove.emit('parcel', key, 'released', after => to_json($1::text)) FROM unnest('{P1, P200, unpaid}'::text[]) key`,
		causal.Refer(event.ID{Source: last, Seq: 3}).String())
	startRelay(t, reader.URL, cluster.URLs()...)
	for key, want := range map[string]verdict.Outcome{"P1": verdict.Satisfied, "P200": verdict.Satisfied, "unpaid": verdict.Violated} {
		localtest.Want(t, cluster.Nodes[0], key, "paid-first", want)
	}
}

// A read that waits for the test's lock stands for one whose relay has stopped taking its result.
func TestARelayHoldsNoLockWhileItReadsNotes(t *testing.T) {
	t.Parallel()
	db := pgtest.StartFollowed(t, `CREATE OR REPLACE VIEW rove.relay_notes AS SELECT * FROM rove.notes WHERE (SELECT pg_advisory_xact_lock_shared(1) IS NOT NULL)`)
	db.Exec(sealedPayment)
	gate, err := db.DB.Begin()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = gate.Rollback() }()
	if _, err := gate.Exec("SELECT pg_advisory_xact_lock(1)"); err != nil {
		t.Fatal(err)
	}
	go func() { _, _ = outbox.CountPortion(t.Context(), db.URL, 1<<20) }()
	db.Await("pg_locks WHERE locktype = 'advisory' AND NOT granted", 1)
	if db.Count("pg_locks WHERE locktype = 'advisory' AND granted AND objid <> 1") > 0 {
		t.Fatal("the other relay would wait for this one")
	}
	startRelay(t, db.URL, streamtest.Start(t, 1).URL)
	db.Await("rove.outbox", 0)
}

func TestAPortionOfNotesEndsWithAWholeTicket(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t, `INSERT INTO rove.notes SELECT '?db.1/till?' || n % 5, 'parcel', md5(n::text), 'db.' || n, 1, 3 FROM generate_series(1, 500) n`)
	for portion, want := range map[int]int{1: 100, 25_000: 200, 1 << 20: 500} {
		if count, err := outbox.CountPortion(t.Context(), db.URL, portion); err != nil || count != want {
			t.Errorf("a portion of %d bytes has %d rows: %v", portion, count, err)
		}
	}
}
