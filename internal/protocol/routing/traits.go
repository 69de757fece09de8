package routing

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replication"
)

// traits is what routing needs to know of a message, or of any among several.
type traits uint8

const (
	asks    traits = 1 << iota // its receiver owes its sender an answer
	answers                    // it shows that its sender hears its receiver
)

// traitsOf joins the traits of the messages that a node has sent in one frame.
func traitsOf(from cluster.NodeID, messages []byte) (all traits) {
	for r := codec.NewReader(messages); r.Len() > 0; {
		if message := r.Bytes(); len(message) > 0 {
			all |= messageTraits(from, message)
		}
	}
	return all
}

func messageTraits(from cluster.NodeID, message []byte) traits {
	r := codec.NewReader(message[1:])
	switch message[0] {
	case peerproto.KindReplication:
		switch replication.KindOf(message) {
		case replication.KindAppend, replication.KindJoin, replication.KindPrepare, replication.KindPing:
			return asks
		case replication.KindHandOver, replication.KindInquire:
			return 0
		}
		return answers
	case peerproto.KindSummon:
		var m peerproto.Summon
		peerproto.ReadRoute(&r)
		m.Read(&r)
		if m.Host != from || m.Hold {
			return 0
		}
		return asks
	case peerproto.KindPage:
		var m peerproto.Page
		m.Read(&r)
		if m.Answer {
			return answers
		}
	case peerproto.KindCommit, peerproto.KindAskPieces, peerproto.KindLookup, peerproto.KindFence, peerproto.KindRead,
		peerproto.KindSurvey, peerproto.KindChunk, peerproto.KindProbe, peerproto.KindFetch:
		return asks
	case peerproto.KindGrant, peerproto.KindDone, peerproto.KindPieces, peerproto.KindFound, peerproto.KindFenced,
		peerproto.KindSurveyed, peerproto.KindCopied, peerproto.KindPosition, peerproto.KindStates:
		return answers
	}
	return 0
}
