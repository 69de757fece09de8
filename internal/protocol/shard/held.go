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
	// refused has the events that are on their way back from their senders, by digest. They return as new
	// arrivals, so each keeps its first time for as long as it is refused again.
	refused map[uint64]heldReport
}

// heldReport says that events have waited since a time. It counts until another.
type heldReport struct{ since, until time.Duration }

func (s *Set) heardHeld(r *codec.Reader) error {
	var m peerproto.Held
	shard := peerproto.ReadRoute(r).Shard
	m.Read(r)
	switch {
	case r.Err() != nil:
	case m.Key == "" && len(m.Refused) == 0:
		for _, h := range s.homes {
			h.timers.held.note(m, s.env.Now)
		}
	case shard < len(s.seats) && s.seats[shard] != nil && s.seats[shard].timers != nil:
		t := s.seats[shard].timers
		if m.Key == "" {
			t.awaitRefused(m.Since, s.env.Now)
			break
		}
		if m.Since <= t.grace.until { // they may have been refused while this home could not hear of it
			m.Since = 0
		}
		t.held.note(m, s.env.Now)
	}
	return r.Err()
}

// awaitRefused draws out a grace, or one that is to come, until events that were refused at a time have had theirs to come back.
func (t *timers) awaitRefused(at, now time.Duration) {
	if g := &t.grace; now < g.until || now-g.countedAt >= standstill {
		t.refused.add(heldReport{g.cleared, min(at, now) + limits.RefusedLease}, now)
	}
}

// awaitHop holds a key's near deadlines back for a request that was slow to come. Its host's next message, with the commit
// or with events that have come since, takes a round trip, or two if TCP's window is full. A quick host's comes within a deadline's slack.
func (h *home) awaitHop(key string, since, newDeadline time.Duration) {
	now := h.env.Now
	if now-since < limits.DeadlineSlack/4 {
		return
	}
	const step = limits.DeadlineSlack // so that a busy key has few reports
	r := heldReport{since.Truncate(step), (now + min(4*(now-since)+3*step, limits.HeldLease)).Truncate(step)}
	near := func(deadline time.Duration) bool { return deadline != 0 && deadline < r.until }
	if near(newDeadline) || near(h.replica.Latest(key).Deadline) {
		h.timers.held.of(key, now).add(r, now)
	}
}

func (h *held) of(key string, now time.Duration) *heldKey {
	h.prune(now)
	k := h.keys[key]
	if k == nil {
		if h.keys == nil {
			h.keys = map[string]*heldKey{}
		}
		k = &heldKey{}
		h.keys[own(key)] = k
	}
	return k
}

// add keeps only the reports that no other covers.
func (k *heldKey) add(r heldReport, now time.Duration) {
	k.reports = slices.DeleteFunc(k.reports, func(old heldReport) bool { return r.covers(old) || old.until <= now })
	if !slices.ContainsFunc(k.reports, func(old heldReport) bool { return old.covers(r) }) {
		k.reports = append(k.reports, r)
	}
}

func (r heldReport) covers(other heldReport) bool {
	return r.since <= other.since && r.until >= other.until
}

func (h *held) note(m peerproto.Held, now time.Duration) {
	k := h.of(m.Key, now)
	if len(m.Refused)+len(m.Committed) == 0 {
		k.add(heldReport{m.Since, now + limits.HeldLease}, now)
		return
	}
	if k.refused == nil {
		k.refused = map[uint64]heldReport{}
	}
	for _, digest := range m.Refused {
		k.refused[digest] = heldReport{k.refused[digest].bound(m.Since, now), now + limits.RefusedLease}
	}
	for _, digest := range m.Committed {
		delete(k.refused, digest)
	}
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
	for _, r := range k.refused {
		through = r.bound(through, now)
	}
	return through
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
		maps.DeleteFunc(k.refused, func(_ uint64, r heldReport) bool { return now >= r.until })
		return len(k.refused) == 0 && !slices.ContainsFunc(k.reports, func(r heldReport) bool { return now < r.until })
	})
	if len(h.keys) == 0 {
		h.keys = nil
	}
}
