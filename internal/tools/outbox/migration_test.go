package outbox_test

import (
	"database/sql"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"rove.example/rove/internal/tools/outbox"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/streamtest"
)

// firstSchema is that of the first release with an outbox.
func firstSchema(t *testing.T) string {
	t.Helper()
	schema, err := os.ReadFile("testdata/schema-160ee38.sql")
	if err != nil {
		t.Fatal(err)
	}
	return string(schema)
}

func TestAnEarlierSchemaIsMigratedWithItsRows(t *testing.T) {
	t.Parallel()
	db, node := pgtest.StartBare(t), streamtest.Start(t, 1)
	keys := []string{"P1", strings.Repeat("é", 400), strings.Repeat("x", 5000)}
	for i, schema := range []string{firstSchema(t), outbox.Schema, outbox.Schema} {
		db.Exec(schema)
		db.Exec(`SELECT rove.emit('parcel', key, $2) FROM unnest($1::text[]) key`, keys, fmt.Sprint("step ", i))
	}
	startRelay(t, db.URL, node.URL)
	db.Await("rove.outbox", 0)
	for _, key := range keys {
		if past := fmt.Sprint(node.Past(key, "step 2")); past != "[step 0 step 1]" {
			t.Errorf("for a key of %d bytes, the past is %s", len(key), past)
		}
	}
}

func TestEarlierRowsThatAreNotUTF8MarkTheirMonitors(t *testing.T) {
	t.Parallel()
	node := streamtest.Start(t, 1)
	plain, url := createDatabase(t, pgtest.StartBare(t), "SQL_ASCII")
	for _, sql := range []string{"DROP SCHEMA rove CASCADE", firstSchema(t),
		`SELECT rove.emit('parcel', 'Zürich', E'pay\xe9'), rove.emit('parcel', repeat(E'\xfc', 300), 'paid'), rove.emit('parcel', 'Málaga', 'paid')`,
		outbox.Schema,
	} {
		if _, err := plain.Exec(sql); err != nil {
			t.Fatal(err)
		}
	}
	startRelay(t, url, node.URL)
	await(t, "three events", func() bool { return len(node.Events()) >= 3 })
	if e := node.Events(); e[0].Key != "Zürich" || !e[0].Dropped || !e[1].Dropped || e[2].Key != "Málaga" || e[2].Dropped {
		t.Errorf("got %+v", e)
	}
}

func TestTheEarlierPrivilegesSufficeAfterTheMigration(t *testing.T) {
	t.Parallel()
	db := pgtest.StartBare(t)
	db.Exec(firstSchema(t) + `CREATE ROLE "a service"; GRANT USAGE ON SCHEMA rove TO "a service";
		GRANT SELECT, INSERT, UPDATE ON rove.keys TO "a service"; GRANT INSERT ON rove.outbox TO "a service"`)
	db.Exec(outbox.Schema)
	db.Exec(`SET LOCAL ROLE "a service"; SELECT rove.emit('parcel', 'P1', 'paid');` + linkLast)
	db.Exec(`SET LOCAL ROLE "a service";` + writeLate + "; SELECT count(*) FROM rove.late")
	db.Await("rove.outbox WHERE event::json -> 'after' ->> 'bank' = '1'", 1)
}

// withCallsUnderWay migrates a database, and keeps the earlier functions, as the calls do that had begun by then.
func withCallsUnderWay(t *testing.T, key string) *pgtest.Server {
	t.Helper()
	db := pgtest.StartBare(t)
	db.Exec(firstSchema(t))
	db.Exec(`SELECT rove.emit('parcel', $1, 'created')`, key)
	db.Exec(`CREATE SCHEMA earlier; ALTER FUNCTION rove.emit SET SCHEMA earlier; ALTER FUNCTION rove.latest SET SCHEMA earlier`)
	db.Exec(outbox.Schema)
	return db
}

