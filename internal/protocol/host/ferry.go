package host

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/forecast"
	"rove.example/rove/internal/protocol/peerproto"
)

// A request goes by ferry if nobody waits for it, and homes have said that nobody soon will. It goes so only once:
// an operation that is late, refused or awaited after all is direct from then on. See journal/ferry.md.
const (
	// Ferried operations take no place under the limit, so none is begun while maxFerried operations are under way.
	maxFerried = 4096
	// A larger commit costs more in bytes, which the ferry sends three times, than in packets.
	largestFerried = 2 << 10
	// A ferried request is late after so many rounds, and a commit after the longest deferral more.
	lateRounds = 4
	// A host that is behind finds them all late, and to send all those direct would keep it so. A tick sends so many.
	latePerTick = 1
	// A home's advice holds for adviceFor.
	adviceFor = 10 * time.Second
)

type ferrying struct {
	untilByType [256]time.Duration
	idleUntil   time.Duration // no host is advised to use it
	late        int           // sent direct in this tick

	// nudged has the hashes of the last keys that were nudged while no event of theirs was here.
	nudged     [32]uint32
	nextNudged int
}

func (f *ferrying) takeAdvice(advice peerproto.Advice, eventType uint16, now time.Duration) {
	switch until := &f.untilByType[uint8(eventType)]; advice {
	case peerproto.TakeFerry:
		*until, f.idleUntil = now+adviceFor, 0
	case peerproto.StayDirect:
		*until, f.idleUntil = 0, 0
	case peerproto.NoFerry:
		*until, f.idleUntil = 0, now+time.Second
	}
}

// isPatient reports whether nobody waits for any of an operation's events, or soon will.
func (h *Host) isPatient(s *resident) bool {
	last := s.events[len(s.events)-1].event()
	return h.env.Now >= h.ferrying.idleUntil && h.env.Now < h.ferrying.untilByType[uint8(forecast.TypeOf(last.Entity, last.Type))] &&
		!h.mayDecide(s) && !s.senderWaits()
}

// isDistant reports whether even the quickest commits take so long that carriers would not wait for a frame.
// Beside hubs it can't tell, and only the ferry would relieve those.
func (h *Host) isDistant() bool {
	return len(h.env.Leeways) == 0 && min(h.commitTime(), h.limiter.quickest) > limits.FerryRound
}

// chooseWay is due before each request of an operation.
func (h *Host) chooseWay(s *resident) {
	if s.ferried { // this is a repeat, and the wait so far says nothing of the load
		s.committedAt, s.commit.Deferrable, s.direct = h.env.Now, false, true
	}
	plain := s.phase == acquiring && s.delegation == nil && !s.needsLease() ||
		s.phase == committing && len(s.commit.Verdicts) == 0 && s.commit.Bytes() <= largestFerried
	s.direct = s.direct || !plain || s.crowded || s.large() || !h.isPatient(s) || h.ferrying.wasNudged(s.hash)
	if s.ferried = !s.direct && len(h.residents.busy) <= h.env.Share(maxFerried) && h.answering(s) && !h.isDistant(); s.ferried {
		s.commit.Deferrable, h.deferredAt = true, h.env.Now+lateRounds*limits.FerryRound
		s.freePlace()
	}
	if s.phase == committing && h.env.Now >= h.ferrying.idleUntil && h.env.HasFerry() {
		h.nudgePast(s)
	}
}

// missedFerry reports whether a request should be sent again at once, since the ferry may have lost it.
func (h *Host) missedFerry(s *resident) bool {
	wait := lateRounds*limits.FerryRound + lateFactor*h.commitTime()
	if s.phase == committing {
		wait += limits.LongestDeferral / 2
	}
	if !s.ferried || h.env.Now-s.sentAt < wait || h.ferrying.late >= latePerTick {
		return false
	}
	h.ferrying.late++
	h.env.Stats.FerriedLate++
	return true
}

// nudgePast hurries the hosts whose events those of a commit wait for, in case they are on the ferry.
func (h *Host) nudgePast(s *resident) {
	for i := range s.events[:s.folded] {
		w := &s.events[i]
		last := cluster.NodeID(w.event().Hint)
		if w.moreWaiting <= 0 || w.hasNudged || last == h.env.Self() || !h.env.View.Node(last).Working() {
			continue
		}
		w.hasNudged = true
		h.env.Stats.Nudges++
		_, route := h.env.Route(s.shard)
		h.env.ShareLeader(last, s.shard)
		h.env.Out.Send(last, append(route.Append(h.env.Out.Scratch(), peerproto.KindNudge), s.key()...))
	}
}

// nudged hears that another host's event waits for this one's.
func (h *Host) nudged(key string) {
	s, f := h.residents.find(key), &h.ferrying
	if s == nil || s.operation == nil {
		f.nudged[f.nextNudged], f.nextNudged = hashKey(key), (f.nextNudged+1)%len(f.nudged)
		return
	}
	if s.direct = true; s.ferried {
		h.leaveFerry(s)
	}
}

func (f *ferrying) wasNudged(hash uint32) bool {
	i := slices.Index(f.nudged[:], hash)
	if i >= 0 {
		f.nudged[i] = 0
	}
	return i >= 0
}

// leaveFerry repeats a request that someone has begun to wait for.
func (h *Host) leaveFerry(s *resident) {
	h.sendHome(s)
	if s.phase == committing { // it may have arrived, and been kept back
		h.env.Out.Send(s.sentTo, []byte{peerproto.KindHurry})
	}
}
