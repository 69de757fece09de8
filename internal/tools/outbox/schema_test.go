package outbox_test

import (
	"database/sql"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/outbox"
	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/streamtest"
)

// linkLast gives a past to the transaction's last event.
const linkLast = `SELECT rove.link(json_build_array(json_build_object('place', rove.uncommitted() -> -1 -> 'unlinked', 'after', '{"bank": 1}'::json))::text)`

// writeSealed writes an event in a transaction that a client library enters and seals.
const writeSealed = `SELECT rove.open('{"process": "till", "call": 2, "service": "till", "attached": true}'); SELECT rove.emit('parcel', 'sealed', 'paid');
	SELECT rove.seal(json_build_object('process', 'till', 'call', 2, 'probe', rove.latest_entry(), 'before', 'function', 'token', '')::text)`

// writeEntered writes an event in a transaction that a library of 5a0151f3 has joined.
const writeEntered = `SELECT rove.enter('{"process": "till", "call": 1, "token": ""}'); SELECT rove.emit('parcel', 'entered', 'paid')`

func TestLinkingFailsNoSerializableTransaction(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t, "")
	db.Exec("ANALYZE rove.outbox") // a scan of an empty table looks cheapest
	var open []*sql.Tx
	for _, key := range []string{"P1", "P2"} {
		tx, err := db.DB.BeginTx(t.Context(), &sql.TxOptions{Isolation: sql.LevelSerializable})
		if err == nil {
			_, err = tx.Exec("SELECT rove.emit('parcel', '" + key + "', 'paid');" +
				fmt.Sprintf(`SELECT rove.enter('{"process": "%s", "call": 1, "token": "bank"}'), rove.emit('parcel', '%[1]s', 'released')`, key))
		}
		if err != nil {
			t.Fatal(err)
		}
		open = append(open, tx)
	}
	for _, tx := range open {
		if err := tx.Commit(); err != nil {
			t.Error(err)
		}
	}
	if linked := db.Count("rove.outbox WHERE event::json -> 'after' ->> 'token bank' = '1'"); linked != 4 {
		t.Errorf("%d of 4 events are linked", linked)
	}
}

func TestSealingFailsNoSerializableTransaction(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t, "")
	var open []*sql.Tx
	for _, name := range []string{"first", "second"} {
		tx, err := db.DB.BeginTx(t.Context(), &sql.TxOptions{Isolation: sql.LevelSerializable})
		if err == nil {
			_, err = tx.Exec(strings.NewReplacer("till", name, "'sealed'", "'"+name+"'").Replace(writeSealed))
		}
		if err != nil {
			t.Fatal(err)
		}
		open = append(open, tx)
	}
	if err := errors.Join(open[0].Commit(), open[1].Commit()); err != nil || db.Count("rove.seals WHERE kind = 'commit'") != 2 {
		t.Error(err)
	}
}

