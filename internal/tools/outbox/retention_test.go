package outbox_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
)

// A relay died with a row under way, and the next one starts after the key has expired. Nobody can still tell whether
// the row was acknowledged. So the key must be marked either way, and never judged again.
func TestARowThatIsRepeatedAfterItsKeyExpired(t *testing.T) {
	t.Parallel()
	db := pgtest.StartFollowed(t, "SELECT rove.emit('parcel', 'sent', 'released'); SELECT rove.emit('parcel', 'unsent', 'released')")
	const satisfied = "{entity: parcel, ends: [released], rules: [{name: not-seized, when: released, forbid: seized}]}" // an open verdict would keep its key
	node := localtest.Start(t, satisfied, "--retain", "3s", "--shards", "4").Nodes[0].Client()
	var line string
	if err := db.DB.QueryRow("SELECT event FROM rove.outbox WHERE event::text NOT LIKE '%unsent%'").Scan(&line); err != nil {
		t.Fatal(err)
	}
	const other = `{"entity":"parcel","key":"unsent","type":"released","source":"depot","seq":1}`
	if _, err := node.Send(t.Context(), []byte(line+"\n"+other)); err != nil {
		t.Fatal(err)
	}
	keys := []string{"sent", "unsent"}
	for _, key := range keys {
		await(t, "the key's expiry", func() bool {
			_, err := node.Monitor(t.Context(), "parcel", key)
			return apiclient.StatusOf(err) == http.StatusNotFound
		})
	}
	startRelay(t, db.URL, node.URL())
	db.Await("rove.outbox WHERE refused IS NULL", 0)
	for _, key := range keys {
		m, err := node.Monitor(t.Context(), "parcel", key)
		if err != nil || len(m.Verdicts) != 1 || m.Verdicts[0].Rule != verdict.Monitor || m.Verdicts[0].Reason != verdict.Expired {
			t.Errorf("%s has %+v, %v, and should have only the mark", key, m, err)
		}
	}
}

// A relay stands still between its query and its send. Meanwhile another has sent the row, whose key may expire.
func TestARelayDoesNotSendWhatItReadLongAgo(t *testing.T) {
	t.Parallel()
	const retain = 3 * time.Second
	db := pgtest.StartFollowed(t, "SELECT rove.emit('parcel', 'sent', 'released')")
	node := localtest.Start(t, rules, "--retain", retain.String(), "--shards", "4").Nodes[0]
	standStill := sync.OnceFunc(func() {
		if _, err := db.DB.Exec("DELETE FROM rove.outbox; SELECT rove.emit('parcel', 'later', 'released')"); err != nil {
			t.Error(err)
		}
		time.Sleep(retain/2 + time.Millisecond)
	})
	startRelay(t, db.URL, delayed(t, node.URL, standStill))
	db.Await("rove.outbox", 0)
	if m, err := node.Client().Monitor(t.Context(), "parcel", "sent"); apiclient.StatusOf(err) != http.StatusNotFound {
		t.Errorf("the row was sent again: %+v, %v", m, err)
	}
}

// Reading the rows again helps after a freeze, but not where every try is slow.
func TestARelayThatIsSlowToConnectSendsItsRows(t *testing.T) {
	t.Parallel()
	const retain = 3 * time.Second
	db := pgtest.StartFollowed(t, "SELECT rove.emit('parcel', 'P', 'released')")
	node := localtest.Start(t, rules, "--retain", retain.String(), "--shards", "4").Nodes[0]
	startRelay(t, db.URL, delayed(t, node.URL, func() {
		_, _ = db.DB.Exec("SELECT rove.emit('parcel', random()::text, 'released')") // the program goes on, perhaps as the test ends
		time.Sleep(retain/2 + time.Millisecond)
	}))
	db.Await("rove.outbox", 0)
}

func TestARelayWithASlowDatabaseSendsItsRows(t *testing.T) {
	t.Parallel()
	const retain = time.Second
	db := pgtest.StartFollowed(t, "SELECT rove.emit('parcel', 'P', 'released')")
	node := localtest.Start(t, rules, "--retain", retain.String(), "--shards", "4").Nodes[0]
	proxy := db.Proxy()
	proxy.Delay(retain/2 + time.Millisecond)
	startRelay(t, proxy.URL, node.URL)
	db.Await("rove.outbox", 0)
}

