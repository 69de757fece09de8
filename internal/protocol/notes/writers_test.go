package notes

import (
	"math/rand/v2"
	"slices"
	"testing"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
)

type numberedStream int

func (numberedStream) Ask([]byte) {}

func TestANameBelongsToItsLastClaimantThatHasNotEnded(t *testing.T) {
	r, n := rand.New(rand.NewPCG(1, 2)), New(&env.Env{View: &cluster.View{Shards: make([]cluster.Shard, 1)}}, nil)
	var open []numberedStream
	for range 1000 {
		stream := numberedStream(r.IntN(4))
		if open = slices.DeleteFunc(open, func(s numberedStream) bool { return s == stream }); r.IntN(2) == 0 {
			open = append(open, stream)
			n.Claim("writer", stream)
		} else {
			n.Release(stream)
		}
		if w := n.writers.byName["writer"]; (w == nil) != (len(open) == 0) || w != nil && w.stream != open[len(open)-1] {
			t.Fatalf("the name has %+v, and the open claims are %v", w, open)
		}
	}
}
