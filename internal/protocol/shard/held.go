package shard

import (
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/protocol/peerproto"
)

// held has the keys whose events wait at hosts. No deadline fires that such an event came in time for.
// Earlier deadlines do, and each report lapses, so neither a busy key nor a host that has died keeps a gap from timing out.
type held struct {
	keys     map[string]*heldKey // "" stands for all
	prunedAt time.Duration
}

type heldKey struct {
	reports []heldReport
	// refused stands for events that are on their way back from their senders. They return as new
	// arrivals, so it keeps the first time for as long as one refusal follows another.
	refused heldReport
}

// heldReport says that events have waited since a time. It counts until another.
type heldReport struct{ since, until time.Duration }

func (s *Set) heardHeld(r *codec.Reader) error {
	var m peerproto.Held
	shard := peerproto.ReadRoute(r).Shard
	m.Read(r)
	switch {
	case r.Err() != nil:
	case m.Key == "":
		for _, h := range s.homes {
			h.timers.held.note(m, s.env.Now)
		}
	case shard < len(s.seats) && s.seats[shard] != nil && s.seats[shard].timers != nil:
		t := s.seats[shard].timers
		if m.Since <= t.grace.until { // they may have been refused while this home could not hear of it
			m.Since = 0
		}
		t.held.note(m, s.env.Now)
	}
	return r.Err()
}

func (h *held) note(m peerproto.Held, now time.Duration) {
	h.prune(now)
	k := h.keys[m.Key]
	if k == nil {
		if h.keys == nil {
			h.keys = map[string]*heldKey{}
		}
		k = &heldKey{}
		h.keys[own(m.Key)] = k
	}
	if !m.Refused {
		k.reports = slices.DeleteFunc(k.reports, func(r heldReport) bool { return r.since >= m.Since || r.until <= now })
		k.reports = append(k.reports, heldReport{m.Since, now + limits.HeldLease})
		return
	}
	since := m.Since
	if now < k.refused.until {
		since = min(since, k.refused.since)
	}
	k.refused = heldReport{since, now + limits.RefusedLease}
}

// bound lowers the time up to which a key's deadlines may fire.
func (h *held) bound(key string, through, now time.Duration) time.Duration {
	return h.keys[key].bound(h.keys[""].bound(through, now), now)
}

func (k *heldKey) bound(through, now time.Duration) time.Duration {
	if k == nil {
		return through
	}
	for _, r := range k.reports {
		through = r.bound(through, now)
	}
	return k.refused.bound(through, now)
}

func (r heldReport) bound(through, now time.Duration) time.Duration {
	if now < r.until {
		return min(through, r.since)
	}
	return through
}

// prune forgets the keys whose reports have all lapsed.
func (h *held) prune(now time.Duration) {
	if len(h.keys) == 0 || now-h.prunedAt < limits.HeldLease {
		return
	}
	h.prunedAt = now
	maps.DeleteFunc(h.keys, func(_ string, k *heldKey) bool {
		return now >= k.refused.until && (len(k.reports) == 0 || now >= k.reports[len(k.reports)-1].until)
	})
	if len(h.keys) == 0 {
		h.keys = nil
	}
}
