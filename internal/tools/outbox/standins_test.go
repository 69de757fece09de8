package outbox_test

import (
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/streamtest"
)

// returnAfter has a key return to the outbox a year after so many events, and starts a node that has forgotten those.
func returnAfter(t *testing.T, events int) (*pgtest.Server, *streamtest.Node) {
	t.Helper()
	db, node := pgtest.Start(t, `SELECT rove.emit('parcel', 'P', 'paid'); DELETE FROM rove.outbox`), streamtest.Start(t, 1)
	db.Exec(`UPDATE rove.keys SET seq = $1, written = written - interval '1 year', writer = pg_current_xact_id()::xid`, events)
	db.Exec(`SELECT rove.emit('parcel', 'P', 'released')`)
	node.SetRetainIdle(time.Hour)
	return db, node
}

func wantStandIns(t *testing.T, node *streamtest.Node, want int) {
	t.Helper()
	taken := map[event.ID]bool{}
	for _, e := range node.Events() {
		if e.Type == event.ForgottenType {
			taken[e.ID] = true
		}
	}
	if len(taken) != want {
		t.Errorf("the node has %d stand-ins, want %d", len(taken), want)
	}
}

func TestStandInsReachANodeThatNeverTakesManyInARow(t *testing.T) {
	t.Parallel()
	db, node := returnAfter(t, 3000)
	seen := 0
	node.SetPolicy(func(*event.Event) clientproto.Result {
		if seen++; seen%2000 == 0 {
			return clientproto.Retry
		}
		return clientproto.Acked
	})
	startRelay(t, db.URL, node.URL)
	db.Await("rove.outbox", 0)
	wantStandIns(t, node, 3000)
}

func TestAKeyIsSentAfterTheDatabaseFailsAmidItsProbe(t *testing.T) {
	t.Parallel()
	db, node := returnAfter(t, 600)
	proxy := db.Proxy()
	cut := sync.OnceFunc(func() { proxy.CutAt("json_object_agg(source") }) // which is asked between a probe's reading and its sending
	node.SetPolicy(func(*event.Event) clientproto.Result {
		cut()
		return clientproto.Acked
	})
	startRelay(t, proxy.URL, node.URL)
	db.Await("rove.outbox", 0)
	wantStandIns(t, node, 600)
}

func TestAnOldRowWithNoRulesCostsNoOtherKeyItsStandIns(t *testing.T) {
	t.Parallel()
	db, node := returnAfter(t, 3)
	db.Exec(`SELECT rove.emit('crate', 'C', 'packed'); UPDATE rove.outbox SET written = written - interval '2 years' WHERE entity = 'crate'`)
	node.SetPolicy(func(e *event.Event) clientproto.Result {
		if e.Entity == "crate" {
			return clientproto.Refused
		}
		return clientproto.Acked
	})
	startRelay(t, db.URL, node.URL)
	db.Await("rove.outbox", 1)
	wantStandIns(t, node, 3)
}
