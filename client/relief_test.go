package client_test

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/streamtest"
)

func count(node *streamtest.Node, eventType string) int {
	return len(slices.DeleteFunc(node.Events(), func(e event.Event) bool { return e.Type != eventType }))
}

// freezeAt makes a node stand still at its first event of a type, until it is thawed.
func freezeAt(t *testing.T, node *streamtest.Node, eventType string) (thaw func()) {
	thawed := make(chan struct{})
	node.SetPolicy(func(e *event.Event) clientproto.Result {
		if e.Type == eventType {
			<-thawed
		}
		return clientproto.Acked
	})
	thaw = sync.OnceFunc(func() { close(thawed) })
	t.Cleanup(thaw)
	return thaw
}

func TestSecondNodeTakesWhatIsLate(t *testing.T) {
	for _, eventType := range []string{"released", "scanned"} {
		t.Run(eventType, func(t *testing.T) {
			t.Parallel()
			own, second := streamtest.Start(t, 1), streamtest.Start(t, 2)
			own.SetDeciding("released")
			c := start(t, client.Options{}, own, second)
			thaw := freezeAt(t, own, eventType)
			c.Emit(t.Context(), "parcel", "P1", "created")
			flush(c)
			c.Emit(t.Context(), "parcel", "P1", eventType)
			eventually(t, "the second node has the event", func() bool { return count(second, eventType) == 1 })
			c.Emit(t.Context(), "parcel", "P2", "huge", client.String("text", strings.Repeat("x", 300_000)))
			flush(c)
			thaw()
			eventually(t, "the client is back", func() bool {
				c.Emit(t.Context(), "parcel", "P1", "after")
				return count(own, "after") > 0
			})
			flush(c)
			atOwn, _ := own.Drops()
			atSecond, _ := second.Drops()
			if stats := c.Stats(); stats.Acked != stats.Emitted-1 || stats.Dropped != 1 || atOwn+atSecond != 1 {
				t.Errorf("the nodes counted %d and %d drops; %+v", atOwn, atSecond, stats)
			}
			if stats := c.Stats(); stats.Connects != 2 || count(own, eventType) != 1 {
				t.Errorf("the first stream was not kept: %+v", stats)
			}
		})
	}
}

func TestSlowClusterGetsFewRepeats(t *testing.T) {
	t.Parallel()
	nodes := []*streamtest.Node{streamtest.Start(t, 1), streamtest.Start(t, 2)}
	c := start(t, client.Options{}, nodes...)
	emit := func(events int) {
		for range events {
			c.Emit(t.Context(), "parcel", "P1", "scanned")
			flush(c)
		}
	}
	emit(5)
	for _, node := range nodes {
		node.SetPolicy(func(*event.Event) clientproto.Result {
			time.Sleep(40 * time.Millisecond)
			return clientproto.Acked
		})
	}
	emit(40)
	if stats := c.Stats(); stats.Resent > 10 || stats.Acked != 45 {
		t.Errorf("%+v", stats)
	}
}

func TestDecidingEventDoesNotLinger(t *testing.T) {
	node := streamtest.Start(t, 1)
	node.SetDeciding("released")
	c := start(t, client.Options{Linger: time.Hour}, node)
	c.Emit(t.Context(), "parcel", "P1", "created")
	flush(c)
	c.Emit(t.Context(), "parcel", "P1", "scanned")
	c.Emit(t.Context(), "parcel", "P1", "released")
	eventually(t, "both have arrived", func() bool { return len(node.Events()) == 3 })
}
