package outbox_test

import (
	"database/sql"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"rove.example/rove/internal/tools/outbox"
	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/streamtest"
)

// releases are those that had an outbox.
var releases = []string{"160ee38", "bb9736ec", "5a0151f3"}

func schemaOf(t *testing.T, release string) string {
	t.Helper()
	schema, err := os.ReadFile("testdata/schema-" + release + ".sql")
	if err != nil {
		t.Fatal(err)
	}
	return string(schema)
}

func firstSchema(t *testing.T) string { return schemaOf(t, releases[0]) }

// fromEachRelease runs a test on a database with each earlier schema, and on one that has had them all.
func fromEachRelease(t *testing.T, test func(t *testing.T, db *pgtest.Server)) {
	t.Parallel()
	for _, history := range [][]string{releases[:1], releases[1:2], releases[2:], releases} {
		t.Run(strings.Join(history, " and "), func(t *testing.T) {
			t.Parallel()
			db := pgtest.StartBare(t).Followed()
			for _, release := range history {
				db.Exec(schemaOf(t, release))
			}
			test(t, db)
		})
	}
}

func TestAnEarlierSchemaIsMigratedWithItsRows(t *testing.T) {
	fromEachRelease(t, func(t *testing.T, db *pgtest.Server) {
		node := streamtest.Start(t, 1)
		keys := []string{"P1", strings.Repeat("é", 400), strings.Repeat("x", 5000)}
		for i, schema := range []string{"SELECT", outbox.Schema, outbox.Schema} {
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
	})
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
	db.Exec(`SET LOCAL ROLE "a service";` + writeSealed)
	db.Exec(`SET LOCAL ROLE "a service";` + writeEntered)
	db.Await("rove.outbox WHERE event::json -> 'after' ->> 'bank' = '1'", 1)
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

func TestTheLatestEventsAreKnownAcrossTheMigration(t *testing.T) { fromEachRelease(t, workAcross) }

func workAcross(t *testing.T, db *pgtest.Server) {
	db.Exec(`CREATE ROLE service; GRANT USAGE ON SCHEMA rove TO service;
		GRANT SELECT, INSERT, UPDATE ON rove.keys TO service; GRANT INSERT ON rove.outbox TO service`)
	if db.Count("pg_proc WHERE oid = to_regproc('rove.link')") > 0 { // the first release asked for no more
		db.Exec(`GRANT SELECT, UPDATE ON rove.outbox TO service`)
	}
	latest := map[string]string{}
	for i, statement := range []string{"SELECT", outbox.Schema, outbox.Schema} {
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
			latest[key] = ask(t, tx, lastWritten)
			if err := tx.Commit(); err != nil {
				t.Fatal(err)
			}
			check("the latest event", ask(t, db.DB, latestOfKey, key), latest[key])
		}
	}
}

// A transaction that has no lock yet goes on with the functions that its connection has cached.
func TestATransactionThatSpansTheMigrationFollowsEveryKey(t *testing.T) {
	fromEachRelease(t, func(t *testing.T, db *pgtest.Server) {
		old, fresh := strings.Repeat("x", 1200), strings.Repeat("y", 1200)
		if db.Count("pg_proc WHERE oid = to_regproc('rove.indexed')") == 0 { // the first release's calls know no digests
			old, fresh = "P2", "P3"
		}
		db.Exec(`SELECT rove.emit('parcel', key, 'paid') FROM unnest($1::text[]) key`, []string{"P1", old})
		open := map[string]*sql.Tx{}
		for _, key := range []string{"P1", old, fresh} {
			conn, err := db.DB.Conn(t.Context())
			for i := 0; i < 3 && err == nil; i++ {
				if open[key], err = conn.BeginTx(t.Context(), nil); err == nil && i < 2 {
					ask(t, open[key], latestOfKey, key)
					err = open[key].Commit()
				}
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		db.Exec(outbox.Schema)
		for key, tx := range open {
			before := ask(t, db.DB, latestOfKey, key)
			db.Exec(emitPaid, key)
			if got, want := ask(t, tx, latestOfKey, key), ask(t, db.DB, latestOfKey, key); got != want || got == before {
				t.Errorf("the latest event of %.9s is %s, and went from %s to %s for others", key, got, before, want)
			}
		}
	})
}

// A call that has begun goes on with the function that it found, which this test keeps under another name.
func TestAnEmitThatBeganBeforeTheMigrationKeepsItsKeysOrderOrFails(t *testing.T) {
	t.Parallel()
	db, node := pgtest.StartBare(t).Followed(), streamtest.Start(t, 1)
	fails := map[string]bool{"P1": false, strings.Repeat("x", 1000): false, strings.Repeat("y", 1001): true}
	db.Exec(firstSchema(t))
	for key := range fails {
		db.Exec(`SELECT rove.emit('parcel', $1, 'created')`, key)
	}
	db.Exec(`CREATE SCHEMA earlier; ALTER FUNCTION rove.emit SET SCHEMA earlier`)
	db.Exec(outbox.Schema)
	for key, want := range fails {
		_, err := db.DB.Exec(`SELECT earlier.emit('parcel', $1, 'paid')`, key)
		if (err != nil) != want || want && !strings.Contains(err.Error(), "try_again") {
			t.Errorf("a key of %d bytes gave %v", len(key), err)
		} else if want {
			db.Exec(`SELECT rove.emit('parcel', $1, 'paid')`, key)
		}
		db.Exec(`SELECT rove.emit('parcel', $1, 'released')`, key)
	}
	startRelay(t, db.URL, node.URL)
	db.Await("rove.outbox", 0)
	for key := range fails {
		if past := fmt.Sprint(node.Past(key, "released")); past != "[created paid]" {
			t.Errorf("the past of a key of %d bytes is %s", len(key), past)
		}
	}
}

func TestAPreparedStatementOutlivesTheMigration(t *testing.T) {
	fromEachRelease(t, func(t *testing.T, db *pgtest.Server) {
		db.DB.SetMaxOpenConns(1)
		db.Exec(`PREPARE pay AS SELECT rove.emit('parcel', 'P1', 'paid'); EXECUTE pay`)
		db.Exec(outbox.Schema)
		db.Exec(`EXECUTE pay`)

		// The documented step by which rove.emit comes to return a token.
		db.Exec(`DROP FUNCTION rove.emit;` + outbox.Schema)
		if token := ask(t, db.DB, emitPaid, "P1"); !strings.HasPrefix(token, "r1.") {
			t.Errorf("got %q", token)
		}
	})
}

// fingerprint changes with any table, column or function of the outbox.
const fingerprint = `SELECT md5(concat(
	(SELECT string_agg(prosrc, '' ORDER BY proname) FROM pg_proc WHERE pronamespace = 'rove'::regnamespace),
	(SELECT string_agg(relname || relnatts, '' ORDER BY relname) FROM pg_class WHERE relnamespace = 'rove'::regnamespace)))`

// A transaction with an event is open, so the migration can't have its lock.
func TestAMigrationThatWaitsHoldsUpNoWriterAndMayTimeOut(t *testing.T) {
	fromEachRelease(t, func(t *testing.T, db *pgtest.Server) {
		open, err := db.DB.Begin()
		if err != nil {
			t.Fatal(err)
		}
		ask(t, open, emitPaid, "open")
		before := ask(t, db.DB, fingerprint)
		if _, err := db.DB.Exec("SET LOCAL statement_timeout = '300ms';" + outbox.Schema); err == nil || ask(t, db.DB, fingerprint) != before {
			t.Errorf("a migration that gave %v has changed the outbox", err)
		}

		migrated := make(chan error)
		go func() {
			_, err := db.DB.Exec(outbox.Schema)
			migrated <- err
		}()
		await(t, "a wait for the lock", func() bool { return db.Count("pg_locks WHERE NOT granted") > 0 })
		db.Exec("SET LOCAL statement_timeout = '30s'; SELECT rove.emit('parcel', 'other', 'paid')")
		if err := errors.Join(open.Commit(), <-migrated); err != nil || db.Count("rove.outbox") != 2 {
			t.Errorf("got %v, and %d events", err, db.Count("rove.outbox"))
		}
	})
}

func TestMigrationsMayRunAtOnce(t *testing.T) {
	run := func(t *testing.T, db *pgtest.Server) {
		var all sync.WaitGroup
		for _, level := range []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE", "READ COMMITTED"} {
			all.Go(func() {
				if _, err := db.DB.Exec("SET TRANSACTION ISOLATION LEVEL " + level + "; SELECT to_regproc('rove.id'), pg_sleep(0.1);" + outbox.Schema); err != nil {
					t.Error(level, err)
				}
			})
		}
		all.Wait()
		db.Exec(writeEntered)
	}
	fromEachRelease(t, run)
	run(t, pgtest.StartBare(t))
}
