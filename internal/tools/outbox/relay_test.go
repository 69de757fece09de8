package outbox_test

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/outbox"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/streamtest"
)

const rules = `entity: parcel
rules: [{name: paid-first, when: released, require: paid}]
`

func relay(ctx context.Context, t *testing.T, database string, nodes ...string) error {
	cluster := apiclient.Config{URLs: nodes}
	return outbox.Relay(ctx, outbox.Config{Database: database, Cluster: cluster, Log: slog.New(slog.NewTextHandler(t.Output(), nil))})
}

func startRelay(t *testing.T, database string, nodes ...string) {
	var wg sync.WaitGroup
	wg.Go(func() {
		if err := relay(t.Context(), t, database, nodes...); !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	})
	t.Cleanup(wg.Wait)
}

func TestOddEventsHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	db, cluster := pgtest.StartFollowed(t, outbox.Schema), localtest.Start(t, rules)
	node := cluster.Nodes[0]
	db.Exec(`SELECT rove.emit('crate', 'C' || n, 'packed') FROM generate_series(1, 2500) n`)
	db.Exec(`SELECT rove.emit('parcel', 'bad', 'paid', after => '{"depot": 0}'), rove.emit('crate', 'bad', 'paid', after => '[]')`)
	db.Exec(`SELECT rove.emit('parcel', 'large ' || n, 'paid', json_build_object('note', repeat('x', 250000))) FROM generate_series(1, 20) n`)
	db.Exec(`SELECT rove.emit('parcel', key, 'released') FROM unnest('{bad, large 20, restored}'::text[]) key`)
	startRelay(t, db.URL, cluster.URLs()...)
	localtest.Want(t, node, "large 20", "paid-first", verdict.Satisfied)
	localtest.Want(t, node, "bad", "*", verdict.Inconclusive)
	localtest.Want(t, node, "restored", "paid-first", verdict.Violated)

	// Under an earlier schema, a restore of the database gave a number out again.
	db.Exec(`INSERT INTO rove.outbox (entity, key, source, seq, event)
		SELECT entity, key, source, seq, json_build_object('entity', entity, 'key', key, 'type', 'paid', 'source', source, 'seq', seq)
		FROM rove.keys WHERE key = 'restored'`)
	localtest.Want(t, node, "restored", "*", verdict.Inconclusive)
	db.Await("rove.outbox WHERE refused IS NOT NULL AND entity = 'parcel'", 2)

	// Events wait for their entity's rules.
	db.Await("rove.outbox WHERE refused IS NULL", 2501)
	if _, err := node.Client().PutRules(t.Context(), []byte(rules+"---\n"+strings.Replace(rules, "parcel", "crate", 1))); err != nil {
		t.Fatal(err)
	}
	db.Await("rove.outbox", 3)
	if monitor, err := node.Client().Monitor(t.Context(), "crate", "C1"); err != nil || monitor.Events != 1 {
		t.Errorf("got %+v, %v", monitor, err)
	}
}

func TestAStalledKeyHoldsUpNoOthers(t *testing.T) {
	t.Parallel()
	db, node := pgtest.StartFollowed(t, ""), streamtest.Start(t, 1)
	node.SetPolicy(func(e *event.Event) clientproto.Result {
		return map[string]clientproto.Result{"0": streamtest.Silence, "1": clientproto.Retry}[e.Key]
	})
	db.Exec(`SELECT rove.emit('parcel', (n % 4)::text, 'paid') FROM generate_series(1, 6000) n`)
	startRelay(t, db.URL, node.URL)
	db.Await("rove.outbox", 3000)
	db.Exec(`SELECT rove.emit('parcel', 'later', 'paid')`)
	db.Await("rove.outbox WHERE key = 'later'", 0)
	if count := db.Count("rove.outbox WHERE key IN ('0', '1')"); count != 3000 {
		t.Errorf("%d of 3000 unacknowledged events are left", count)
	}
	node.SetPolicy(nil)
	db.Await("rove.outbox", 0)
}

func TestTheRelayLeavesNodesThatTakeNothing(t *testing.T) {
	t.Parallel()
	db := pgtest.StartFollowed(t, "SELECT rove.emit('parcel', 'P1', 'paid')")
	down, cutOff, well := streamtest.Start(t, 1), streamtest.Start(t, 2), streamtest.Start(t, 3)
	down.SetDown(true)
	cutOff.SetPolicy(func(*event.Event) clientproto.Result { return clientproto.Retry })
	startRelay(t, db.URL, down.URL, cutOff.URL, well.URL)
	db.Await("rove.outbox", 0)
	if events := well.Events(); len(events) != 1 || events[0].Type != "paid" {
		t.Errorf("got %+v", events)
	}
}

func TestMistakesEndTheRelayWithTheirCause(t *testing.T) {
	t.Parallel()
	db := pgtest.StartFollowed(t, "SELECT rove.emit('parcel', 'P1', 'paid'); CREATE ROLE stranger LOGIN")
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "wrong token", http.StatusUnauthorized)
	}))
	defer node.Close()
	for database, cause := range map[string]string{
		db.URL:                           "wrong token",
		db.URL + "&dbname=template1":     "rove outbox schema",
		db.URL + "&dbname=shop":          `"shop" does not exist`,
		db.URL + "&user=stranger":        "permission denied",
		db.URL + "&connect_timeout=soon": "connect_timeout",
	} {
		if err := relay(t.Context(), t, database, node.URL); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
	db.Await("rove.outbox", 1)
}

// Unless it is told otherwise, PostgreSQL sends text in the database's own encoding.
func TestTheRelayReadsADatabaseInAnotherEncoding(t *testing.T) {
	t.Parallel()
	node := streamtest.Start(t, 1)
	western, url := createDatabase(t, pgtest.StartFollowed(t, ""), "LATIN1")
	if _, err := western.Exec(`SELECT rove.emit('parcel', 'Zürich', 'payé', '{"to":"Málaga"}')`); err != nil {
		t.Fatal(err)
	}
	startRelay(t, url, node.URL)
	for deadline := time.Now().Add(time.Minute); len(node.Events()) == 0 && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	if events := node.Events(); len(events) != 1 || events[0].Key != "Zürich" || events[0].Type != "payé" || string(events[0].Attrs) != `{"to":"Málaga"}` {
		t.Errorf("got %+v", events)
	}
}

// A relay that went back to each entity's backlog after a rest could go round in them for good.
func TestAnEntityWithNoRulesIsSentOneRowAtATime(t *testing.T) {
	t.Parallel()
	db, node := pgtest.StartFollowed(t, ""), streamtest.Start(t, 1)
	var firsts, others atomic.Int64
	node.SetPolicy(func(e *event.Event) clientproto.Result {
		switch {
		case e.Entity == "parcel":
			return clientproto.Acked
		case e.Key == "1":
			firsts.Add(1)
		default:
			others.Add(1)
		}
		return clientproto.Refused
	})
	db.Exec(`SELECT rove.emit('crate', n::text, 'packed') FROM generate_series(1, 100) n`)
	db.Exec(`SELECT rove.emit('parcel', 'P1', 'paid')`)
	startRelay(t, db.URL, node.URL)
	db.Await("rove.outbox", 100)
	await(t, "three tries", func() bool { return firsts.Load() >= 3 })
	if others.Load() != 99 {
		t.Errorf("the 99 other rows were sent %d times", others.Load())
	}
	node.SetPolicy(nil)
	db.Await("rove.outbox", 0)
}