// delayed returns the URL of a proxy that calls wait before it passes a request on to the node.
func delayed(t *testing.T, node string, wait func()) string {
	t.Helper()
	target, err := url.Parse(node)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		wait()
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

// The deleted rows stand for ones that were relayed so long ago that the cluster has no trace of them.
func TestAnOutboxKeyPastTheLastHorizonCountsAsNew(t *testing.T) {
	t.Parallel()
	db := pgtest.StartFollowed(t, `SELECT rove.emit('parcel', key, 'paid') FROM unnest('{forgotten, restarted}'::text[]) key, generate_series(1, 300);
		DELETE FROM rove.outbox; SELECT rove.emit('parcel', 'kept', 'paid')`)
	node := localtest.Start(t, rules, "--pending-timeout", "10m", "--shards", "4").Nodes[0]
	relay := db.Relay(node.URL)
	db.Await("rove.outbox", 0)
	_ = relay.Kill()

	// The first of this key's events has waited in the outbox all that time.
	db.Exec(`SELECT rove.emit('parcel', 'unsent', 'paid'); UPDATE rove.outbox SET written = written - interval '1 year'`)
	const age = `UPDATE rove.keys SET written = written - interval '1 year', writer = pg_current_xact_id()::xid WHERE key = ANY($1::text[])`
	db.Exec(age, []string{"unsent"})
	db.Exec(`SELECT rove.emit('parcel', 'unsent', 'released')`)
	db.Exec(`WITH first AS (DELETE FROM rove.outbox WHERE seq = 1 RETURNING *)
		INSERT INTO rove.outbox (written, entity, key, source, seq, event) SELECT written, entity, key, source, seq, event FROM first`) // as if it were stalled
	startRelay(t, db.URL, node.URL)
	db.Await("rove.outbox", 0)

	db.Exec(age, []string{"forgotten", "restarted", "kept"})
	db.Exec(`SELECT rove.emit('parcel', key, 'released') FROM unnest('{forgotten, kept}'::text[]) key`)
	db.Restart()
	db.Exec(`SELECT rove.emit('parcel', 'restarted', 'released')`)
	for key, outcome := range map[string]verdict.Outcome{
		"forgotten": verdict.Violated, "restarted": verdict.Violated, "kept": verdict.Satisfied, "unsent": verdict.Satisfied,
	} {
		localtest.Want(t, node, key, "paid-first", outcome)
		if m, err := node.Client().Monitor(t.Context(), "parcel", key); err != nil || len(m.Verdicts) != 1 {
			t.Errorf("%s has %+v, %v", key, m, err)
		}
	}
}

func TestAForgottenKeyThatHadOverTenThousandEventsCountsAsNew(t *testing.T) {
	t.Parallel()
	db := pgtest.StartFollowed(t, `SELECT rove.emit('parcel', 'long', 'paid'); DELETE FROM rove.outbox`)
	db.Exec(`UPDATE rove.keys SET seq = 10001, written = written - interval '1 year', writer = pg_current_xact_id()::xid`)
	db.Exec(`SELECT rove.emit('parcel', 'long', 'released')`)
	node := localtest.Start(t, rules, "--pending-timeout", "2s", "--shards", "4").Nodes[0]
	startRelay(t, db.URL, node.URL)
	localtest.Want(t, node, "long", "paid-first", verdict.Violated)

	// More keys than a batch has runs for, each with a later row that must wait for all its stand-ins.
	db.Exec(`SELECT rove.emit('parcel', n::text, 'paid') FROM unnest('{10000, 20000, 20001, 35000}'::int[]) n;
		DELETE FROM rove.outbox WHERE key <> 'long';
		UPDATE rove.keys SET seq = key::int, written = written - interval '1 year', writer = pg_current_xact_id()::xid WHERE key <> 'long';
		SELECT rove.emit('parcel', key, 'paid'), rove.emit('parcel', key, 'released') FROM rove.keys WHERE key <> 'long'`)
	db.Await("rove.outbox", 0)
	for _, key := range []string{"10000", "20000", "20001", "35000"} {
		localtest.Want(t, node, key, "paid-first", verdict.Satisfied)
		if m, err := node.Client().Monitor(t.Context(), "parcel", key); err != nil || len(m.Verdicts) != 1 {
			t.Errorf("%s has %+v, %v", key, m, err)
		}
	}
}
