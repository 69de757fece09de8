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
