package outbox_test

import (
	"crypto/rand"
	"database/sql"
	"fmt"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/streamtest"
)

func TestLongNamesAreTaken(t *testing.T) {
	t.Parallel()
	db, node := pgtest.StartFollowed(t, ""), streamtest.Start(t, 1)
	var long string
	for len(long) < 20_000 {
		long += rand.Text() // which can't be compressed
	}
	keys := []string{long + "a", long + "b", long[:1000], long[:1001]}
	for _, kind := range []string{"paid", "released"} {
		db.Exec(`SELECT rove.emit($1, key, $3) FROM unnest($2::text[]) key`, long, keys, kind)
	}
	startRelay(t, db.URL, node.URL)
	db.Await("rove.outbox", 0)
	for _, key := range keys {
		if past := fmt.Sprint(node.Past(key, "released")); past != "[paid]" {
			t.Errorf("for a key of %d bytes, the past is %s", len(key), past)
		}
		latest := fmt.Sprintf(`json_array_elements(rove.latest('[{"entity": %q, "key": %q}]')::json) e WHERE e ->> 'key' = '%[2]s' AND e ->> 'seq' = '2'`, long, key)
		if db.Count(latest) != 1 {
			t.Errorf("a key of %d bytes has no latest event", len(key))
		}
	}
}

// A node stops reading from a sender whose unanswered events take too much memory.
func TestLargeStalledEventsHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	db, node := pgtest.StartFollowed(t, ""), streamtest.Start(t, 1)
	var held atomic.Int64
	node.SetPolicy(func(e *event.Event) clientproto.Result {
		if e.Key == "well" && held.Load() < 12<<20 {
			return clientproto.Acked
		}
		held.Add(int64(len(e.Attrs)))
		return streamtest.Silence
	})
	db.Exec(`SELECT rove.emit('parcel', (n % 10)::text, 'scanned', json_build_object('note', repeat('x', 100000))) FROM generate_series(1, 300) n`)
	db.Exec(`SELECT rove.emit('parcel', 'well', 'paid')`)
	startRelay(t, db.URL, node.URL)
	await(t, "the other key's event", func() bool { return held.Load() >= 12<<20 || db.Count("rove.outbox WHERE key = 'well'") == 0 })
	if left := db.Count("rove.outbox"); left != 300 {
		t.Fatalf("%d rows are left, and the node holds %d bytes", left, held.Load())
	}
	node.SetPolicy(nil)
	db.Await("rove.outbox", 0)
}

// The library's UTF-8 would be stored as other characters, under a key that no flow knows.
func TestALibraryOnAConnectionInAnotherEncodingIsRefused(t *testing.T) {
	t.Parallel()
	_, url := createDatabase(t, pgtest.StartBare(t), "LATIN1")
	western, err := sql.Open("pgx", url+"&client_encoding=LATIN1")
	if err != nil {
		t.Fatal(err)
	}
	defer western.Close()
	const events = `[{"entity": "parcel", "key": "%s", "type": "paid"}]`
	if _, err := western.Exec("SELECT rove.emit_all($1)", fmt.Sprintf(events, "Zurich")); err != nil {
		t.Error(err)
	}
	for _, call := range []string{"rove.emit_all($1)", "rove.latest($1)", `rove.emit('parcel', $1, 'paid'), rove.pending('""')`} {
		if _, err := western.Exec("SELECT "+call, fmt.Sprintf(events, "Zürich")); err == nil || !strings.Contains(err.Error(), "client_encoding=UTF8") {
			t.Errorf("%s gave %v", call, err)
		}
	}
}

func TestTheRelayPassesOverANodeWithAnotherScheme(t *testing.T) {
	t.Parallel()
	db, secure := pgtest.StartFollowed(t, "SELECT rove.emit('parcel', 'P1', 'paid')"), httptest.NewTLSServer(nil)
	defer secure.Close()
	startRelay(t, db.URL, secure.Listener.Addr().String(), secure.URL, streamtest.Start(t, 1).URL)
	await(t, "an empty outbox", func() bool { return db.Count("rove.outbox") == 0 })
}
