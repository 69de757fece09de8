package replication

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"rove.example/rove/internal/model/cluster"
)

func TestRoundsSplitIntoTheSameMessagesInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Answers wait for the disk, so they have an order of their own.
		type stream struct {
			to      cluster.NodeID
			answers bool
		}
		sent, got := map[stream][]byte{}, map[stream][]byte{}
		const tag = 7
		n := NewNode(Config{Tag: tag, Send: func(to cluster.NodeID, message []byte) {
			s := Split(message)
			for s.Next() {
				key := stream{to, s.Kind == KindAck}
				got[key] = append(s.Append(got[key], tag), '|')
			}
			if s.Err() != nil {
				t.Fatal(s.Err())
			}
		}})
		for range rapid.IntRange(1, 40).Draw(t, "messages") {
			kind := rapid.SampledFrom([]Kind{KindAppend, KindAppend, KindAck, KindAck, KindJoin}).Draw(t, "kind")
			ballot, shard := Ballot{rapid.Uint64Range(0, 2).Draw(t, "epoch"), 16}, rapid.IntRange(0, cluster.MaxShards-1).Draw(t, "shard")
			to, index := cluster.NodeID(rapid.IntRange(1, 3).Draw(t, "to")), rapid.Uint64Max(1<<60).Draw(t, "index")
			m := appendMessage{batch: batch{index, ballot, make([]byte, rapid.SampledFrom([]int{0, 3, 200, messageBytes}).Draw(t, "bytes"))}}
			message, key := n.begin(kind, shard, ballot), stream{to, kind == KindAck}
			if kind == KindAck {
				message = (&ackMessage{index, cluster.Keys}).append(message)
			} else {
				message = append(m.appendHead(message, kind), m.entries...)
			}
			sent[key] = append(append(sent[key], message...), '|')
			switch kind {
			case KindAck:
				n.acknowledge(&Group{hot: hot{promised: ballot, demotion: new(cluster.Keys), log: log{shard: shard}}}, to, index)
			case KindAppend:
				n.sendPart(n.peers.get(to), shard, &m)
			default:
				n.send(to, message)
			}
			if rapid.IntRange(0, 9).Draw(t, "post") == 0 {
				n.Post()
			}
		}
		n.Post()
		for key := range sent {
			if !bytes.Equal(sent[key], got[key]) {
				t.Fatalf("node %d got other messages than were sent", key.to)
			}
		}
	})
}