func TestAnEmitThatBeganBeforeTheMigrationKeepsALongKeysOrder(t *testing.T) {
	t.Parallel()
	key := strings.Repeat("x", 1200)
	db, node := withCallsUnderWay(t, key), streamtest.Start(t, 1)
	db.Exec(`SELECT earlier.emit('parcel', $1, 'paid')`, key)
	db.Exec(`SELECT rove.emit('parcel', $1, 'released')`, key)
	startRelay(t, db.URL, node.URL)
	db.Await("rove.outbox", 0)
	if past := fmt.Sprint(node.Past(key, "released")); past != "[created paid]" {
		t.Errorf("the past is %s", past)
	}
	// A restore of the data alone inserts such rows too, under their digests.
	db.Exec(`WITH gone AS (DELETE FROM rove.keys RETURNING entity, key, writer) SELECT * INTO dump FROM gone`)
	db.Exec(`INSERT INTO rove.keys (entity, key, writer) SELECT entity, key, CASE WHEN key = $1 THEN writer END FROM dump`, key)
	if db.Count("rove.keys") != 2 || db.Count("rove.keys WHERE key IN (rove.indexed('"+key+"'), '"+key+"')") != 2 {
		t.Error("the key has another row than its own and the one that was left for earlier reads")
	}
}

// earlierReads reports whether the first release's rove.latest gives that number for a key.
func earlierReads(db *pgtest.Server, key string, seq int) bool {
	return db.Count(fmt.Sprintf(`json_array_elements(earlier.latest('[{"entity": "parcel", "key": %q}]')::json) e WHERE e ->> 'seq' = '%d'`, key, seq)) == 1
}

func TestAReadThatBeganBeforeTheMigrationFindsALongKey(t *testing.T) {
	t.Parallel()
	key := strings.Repeat("x", 1200)
	if !earlierReads(withCallsUnderWay(t, key), key, 1) {
		t.Error("the key seems to have no events")
	}
}

func TestALongKeysEventFromDuringTheMigrationCanBeFollowed(t *testing.T) {
	t.Parallel()
	old, fresh := strings.Repeat("x", 1200), strings.Repeat("y", 1200)
	db, node := withCallsUnderWay(t, old), streamtest.Start(t, 1)
	for key, seq := range map[string]int{old: 2, fresh: 1} {
		db.Exec(fmt.Sprintf(`DROP TABLE IF EXISTS told; SELECT earlier.emit('parcel', '%s', 'paid');
			SELECT e ->> 'key' AS key INTO told FROM json_array_elements(rove.uncommitted()) e`, key))
		if db.Count("told WHERE key = '"+key+"'") != 1 || !earlierReads(db, key, seq) {
			t.Errorf("the writer of event %d hears of it under a digest, or an earlier read misses it", seq)
		}
	}
	// A call that had begun may get its turn after one of the new function.
	db.Exec(`SELECT rove.emit('parcel', $1, 'cleared')`, fresh)
	db.Exec(`SELECT earlier.emit('parcel', $1, 'loaded')`, fresh)
	db.Exec(`SELECT rove.emit('parcel', $1, 'released')`, fresh)
	startRelay(t, db.URL, node.URL)
	db.Await("rove.outbox", 0)
	if past := fmt.Sprint(node.Past(fresh, "released")); past != "[cleared loaded paid]" {
		t.Errorf("the past is %s", past)
	}
}

// statements cuts the schema into what psql commits one by one.
func statements() []string {
	return strings.Split(regexp.MustCompile(`(?m)^(CREATE|DO) `).ReplaceAllString(outbox.Schema, "\x00$0"), "\x00")[1:]
}

// ask returns the one text that a query gives.
func ask(t *testing.T, db interface{ QueryRow(string, ...any) *sql.Row }, query string, args ...any) (text string) {
	t.Helper()
	if err := db.QueryRow(query, args...).Scan(&text); err != nil {
		t.Fatal(err)
	}
	return text
}

