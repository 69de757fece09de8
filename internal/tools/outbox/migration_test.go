package outbox_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"rove.example/rove/internal/tools/outbox"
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
