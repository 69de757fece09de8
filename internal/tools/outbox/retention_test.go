package outbox_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
)

// A relay died with a row under way, and the next one starts after the key has expired. Nobody can still tell whether
// the row was acknowledged. So the key must be marked either way, and never judged again.
func TestARowThatIsRepeatedAfterItsKeyExpired(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t, "SELECT rove.emit('parcel', 'sent', 'released'); SELECT rove.emit('parcel', 'unsent', 'released')")
	node := localtest.Start(t, rules+"ends: [released]\n", "--retain", "3s", "--shards", "4").Nodes[0].Client()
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
	db := pgtest.Start(t, "SELECT rove.emit('parcel', 'sent', 'released')")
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
	db := pgtest.Start(t, "SELECT rove.emit('parcel', 'P', 'released')")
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
	db := pgtest.Start(t, "SELECT rove.emit('parcel', 'P', 'released')")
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

// The deleted row stands for one that was relayed so long ago that the cluster has no trace of it.
func TestAnOutboxKeyPastTheLastHorizonCountsAsNew(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t, "SELECT rove.emit('parcel', 'P1', 'opened'); DELETE FROM rove.outbox")
	node := localtest.Start(t, rules, "--pending-timeout", "2s", "--shards", "4").Nodes[0].Client()
	db.Exec("SELECT rove.emit('parcel', 'P1', 'released')")
	startRelay(t, db.URL, node.URL())
	var broken error
	await(t, "a verdict", func() bool {
		m, err := node.Monitor(t.Context(), "parcel", "P1")
		if err != nil || len(m.Verdicts) == 0 {
			return false
		}
		if v := m.Verdicts[0]; v.Outcome != verdict.Violated {
			broken = fmt.Errorf("an unpaid release gave %v, %v", v.Outcome, v.Reason)
		}
		return true
	})
	known.Bug(t, broken)
}
