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
	urgent                     // a verdict or a reader may be waiting for it
	pinned                     // it passes no relay
)

const (
	// largestRelayed is the largest frame that passes a relay. A larger one costs more in bytes than in packets.
	largestRelayed = 8 << 10
	// settled is traits to which further messages can add nothing that matters.
	settled = asks | answers | pinned
)

// traitsOf joins the traits of the messages in one frame.
func traitsOf(messages []byte) (all traits) {
	if len(messages) > largestRelayed {
		all = pinned
	}
	for r := codec.NewReader(messages); r.Len() > 0 && all&settled != settled; {
		if message := r.Bytes(); len(message) > 0 {
			all |= messageTraits(message, all&pinned == 0)
		}
	}
	return all
}

// messageTraits may leave out urgent unless that is wanted.
func messageTraits(message []byte, wantUrgent bool) traits {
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
	case peerproto.KindCommit:
		if wantUrgent && !peerproto.IsDeferrable(message) {
			return asks | urgent
		}
		return asks
	case peerproto.KindAcquire:
		var m peerproto.Acquire
		peerproto.ReadRoute(&r)
		m.Read(&r)
		if m.Hold {
			return urgent
		}
		return asks | urgent
	case peerproto.KindPage:
		var m peerproto.Page
		m.Read(&r)
		if m.Answer {
			return answers | urgent
		}
	case peerproto.KindDone:
		return answers
	case peerproto.KindMoved, peerproto.KindWatching, peerproto.KindClaim, peerproto.KindWatermark:
		return 0
	case peerproto.KindAppeal, peerproto.KindRedirect, peerproto.KindOffer, peerproto.KindPull:
		return pinned
	case peerproto.KindKeyChunk, peerproto.KindProbe, peerproto.KindFetch:
		return pinned | asks
	case peerproto.KindKeyCopied, peerproto.KindChunk, peerproto.KindPosition, peerproto.KindStates:
		return pinned | answers
	case peerproto.KindAskPieces, peerproto.KindLookup, peerproto.KindBarrier, peerproto.KindRead, peerproto.KindSurvey:
		return asks | urgent
	case peerproto.KindGrant, peerproto.KindPieces, peerproto.KindFound, peerproto.KindBarrierReply, peerproto.KindSurveyed:
		return answers | urgent
	}
	return urgent
}
