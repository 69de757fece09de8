package kit

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/streamtest"
)

type counts struct{ emitted, acknowledged, dropped int }

func (a *agent) counts(t *testing.T) (c counts) {
	t.Helper()
	if _, err := fmt.Sscan(a.must(t, step{Do: "stats"}), &c.emitted, &c.acknowledged, &c.dropped); err != nil {
		t.Fatal(err)
	}
	return c
}

// withFullBuffer returns an agent whose buffer is full of events that the node has asked for again, and their number.
// The node takes only the keys that goesThrough picks.
func withFullBuffer(t *testing.T, command []string, goesThrough func(key string) bool) (a *agent, fitted int) {
	node := streamtest.Start(t, 1)
	var noticed atomic.Bool
	node.SetPolicy(func(e *event.Event) clientproto.Result {
		if goesThrough(e.Key) {
			return clientproto.Acked
		}
		noticed.CompareAndSwap(false, e.Dropped)
		return clientproto.Retry
	})
	a = startAgent(t, command, "ROVE_URL="+node.URL, "KIT_BUFFER=32768")
	a.must(t, step{Do: "begin", Name: "job"})
	for ; a.counts(t).dropped == 0; fitted++ {
		a.must(t, step{Do: "emit", Flow: "job", Key: "old" + strconv.Itoa(1000+fitted), Type: "scanned"})
	}
	await(t, "the notice of the drop", noticed.Load)
	return a, fitted - 1
}

// The outage ends just as a new key comes, so the node acknowledges that before any repeat.
func TestTheEndOfAnOutageDropsNothingThatFittedTheBuffer(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		over := false
		a, fitted := withFullBuffer(t, command, func(key string) bool {
			over = over || key == "new1000"
			return over
		})
		a.must(t, step{Do: "emit", Flow: "job", Key: "new1000", Type: "scanned"}, step{Do: "settle"})
		if c := a.counts(t); c.acknowledged < fitted {
			t.Errorf("%d of the %d events that had fitted were dropped", fitted-c.acknowledged, fitted)
		}
	})
}

func TestStalledKeysMakeRoomForOthers(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		a, _ := withFullBuffer(t, command, func(key string) bool { return strings.HasPrefix(key, "new") })
		await(t, "an event of the other key", func() bool {
			a.must(t, step{Do: "emit", Flow: "job", Key: "new1000", Type: "scanned"})
			return a.counts(t).acknowledged > 0
		})
	})
}

// A notice costs the cluster more than an event. If each room that is freed went to one, an overload would carry mostly notices.
func TestAnOverflowThatHasFilledItsNoticesGetsNoMoreWhileItLasts(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		node := streamtest.Start(t, 1)
		node.SetDown(true)
		a := startAgent(t, command, "ROVE_URL="+node.URL, "KIT_BUFFER=2000")
		a.must(t, step{Do: "begin", Name: "job"})
		emit := func(key string) { a.must(t, step{Do: "emit", Flow: "job", Key: key, Type: "scanned"}) }
		overflow := func(prefix string) (key string) {
			for before, n := a.counts(t).dropped, 1000; a.counts(t).dropped == before; n++ {
				key = prefix + strconv.Itoa(n)
				emit(key)
			}
			return key
		}
		first := overflow("a")
		for n := range 85 { // 83 fit, and leave room for a small notice
			a.must(t, step{Do: "begin", Name: "large"}, step{Do: "emit", Flow: "large", Key: strconv.Itoa(n) + strings.Repeat("x", 100_000), Type: "scanned"})
		}
		lasting := overflow("b")
		node.SetDown(false)
		a.must(t, step{Do: "settle"})
		node.SetDown(true)
		later := overflow("c")
		node.SetDown(false)
		a.must(t, step{Do: "settle"})

		_, suspects := node.Drops()
		for key, want := range map[string]bool{first: true, lasting: false, later: true} {
			named := slices.ContainsFunc(node.Events(), func(e event.Event) bool { return e.Key == key && e.Dropped })
			if named != want || suspects("parcel", key) == want {
				t.Errorf("%s has a notice: %v, and is in a filter: %v", key, named, suspects("parcel", key))
			}
		}
	})
}