const (
	emitPaid = `SELECT rove.emit('parcel', $1, 'paid')::text`
	// The two below name an event in the same way.
	lastWritten = `SELECT concat(e ->> 'source', '#', e ->> 'seq') FROM (SELECT rove.uncommitted() -> -1 AS e) last`
	latestOfKey = `SELECT concat(e ->> 'source', '#', e ->> 'seq')
		FROM (SELECT rove.latest(json_build_array(json_build_object('entity', 'parcel', 'key', $1::text))::text)::json -> 0 AS e) latest`
)

func TestAProgramWorksAfterEachStatementOfTheMigration(t *testing.T) {
	t.Parallel()
	db := pgtest.StartBare(t)
	db.Exec(firstSchema(t) + `CREATE ROLE service; GRANT USAGE ON SCHEMA rove TO service;
		GRANT SELECT, INSERT, UPDATE ON rove.keys TO service; GRANT INSERT ON rove.outbox TO service`)
	latest, pending := map[string]string{}, map[string]string{}
	for i, statement := range statements() {
		db.Exec(statement)
		for _, key := range []string{"P1", strings.Repeat("x", 1200), strings.Repeat("y", 1200+i)} {
			check := func(what, got, want string) {
				if got != want {
					t.Errorf("after %.50q, for a key of %d bytes, %s is %s, not %s", statement, len(key), what, got, want)
				}
			}
			tx, err := db.DB.Begin()
			if err != nil {
				t.Fatal(err)
			}
			ask(t, tx, `SELECT set_config('role', 'service', true)`)
			ask(t, tx, emitPaid, key)
			if want, ok := latest[key]; ok {
				check("the latest event that its writer reads", ask(t, tx, latestOfKey, key), want)
			}
			earlier := pending[key]
			latest[key], pending[key] = ask(t, tx, lastWritten), ask(t, tx, `SELECT rove.pending('""')`)
			if err := tx.Commit(); err != nil {
				t.Fatal(err)
			}
			check("the latest event", ask(t, db.DB, latestOfKey, key), latest[key])
			for _, commit := range []string{earlier, pending[key]} {
				if commit != "" {
					check("the count of a commit's events", ask(t, db.DB, `SELECT json_array_length(rove.outcome($1)::json)::text`, commit), "1")
				}
			}
		}
	}
}

// followAcross migrates by the given steps and writes an event of a long key, while a transaction is open that has no lock.
// That reads the key once the event is written or the migration waits. The error says that it has missed the event.
func followAcross(t *testing.T, steps ...string) error {
	t.Helper()
	db, key := pgtest.StartBare(t), strings.Repeat("x", 1200)
	db.Exec(firstSchema(t))
	db.Exec(emitPaid, key)
	conn, err := db.DB.Conn(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	read := func(meanwhile func()) string {
		tx, err := conn.BeginTx(t.Context(), nil)
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = tx.Rollback() }()
		meanwhile()
		return ask(t, tx, latestOfKey, key)
	}
	before := read(func() {})
	read(func() {}) // the connection has now cached all that the call needs

	var written atomic.Bool
	var migration sync.WaitGroup
	defer migration.Wait()
	var due bool
	got := read(func() {
		migration.Go(func() {
			defer written.Store(true)
			for _, step := range append(steps, "SELECT rove.emit('parcel', '"+key+"', 'paid')") {
				if _, err := db.DB.Exec(step); err != nil {
					t.Error(err)
				}
			}
		})
		await(t, "the event, or a wait", func() bool {
			due = written.Load()
			return due || db.Count("pg_stat_activity WHERE wait_event = 'PgSleep'") > 0
		})
	})
	if due && got == before {
		return fmt.Errorf("the latest event is still %s", got)
	}
	return nil
}

func TestATransactionThatSpansTheMigrationFollowsALongKey(t *testing.T) {
	t.Parallel()
	if err := followAcross(t, statements()...); err != nil {
		t.Error(err)
	}
}

func TestATransactionThatSpansAnAtomicMigrationFollowsALongKey(t *testing.T) {
	t.Parallel()
	known.Bug(t, followAcross(t, outbox.Schema))
}
