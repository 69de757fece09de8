package expiry

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
)

func TestAHoldLastsItsLeaseThoughTheHomeChanges(t *testing.T) {
	t.Parallel()
	e := env.Env{Now: time.Hour, View: &cluster.View{}}
	var old, next Expiry
	old.Lead(&e, peerproto.Route{Epoch: 1}, nil, nil, 0)
	e.Now += time.Minute
	old.Hold(1, 5, true)
	next.Lead(&e, peerproto.Route{Epoch: 2}, nil, nil, 0)
	for range 20 {
		if want, got := old.HeldFor(6, retain), next.HeldFor(6, retain); got != want {
			t.Fatalf("at %v the new home holds a verdict for %v, and the old one would for %v", e.Now, got, want)
		}
		e.Now += time.Second
	}
}
