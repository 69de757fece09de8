package client_test

import (
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/streamtest"
)

func TestOneEntitysShortRetentionLeavesTheOthersAlone(t *testing.T) {
	node := streamtest.Start(t, 1)
	node.SetRetain(2 * time.Millisecond)
	node.SetBrief(time.Hour, map[string]time.Duration{"session": 2 * time.Millisecond})
	tries := 0
	node.SetPolicy(func(e *event.Event) clientproto.Result {
		if e.Type == "paid" {
			tries++
		}
		if e.Type == "opened" || e.Type == "paid" && tries < 3 {
			return clientproto.Retry
		}
		return clientproto.Acked
	})
	c := start(t, client.Options{}, node)
	_, first := c.EmitAfter(client.Token{}, "parcel", "P1", "paid")
	c.Emit(t.Context(), "session", "S1", "opened")
	flush(c)
	if stats := c.Stats(); stats.Dropped != 1 || stats.Acked != 1 {
		t.Errorf("%+v", stats)
	}
	time.Sleep(5 * time.Millisecond)
	if _, second := c.EmitAfter(client.Token{}, "parcel", "P1", "released"); second.Source != first.Source {
		t.Errorf("%v came after %v", second.ID, first.ID)
	}
}
