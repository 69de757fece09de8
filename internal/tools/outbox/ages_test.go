package outbox_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/streamtest"
)

// Each transaction writes its event a second before it commits, and the relay starts later still.
func TestAnEventsAgeCountsFromItsCommit(t *testing.T) {
	t.Parallel()
	db, node := pgtest.StartFollowed(t, ""), streamtest.Start(t, 1)
	db.Exec(`SELECT rove.emit('parcel', 'unsealed', 'paid'), pg_sleep(1)`)
	db.Exec(`SELECT rove.emit('parcel', 'sealed', 'paid'), pg_sleep(1);
		SELECT rove.seal('{"process": "till", "call": 1, "before": "commit", "token": ""}')`)
	committed := time.Now()
	time.Sleep(time.Second)
	started := time.Now()
	tried := make(chan struct{}, 1)
	node.SetPolicy(func(*event.Event) clientproto.Result {
		select {
		case tried <- struct{}{}:
		default:
		}
		return clientproto.Retry
	})
	startRelay(t, db.URL, node.URL)
	<-tried
	time.Sleep(time.Second)
	node.SetPolicy(nil)
	db.Await("rove.outbox", 0)

	const slack = 500 * time.Millisecond
	bounds := map[string][2]time.Duration{"sealed": {2*time.Second - slack, time.Since(committed) + slack}, "unsealed": {time.Second - slack, time.Since(started)}}
	for _, e := range node.Events() {
		if b := bounds[e.Key]; e.Age < b[0] || e.Age > b[1] {
			t.Errorf("%s has the age %v, which is not between %v and %v", e.Key, e.Age, b[0], b[1])
		}
		delete(bounds, e.Key)
	}
	if len(bounds) > 0 {
		t.Errorf("%v did not come", bounds)
	}
}

func TestARelayAnswersARollOnceTheEarlierRowsAreAcknowledged(t *testing.T) {
	t.Parallel()
	db, node := pgtest.StartFollowed(t, "SELECT rove.emit('parcel', 'first', 'paid')"), streamtest.Start(t, 1)
	refuse := func(key string) {
		node.SetPolicy(func(e *event.Event) clientproto.Result {
			return map[string]clientproto.Result{key: clientproto.Retry}[e.Key]
		})
	}
	refuse("early")
	startRelay(t, db.URL, node.URL)
	db.Await("rove.outbox", 0)
	if names := slices.Collect(maps.Keys(node.Senders())); len(names) != 1 || !strings.HasPrefix(names[0], "?db.") {
		t.Fatalf("the relay has given the names %q", names)
	}

	db.Exec(`SELECT rove.emit('parcel', 'early', 'paid')`)
	node.CallRoll()
	for range 3 { // so the relay has read the roll
		db.Exec(`SELECT rove.emit('parcel', 'other', 'paid')`)
		db.Await("rove.outbox", 1)
	}
	if node.Heard() > 0 {
		t.Fatal("it has answered while a row waits")
	}
	node.SetPolicy(func(*event.Event) clientproto.Result { return clientproto.Retry })
	db.Exec(`SELECT rove.emit('parcel', 'late', 'paid')`)
	refuse("late")
	for node.Heard() == 0 && t.Context().Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	if db.Count("rove.outbox WHERE key = 'early'") != 0 || db.Count("rove.outbox WHERE key = 'late'") != 1 {
		t.Error("the answer should wait for the earlier row alone")
	}
}
