package replication

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"rove.example/rove/internal/model/cluster"
)

func TestBatchesSplitIntoTheSameMessagesInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := NewNode(Config{Tag: 7})
		sent, got := map[cluster.NodeID][]byte{}, map[cluster.NodeID][]byte{}
		b := Batcher{Send: func(to cluster.NodeID, message []byte) {
			s := Split(message)
			for s.Next() {
				got[to] = append(s.Append(got[to], n.Tag), '|')
			}
			if s.Err() != nil {
				t.Fatal(s.Err())
			}
		}}
		for range rapid.IntRange(1, 40).Draw(t, "messages") {
			kind := rapid.SampledFrom([]Kind{KindAppend, KindAppend, KindAck, KindAck, KindJoin}).Draw(t, "kind")
			ballot := Ballot{rapid.Uint64Range(0, 2).Draw(t, "epoch"), 16}
			message := n.begin(kind, rapid.IntRange(0, cluster.MaxShards-1).Draw(t, "shard"), ballot)
			if kind == KindAck {
				message = (&ackMessage{index: rapid.Uint64().Draw(t, "index")}).append(message)
			} else {
				message = append(message, make([]byte, rapid.SampledFrom([]int{0, 3, 200, messageBytes}).Draw(t, "bytes"))...)
			}
			to := cluster.NodeID(rapid.IntRange(1, 3).Draw(t, "to"))
			sent[to] = append(append(sent[to], message...), '|')
			b.Add(to, message)
			if rapid.IntRange(0, 9).Draw(t, "flush") == 0 {
				b.Flush()
			}
		}
		b.Flush()
		for to := range sent {
			if !bytes.Equal(sent[to], got[to]) {
				t.Fatalf("node %d got other messages than were sent", to)
			}
		}
	})
}
