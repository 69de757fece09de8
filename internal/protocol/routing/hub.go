package routing

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// journal/relays.md has the measurements behind these limits.
const (
	// In a smaller cluster most messages ride in replication's frames, and relays would be most of the peers.
	fewestNodes = 32
	// A node becomes a hub once its own frames, sent and received, would be busyFrames a second without relays.
	// The urgent ones pass relays too if they alone are urgentFrames, or are three quarters of all.
	busyFrames, urgentFrames = 4000, 7000
	// A node whose packets cost more than those limits assume never reaches them: its iterations grow long
	// instead, and batch. So it is strained once they have strainedFrames each.
	strainedFrames = 20
	// Homes share the commits evenly, so a node's own tell it how busy the others are. Unbatched, an average node has
	// four frames for each, and a hub needs outstandingFrames. Among equals, however short of time, polls only add to everyone's work.
	outstandingFrames = 12
	// Each count moves the rate of commits by this fraction of the way, so that a stall makes no hub.
	riseSteps, fallSteps = 4, 64
	// A hub takes enough relays that each gets about relayFrames a second at most, and has relayPeers to tell if another fails.
	relayFrames, relayPeers = 4000, 128
	// Frames are counted over countFor. A hub gives up relays after calmFor in which half as many frames again would not need them.
	countFor = 40 * time.Millisecond
	calmFor  = 500 * time.Millisecond
	// A node is crowded for crowdFor once it has met, within that long, so many others that are about as busy, while short of relays.
	crowd    = 6
	crowdFor = 2 * time.Second
)

// scope says which of a node's frames pass relays. Those with the trait pinned never do.
type scope uint8

const (
	noFrames scope = iota
	unhurriedFrames
	allFrames
)

func (s scope) covers(t traits) bool { return s == allFrames || s == unhurriedFrames && t&urgent == 0 }

// demand is the frames that could pass relays, sent and received, and the iterations that handled them.
type demand struct{ frames, urgent, iterations int }

func (d demand) strained() bool { return d.frames >= max(strainedFrames*d.iterations, busyFrames/2) }

// hub decides whether this node has more frames than it can afford.
type hub struct {
	scope scope

	counted   demand // since countedAt
	countedAt time.Duration
	// For a second: by the last count, and by the lesser of the last two, so that one listing makes no hub.
	last, steady demand
	strainedAt   int           // frames a second, or 0
	neededAt     time.Duration // when the present scope and relays last were

	commits    uint64 // as home, at countedAt
	commitRate int    // a second

	busy         []cluster.NodeID // met since busySince
	busySince    time.Duration
	crowdedUntil time.Duration
}

func (h *hub) count(t traits) {
	h.counted.frames++
	if t&urgent != 0 {
		h.counted.urgent++
	}
}

func (h *hub) endCount(now time.Duration, commits uint64) {
	perSecond := func(n int) int { return int(time.Duration(n) * time.Second / (now - h.countedAt)) }
	rate, steps := perSecond(int(commits-h.commits)), fallSteps
	if rate > h.commitRate {
		steps = riseSteps
	}
	h.commits, h.commitRate = commits, (h.commitRate*(steps-1)+rate)/steps
	last := demand{perSecond(h.counted.frames), perSecond(h.counted.urgent), perSecond(h.counted.iterations)}
	h.steady = demand{min(last.frames, h.last.frames), min(last.urgent, h.last.urgent), max(last.iterations, h.last.iterations)}
	h.counted, h.last, h.countedAt = demand{}, last, now
	if h.strainedAt == 0 && h.steady.strained() {
		h.strainedAt = h.steady.frames
	}
}

// tooBusy reports whether a node with so many frames of its own should be spared this one's.
func (h *hub) tooBusy(frames int) bool {
	return frames >= min(max(h.steady.frames, busyFrames)/2, busyFrames)
}

func (h *hub) noteBusy(node cluster.NodeID, now time.Duration) {
	if now-h.busySince >= crowdFor {
		h.busy, h.busySince = h.busy[:0], now
	}
	if !slices.Contains(h.busy, node) {
		h.busy = append(h.busy, node)
	}
	if len(h.busy) >= crowd {
		h.crowdedUntil = now + crowdFor
	}
}

// outstanding reports whether so many frames a second are far more than most nodes have.
func (h *hub) outstanding(frames int) bool { return frames >= outstandingFrames*h.commitRate }

// needs returns the scope and the number of relays for so many frames a second.
func (h *hub) needs(frames, urgent, nodes int) (scope, int) {
	s, relayed := unhurriedFrames, frames-urgent
	switch {
	case !h.outstanding(frames):
		return noFrames, 0
	case h.strainedAt > 0 && frames >= h.strainedAt, urgent >= urgentFrames, frames >= busyFrames && urgent >= frames*3/4:
		s, relayed = allFrames, frames
	case frames < busyFrames:
		return noFrames, 0
	}
	relays := 2
	for relays < columns && (relayed > relays*relayFrames || nodes > relays*relayPeers) {
		relays *= 2
	}
	return s, relays
}

func (r *Router) tickHub() {
	h, now, have, nodes := &r.hub, r.env.Now, len(r.relays.slots), len(r.env.View.Nodes)
	if now-h.countedAt < countFor {
		return
	}
	h.endCount(now, r.env.Stats.Commits)
	scope, relays := h.needs(h.steady.frames, h.steady.urgent, nodes)
	ample, ampleRelays := h.needs(h.last.frames*3/2, h.last.urgent*3/2, nodes)
	if h.last.strained() && h.outstanding(h.last.frames*2) || ample >= h.scope && ampleRelays >= have {
		h.neededAt = now
	}
	if now-h.neededAt < calmFor {
		scope, relays = max(scope, h.scope), max(relays, have)
	}
	if scope != allFrames {
		h.strainedAt = 0
	}
	if nodes < fewestNodes || now < h.crowdedUntil { // among equals a relay only moves the work, and adds to it
		scope, relays = noFrames, 0
	}
	if scope != h.scope || relays != len(r.relays.slots) {
		h.scope, h.neededAt = scope, now
		r.keepRelays(relays)
	}
}
