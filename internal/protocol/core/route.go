package core

import (
	"fmt"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// receiveMessage hands a message to the part of the node that reads its kind.
func (c *Core) receiveMessage(from cluster.NodeID, message []byte) error {
	switch message[0] {
	case peerproto.KindAcquire, peerproto.KindCommit, peerproto.KindAskPieces,
		peerproto.KindLookup, peerproto.KindBarrier, peerproto.KindRead, peerproto.KindSurvey,
		peerproto.KindDrops, peerproto.KindAskKept, peerproto.KindSeen,
		peerproto.KindReplication, peerproto.KindAppeal, peerproto.KindWatching, peerproto.KindChunk, peerproto.KindCopied,
		peerproto.KindProbe, peerproto.KindPosition, peerproto.KindFetch, peerproto.KindStates, peerproto.KindStrays, peerproto.KindAdopted:
		return c.shards.Receive(from, message)
	case peerproto.KindReadNote:
		return c.shards.Receive(from, message)
	case peerproto.KindClaim, peerproto.KindQuestion, peerproto.KindReply:
		return c.notes.Receive(from, message)
	case peerproto.KindRedirect:
		var m peerproto.Redirect
		r := codec.NewReader(message[1:])
		m.Read(&r)
		if r.Err() == nil {
			c.env.Redirected(&m)
		}
		return r.Err()
	case peerproto.KindHurry:
		c.shards.Hurry()
		return nil
	case peerproto.KindWatermark:
		return c.env.Watermarks.Receive(c.moment(), from, message[1:])
	case peerproto.KindGrant, peerproto.KindMoved, peerproto.KindDone, peerproto.KindPieces:
		return c.host.Receive(message)
	case peerproto.KindFound, peerproto.KindBarrierReply, peerproto.KindPage, peerproto.KindSurveyed, peerproto.KindErrandDone:
		return c.calls.Receive(message)
	}
	return fmt.Errorf("node %d sent a message of unknown kind %d", from, message[0])
}

// replay hands a WAL record to the part of the node that wrote it. The shards refuse any kind that is not theirs.
func (c *Core) replay(record []byte) error {
	if len(record) > 0 && record[0] >= recordControlState && record[0] <= recordNoText {
		c.disk.keep(record)
		return nil
	}
	return c.shards.Replay(record)
}
