package peerproto

import (
	"slices"
	"testing"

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
	o.Drain(func(_ cluster.NodeID, frame []byte) {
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

func TestAMessageThatIsNotWorthAFrameWaitsForOne(t *testing.T) {
	o := Outbox{Cluster: 7, Self: 1}
	drain := func() (messages []string) {
		o.Drain(func(_ cluster.NodeID, frame []byte) {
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