// Each of a job's items has a savepoint, and so a seal.
func TestThousandsOfSavepointsTakeFewLocksAndRows(t *testing.T) {
	t.Parallel()
	const items = 3000
	db := pgtest.Start(t, "")
	db.Exec(fmt.Sprintf(`DO $$ BEGIN
		FOR n IN 1 .. %d LOOP
			PERFORM rove.open(json_build_object('process', 'job', 'call', n)::text), rove.emit('parcel', n::text, 'paid');
			PERFORM rove.seal(json_build_object('process', 'job', 'call', n, 'probe', rove.latest_entry(), 'before', 'release', 'token', '')::text);
		END LOOP;
		ASSERT (SELECT count(*) FROM pg_locks WHERE locktype = 'advisory') < 10;
	END $$`, items))
	db.Exec("SELECT rove.note_seals(ARRAY(SELECT DISTINCT transaction FROM rove.seals))")
	if rows := db.Count("rove.notes"); rows != 3*items {
		t.Errorf("the notes have %d rows", rows)
	}
	startRelay(t, db.URL, streamtest.Start(t, 1).URL)
	for _, table := range []string{"rove.outbox", "rove.seals", "rove.notes"} {
		db.Await(table, 0)
	}
}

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
		SELECT rove.emit('parcel', 'P1', 'released'), rove.latest('[{"entity": "parcel", "key": "P1"}]');` + linkLast)
	db.Await("rove.outbox", 2)
	db.Exec("SET LOCAL ROLE service;" + writeSealed)
	db.Exec("SET LOCAL ROLE service; SELECT rove.emit('parcel', 'P2', 'scanned')")
	startRelay(t, db.URL+"&user=relay", streamtest.Start(t, 1).URL)
	db.Await("rove.seals", 0)
	db.Await("rove.notes", 0)
	db.Await("rove.unsealed WHERE type = 'scanned'", 1)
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

// A row that is not UTF-8 would fail every one of the relay's queries.
func TestADatabaseWithNoEncodingTakesOnlyUTF8(t *testing.T) {
	t.Parallel()
	plain, _ := createDatabase(t, pgtest.Start(t, ""), "SQL_ASCII")
	if _, err := plain.Exec(`SELECT rove.emit('parcel', 'Zürich', 'paid')`); err != nil {
		t.Error(err)
	}
	if _, err := plain.Exec(`SELECT rove.emit('parcel', E'Z\xfcrich', 'paid')`); err == nil || !strings.Contains(err.Error(), "UTF8") {
		t.Errorf("got %v", err)
	}
}

// createDatabase adds one with the outbox to a server. It returns a connection that speaks UTF-8, and a URL that names no encoding.
func createDatabase(t *testing.T, server *pgtest.Server, encoding string) (db *sql.DB, url string) {
	t.Helper()
	server.Exec("CREATE DATABASE other TEMPLATE template0 ENCODING '" + encoding + "'")
	url = strings.Replace(server.URL, "/postgres?", "/other?", 1)
	db, err := sql.Open("pgx", url+"&client_encoding=UTF8")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	if _, err := db.Exec(outbox.Schema); err != nil {
		t.Fatal(err)
	}
	return db, url
}

func TestAnEventFromSQLGivesATokenAndTakesOne(t *testing.T) {
	t.Parallel()
	db, node := pgtest.Start(t, "SELECT rove.emit('parcel', 'long', 'scanned') FROM generate_series(1, 200)"), streamtest.Start(t, 1)
	for _, key := range []string{"P1", "Zürich\n", "long", strings.Repeat("é", 10_000)} {
		token, err := causal.Parse(ask(t, db.DB, emitPaid, key))
		if err != nil || len(token.Clocks) != 1 {
			t.Fatalf("got %v, %v", token, err)
		}
		if id := token.Clock("parcel", key).Latest[0]; fmt.Sprint(id.Source, "#", id.Seq) != ask(t, db.DB, latestOfKey, key) {
			t.Errorf("the token of %.9q follows %v", key, id)
		}
	}
	bank := causal.Token{}.With("parcel", "P2", event.ID{Source: "bank", Seq: 3}, 0).With("parcel", "P3", event.ID{Source: "depot", Seq: 1}, 0)
	db.Exec(`TRUNCATE rove.outbox`)
	db.Exec(`SELECT rove.emit('parcel', 'P2', 'paid', after => to_json($1::text)), rove.emit('parcel', 'P3', 'paid', after => to_json($1 || ',cut'))`, bank.String())
	startRelay(t, db.URL, node.URL)
	db.Await("rove.outbox", 0)
	if e := node.Events(); fmt.Sprint(e[0].After, e[1].After) != "[{bank 3}] [{depot 1} {lost-context 1}]" {
		t.Errorf("they follow %v and %v", e[0].After, e[1].After)
	}
}

func TestOnlyARunThatEndedCleanlyHereKeepsItsName(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t, "")
	want := func(when string, server *pgtest.Server, names int) {
		t.Helper()
		if got := server.Count("unnest(rove.names()) name WHERE name <> rove.name_of(NULL)"); got != names {
			t.Errorf("%s, the database has %d names, and not %d", when, got, names)
		}
	}
	want("at first", db, 1)
	db.Exec("INSERT INTO rove.runs SELECT started - interval '1 day', writer FROM rove.runs")
	want("after a restore", db, 1)
	db.Stop()
	db.Restart()
	want("after a clean restart", db, 2)
	want("in a copy", db.Clone(), 1)
	db.Restart()
	want("after a crash", db, 1)
}
