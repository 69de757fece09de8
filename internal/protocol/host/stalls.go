package host

import (
	"math"
	"slices"
	"time"

	"rove.example/rove/internal/protocol/env"
)

const (
	// minSilence is how long a shard must serve nothing of what it was sent, to count as stalled.
	// It is silenceTimes the longest of the latest commits if that is more, up to maxSilence. That one is halved in each longestFor.
	minSilence, maxSilence   = 250 * time.Millisecond, 2 * maxTarget
	silenceTimes, longestFor = 3, time.Second
	// In that time, a host probes minProbes stalled shards. If others answer, it probes one for each probeShare places of its limit.
	// Each stall that ends allows probeGrowth more.
	minProbes, probeShare, probeGrowth = 8, 4, 2
	// While more than manyWaiting events wait here, a shard that has been stalled for longStall keeps none of a stream's for long.
	manyWaiting, longStall = 2048, time.Second
)

// stalls knows the shards that don't answer, whatever the view says of them. Their new operations are parked and take no places, but
// for a probe now and then. Those in flight keep theirs until they are overtaken, since a sudden overload looks just the same.
// A stall ends with the first event that the shard serves, or with a new leader.
type stalls struct {
	shards []shardStall
	ended  bool // one has, and its operations are still parked

	longest, servedAt, tickedAt time.Duration
	probes                      float64 // that may be sent now
}

type shardStall struct {
	stalled                   bool
	serial                    uint32 // of its leader
	since, servedAt, probedAt time.Duration
}

func (t *stalls) of(shard int) *shardStall {
	if shard >= len(t.shards) {
		t.shards = append(t.shards, make([]shardStall, shard+1-len(t.shards))...)
	}
	return &t.shards[shard]
}

func (t *stalls) served(shard int, took, now time.Duration) {
	s := t.of(shard)
	if s.stalled {
		t.ended, t.probes = true, t.probes+probeGrowth
	}
	t.servedAt, t.longest = now, max(t.longest, took)
	s.stalled, s.servedAt = false, now
}

// leadersChanged ends the stalls of shards that have a new leader.
func (t *stalls) leadersChanged(leaders []env.Leader) {
	for i := range t.shards[:min(len(t.shards), len(leaders))] {
		s := &t.shards[i]
		s.stalled = s.stalled && s.serial == leaders[i].Serial
	}
}

// silence is well over the time that a shard takes to answer. An overloaded one is slow, and must keep its places.
func (t *stalls) silence() time.Duration {
	return min(max(minSilence, silenceTimes*t.longest), maxSilence)
}

func (t *stalls) tick(now time.Duration, limit int) {
	passed, most := float64(now-t.tickedAt), float64(minProbes)
	if now-t.servedAt < t.silence() {
		most = max(most, float64(limit/probeShare))
	}
	t.tickedAt, t.longest = now, time.Duration(float64(t.longest)*math.Exp2(-passed/float64(longestFor)))
	t.probes = min(t.probes+most*passed/float64(t.silence()), most)
}

// waited is how long an operation's request has had no answer.
func (v *operation) waited(now time.Duration) time.Duration {
	return now - max(v.startedAt, v.committedAt)
}

func (h *Host) answering(shard int) bool { return h.serving(shard) && !h.stalls.of(shard).stalled }

// mayProbe reports whether an operation may be sent to a stalled shard.
func (h *Host) mayProbe(shard int) bool {
	return h.stalls.probes >= 1 && h.serving(shard) && h.env.Now-h.stalls.of(shard).probedAt >= h.stalls.silence()
}

// startStalled sends an operation as a probe, or parks it.
func (h *Host) startStalled(s *resident) {
	s.startedAt = h.env.Now
	if !h.mayProbe(s.shard) {
		s.phase = parked
		return
	}
	h.stalls.probes--
	h.stalls.of(s.shard).probedAt = h.env.Now
	h.start(s)
}

// watchStall is due on each tick for an operation. It may end it.
func (h *Host) watchStall(s *resident) {
	if s.phase != parked && s.phase != acquiring && s.phase != committing {
		return
	}
	now, shard := h.env.Now, h.stalls.of(s.shard)
	unanswered := min(s.waited(now), now-shard.servedAt) >= h.stalls.silence()
	if unanswered && !shard.stalled {
		shard.stalled, shard.since, shard.serial = true, now, h.env.Leaders()[s.shard].Serial
	}
	if !shard.stalled {
		return
	}
	switch {
	case s.phase == parked && h.mayProbe(s.shard):
		s.phase = starting
		h.startStalled(s)
	case unanswered && now-shard.since >= longStall && h.env.Stats.EventsWaiting > manyWaiting:
		h.returnUnsent(s)
	}
}

// returnUnsent tells streams to try again with the events that have not left this node. They would fill their clients' windows.
func (h *Host) returnUnsent(s *resident) {
	sent := 0
	if s.phase != parked {
		sent = max(1, s.folded)
	}
	if s.delegation != nil {
		sent = max(sent, s.delegation.Count)
	}
	sent = min(sent, len(s.events))
	if !slices.ContainsFunc(s.events[sent:], func(w waiting) bool { return w.batch.sender != nil }) {
		return
	}
	kept := slices.DeleteFunc(s.events[sent:], func(w waiting) bool {
		if w.batch.sender != nil {
			h.retry(s, &w)
		}
		return w.batch.sender != nil
	})
	if s.events = s.events[:sent+len(kept)]; len(s.events) == 0 {
		h.endOperation(s, false)
	}
}

// unpark readies the operations of the shards whose stall has ended.
func (h *Host) unpark() {
	if !h.stalls.ended {
		return
	}
	h.stalls.ended = false
	for _, b := range h.residents.busy {
		if s := b.resident; s.phase == parked && h.answering(s.shard) {
			s.phase = starting
			h.ready.push(s)
		}
	}
}
