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

// Each transaction writes its event a second before its end, and the relay starts a second after the first two.
func TestAnEventsAgeSpansAllTimesAtWhichItMayHaveCommitted(t *testing.T) {
	t.Parallel()
	db, node := pgtest.StartFollowed(t, ""), streamtest.Start(t, 1)
	began := time.Now()
	db.Exec(`SELECT rove.emit('parcel', 'unsealed', 'paid'), pg_sleep(1)`)
	db.Exec(`SELECT rove.emit('parcel', 'sealed', 'paid'), pg_sleep(1);
		SELECT rove.seal('{"process": "till", "call": 1, "before": "commit", "token": ""}')`)
	time.Sleep(time.Second)
	started := time.Now()
	startRelay(t, db.URL, node.URL)
	db.Await("rove.outbox", 0)
	delivered := time.Now()
	db.Exec(`SELECT rove.emit('parcel', 'watched', 'paid'), pg_sleep(3)`)
	db.Await("rove.outbox", 0)

	const slack = 100 * time.Millisecond
	earlier := map[string][2]time.Duration{
		"unsealed": {3*time.Second - slack, delivered.Sub(began)},
		"sealed":   {time.Second - slack, delivered.Sub(began) - 2*time.Second + slack},
		"watched":  {0, 3*time.Second - slack},
	}
	for _, e := range node.Events() {
		if b := earlier[e.Key]; e.Age == 0 || e.Age > time.Since(started) || e.Earlier < b[0] || e.Earlier > b[1] {
			t.Errorf("%s has the age %v, and may be %v older, which should be between %v and %v", e.Key, e.Age, e.Earlier, b[0], b[1])
		}
		delete(earlier, e.Key)
	}
	if len(earlier) > 0 {
		t.Errorf("%v did not come", earlier)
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
