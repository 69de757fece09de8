package notes

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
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

// The writer has left its first stream, which this node has yet to notice, and its latest claim is at another node.
func TestAClaimThatComesBackIsAsOldAsItWas(t *testing.T) {
	const here, there = 1, 2
	e := &env.Env{View: &cluster.View{Nodes: []cluster.Node{{ID: here}, {ID: there}}, Shards: []cluster.Shard{{Members: []cluster.Member{{Node: there}}}}}}
	n, desk := New(e, nil), New(e, nil)
	e.Now = time.Second
	n.Claim("writer", numberedStream(1))
	e.Now = 3 * time.Second
	n.Claim("writer", numberedStream(2))
	n.Release(numberedStream(2))
	e.Out.Drain(func(_ cluster.NodeID, frame []byte) {
		r := codec.NewReader(frame[1:])
		for peerproto.ReadHeader(&r); r.Len() > 0; {
			if err := desk.Receive(here, r.Bytes()); err != nil {
				t.Fatal(err)
			}
		}
	})
	if got := desk.desk.claims["writer"]; got.node != here {
		t.Fatalf("the desk has %+v", got)
	}
	desk.heardClaim(there, &peerproto.Claim{Name: "writer", At: 2 * time.Second})
	if got := desk.desk.claims["writer"]; got.node != there {
		t.Errorf("after the writer's renewal, the desk has %+v", got)
	}
}
