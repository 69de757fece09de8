package routing

import (
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
)

func TestTheCratesOfARestartedPeerAreNoRepeats(t *testing.T) {
	const crates = 30
	delivered := 0
	r := New(&env.Env{}, Node{Deliver: func(cluster.NodeID, []byte) error {
		delivered++
		return nil
	}})
	for life := 1; life <= 2; life++ {
		r.env.Now += 2 * time.Second
		for serial := uint32(1); serial <= crates; serial++ {
			for range 2 { // each goes in two rounds
				r.env.Now += quickestPace.round()
				if err := r.openExpress(r.link(2), label{from: 2, serial: serial}, codec.Bytes(nil, "\x00")); err != nil {
					t.Fatal(err)
				}
			}
		}
		if delivered != life*crates {
			t.Fatalf("%d crates were delivered after %d lives of %d each", delivered, life, crates)
		}
	}
}
