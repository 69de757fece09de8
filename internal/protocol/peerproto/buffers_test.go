package peerproto

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
)

func TestFramesKeepTheirMessagesAsTheyChangeBuffers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var lane, node Outbox
	for range 20 {
		var sent, got [4][]byte
		for i := range random.IntN(300) {
			to, message := 1+random.IntN(3), bytes.Repeat([]byte{byte(i)}, 1+random.IntN(1<<random.IntN(20)))
			lane.Send(cluster.NodeID(to), message)
			if sent[to] = codec.Bytes(sent[to], message); i%50 == 0 {
				lane.MoveTo(&node)
			}
		}
		lane.MoveTo(&node)
		node.Drain(func(to cluster.NodeID, frame []byte) {
			r := codec.NewReader(frame[1:])
			ReadHeader(&r)
			got[to] = append(got[to], r.Rest()...)
		})
		for to := range sent {
			if !bytes.Equal(got[to], sent[to]) {
				t.Fatalf("node %d got %d bytes that differ from the %d that were sent", to, len(got[to]), len(sent[to]))
			}
		}
	}
}
