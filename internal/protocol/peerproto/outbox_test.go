package peerproto

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
)

func TestBulkKeepsItsPlaceAmongMessages(t *testing.T) {
	o := Outbox{Cluster: 7, Self: 1}
	want := []int{1, BulkBytes, 2, 3, BulkBytes + 1, 4}
	for _, size := range want {
		o.Build(2, size, func(b []byte) []byte { return append(b, make([]byte, size)...) })
	}
	if !o.HoldsBulk(2) || o.HoldsBulk(3) {
		t.Error("bulk waits for node 2 alone")
	}
	var got []int
	o.Drain(1, 0, func(_ cluster.NodeID, frame []byte) {
		r := codec.NewReader(frame)
		if r.Byte() != Data || ReadHeader(&r) != (Header{7, 1, 2}) {
			t.Fatalf("a frame begins with %x", frame[:12])
		}
		for r.Len() > 0 {
			got = append(got, len(r.Bytes()))
		}
	})
	if !slices.Equal(got, want) {
		t.Errorf("the messages have %v bytes, not %v", got, want)
	}
}

func TestFramesGatherUnlessRushedOrLarge(t *testing.T) {
	const gather = 10
	o := Outbox{Cluster: 7, Self: 1}
	drain := func(now, wantDue time.Duration, want map[cluster.NodeID]string) {
		t.Helper()
		got := map[cluster.NodeID]string{}
		due := o.Drain(now, gather, func(to cluster.NodeID, frame []byte) {
			r := codec.NewReader(frame[1:])
			for ReadHeader(&r); r.Len() > 0; {
				got[to] += string(r.Bytes()[:1])
			}
		})
		if due != wantDue || !maps.Equal(got, want) {
			t.Errorf("at %d: sent %v and due at %d, want %v and %d", now, got, due, want, wantDue)
		}
	}
	for to := range cluster.NodeID(3) {
		o.Send(2+to, []byte("a"))
	}
	drain(100, 110, nil)
	o.Rush(2)
	o.Send(2, []byte("b"))
	o.Send(3, []byte("c"))
	drain(104, 110, map[cluster.NodeID]string{2: "ab"})
	o.Send(2, []byte("d"))
	o.Send(4, bytes.Repeat([]byte("e"), gatherBytes))
	drain(106, 110, map[cluster.NodeID]string{4: "ae"})
	drain(110, 116, map[cluster.NodeID]string{3: "ac"})
	drain(116, math.MaxInt64, map[cluster.NodeID]string{2: "d"})
}

func TestAMessageThatIsNotWorthAFrameWaitsForOne(t *testing.T) {
	o := Outbox{Cluster: 7, Self: 1}
	drain := func() (messages []string) {
		o.Drain(1, 0, func(_ cluster.NodeID, frame []byte) {
			r := codec.NewReader(frame[1:])
			for ReadHeader(&r); r.Len() > 0; {
				messages = append(messages, r.Text())
			}
		})
		return messages
	}
	o.SendLater(2, []byte("moved"))
	o.Send(3, []byte("other"))
	if got := drain(); !slices.Equal(got, []string{"other"}) {
		t.Errorf("sent %q", got)
	}
	o.Send(2, []byte("done"))
	if got := drain(); !slices.Equal(got, []string{"moved", "done"}) {
		t.Errorf("sent %q", got)
	}
	for range 3 {
		o.SendLater(2, make([]byte, maxRiders*2/5))
	}
	if got := drain(); len(got) != 3 {
		t.Errorf("%d of three messages left, though they pass the limit together", len(got))
	}
}
