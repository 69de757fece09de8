package routing

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replication"
)

// traits is what routing needs to know of a message, or of any among several.
type traits uint8

const (
	asks    traits = 1 << iota // its receiver owes its sender an answer
	answers                    // it shows that its sender hears its receiver
	pinned                     // it never goes through gateways
	loose                      // it may
)

// largestForwarded is the largest frame that goes through gateways. A larger one costs more in bytes than in packets.
const largestForwarded = 8 << 10

// traitsOf joins the traits of the messages in one frame.
func traitsOf(messages []byte) (all traits) {
	var never traits
	if len(messages) > largestForwarded {
		all, never = pinned, loose
	}
	for r := codec.NewReader(messages); r.Len() > 0 && all|never != asks|answers|pinned|loose; {
		all |= traitsOfOne(r.Bytes())
	}
	return all &^ never
}

func traitsOfOne(message []byte) traits {
	if len(message) == 0 || len(message) > 1 && message[0] == peerproto.KindHurry { // it goes whichever way the others do
		return 0
	}
	t := messageTraits(message)
	if t&pinned == 0 {
		t |= loose
	}
	return t
}

func messageTraits(message []byte) traits {
	r := codec.NewReader(message[1:])
	switch message[0] {
	case peerproto.KindReplication:
		switch replication.KindOf(message) {
		case replication.KindAppend, replication.KindJoin, replication.KindPrepare, replication.KindPing:
			return pinned | asks
		case replication.KindHandOver, replication.KindInquire:
			return pinned
		}
		return pinned | answers
	case peerproto.KindAcquire:
		var m peerproto.Acquire
		peerproto.ReadRoute(&r)
		m.Read(&r)
		if m.Hold {
			return 0
		}
		return asks
	case peerproto.KindRead:
		var m peerproto.Read
		peerproto.ReadRoute(&r)
		if m.Read(&r); m.Limit > 0 { // otherwise it only holds verdicts
			return asks
		}
	case peerproto.KindPage:
		var m peerproto.Page
		m.Read(&r)
		if m.Answer {
			return answers
		}
	case peerproto.KindOffer, peerproto.KindPull:
		return pinned
	case peerproto.KindKeyChunk, peerproto.KindProbe, peerproto.KindFetch:
		return pinned | asks
	case peerproto.KindKeyCopied, peerproto.KindChunk, peerproto.KindPosition, peerproto.KindStates:
		return pinned | answers
	case peerproto.KindCommit, peerproto.KindAskPieces, peerproto.KindLookup, peerproto.KindBarrier, peerproto.KindSurvey:
		return asks
	case peerproto.KindDone, peerproto.KindGrant, peerproto.KindPieces, peerproto.KindFound, peerproto.KindBarrierReply, peerproto.KindSurveyed:
		return answers
	}
	return 0
}
