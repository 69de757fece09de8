package host

import (
	"time"

	"rove.example/rove/internal/protocol/env"
)

// silence is what a shard has left unanswered under its present leader.
type silence struct {
	serial uint32
	owes   bool
	parked bool // a visit waits for its next answer
	// The first and the last visit since the shard's last answer started at these times.
	first, last time.Duration
}

// silences has them by shard.
type silences []silence

// fit gives each shard a fresh start with each leader.
func (s *silences) fit(leaders []env.Leader) {
	if len(*s) != len(leaders) {
		*s = make(silences, len(leaders))
	}
	for i, l := range leaders {
		if (*s)[i].serial != l.Serial {
			(*s)[i] = silence{serial: l.Serial}
		}
	}
}

func (s *silence) asked(now time.Duration) {
	if s.last = now; !s.owes {
		s.owes, s.first = true, now
	}
}

// lapsed reports whether all the visits to the shard have been given up.
func (s *silence) lapsed(now time.Duration) bool { return now-s.last >= giveUpAfter }

// silent reports whether the shard has owed an answer for so long that it has probably stalled.
// In a crowded cluster one that has lapsed does not count: its next visit waits in line like any other.
func (h *Host) silent(shard int) bool {
	s, now := &h.silences[shard], h.env.Now
	return s.owes && now-s.first >= h.window.silentAfter(now) && (!h.window.crowded(now) || !s.lapsed(now))
}

// trySilent starts a visit to a silent shard if there is a place for it, and otherwise parks it.
// A shard that has lapsed gets one even in a full window, or nobody would see it recover.
func (h *Host) trySilent(s *stay) {
	w, now := &h.window, h.env.Now
	if w.hasRoomForSilent() || !w.crowded(now) && h.silences[s.shard].lapsed(now) {
		h.enter(s, &w.usedBySilent)
	} else {
		s.phase, h.silences[s.shard].parked = parked, true
	}
}

// heard notes a shard's answer.
func (h *Host) heard(shard int) {
	s := &h.silences[shard]
	h.mayUnpark = h.mayUnpark || s.parked
	s.owes, s.parked = false, false
}

func (h *Host) serving(shard int) bool { return h.env.Leaders()[shard].Normal }

// unpark puts the parked visits of working shards back in line.
func (h *Host) unpark() {
	h.mayUnpark = false
	for _, s := range h.stays.busy {
		if s.phase == parked && h.serving(s.shard) && !h.silent(s.shard) {
			s.phase = starting
			h.line.add(place{stay: s.stay})
		}
	}
}
