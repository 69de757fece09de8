package shard

import (
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// takesOldRules reports whether a commit gives a monitor rules that have been replaced, and so may be about to be freed.
// A put for existing keys is not while it is in its set's history.
func (h *home) takesOldRules(c *peerproto.Commit, old *replica.Record) bool {
	if c.Base == 0 {
		return c.Rules < h.set.birthRules()
	}
	if c.Rules == old.Rules {
		return false
	}
	entity, _ := cluster.SplitKey(c.Key)
	latest := rulebook.Latest(c.Rules)
	return latest+rulebook.MaxHistory <= h.set.birthRules() && (h.set.lacksRules() || latest != h.env.View.AmendedIn(entity))
}

// Only a host can give a monitor the rules of a put for existing keys, and only with its own events, since delegations
// are trimmed for the old ones. So a crowded monitor gets a lease with no delegations. It can't take new rules while
// events wait in it, so such leases are repeated, ever more rarely.
const firstAdoptionRest, longestAdoptionRest = 10 * time.Millisecond, 2 * time.Second

// adoption is when a wait queue may next have such a lease.
type adoption struct{ tryAt, rest time.Duration }

func (h *home) owesAdoption(t *waitQueue, rec *replica.Record) bool {
	if len(h.env.View.Amendments) == 0 || h.env.Now < t.tryAt {
		return false
	}
	entity, _ := cluster.SplitKey(t.key)
	return h.env.View.AmendedIn(entity) > rulebook.Latest(rec.Rules)
}

// noteAdoption follows a host's commit. If that has changed the rules, the waiting hosts are asked for new delegations.
func (h *home) noteAdoption(t *waitQueue, old *replica.Record, rules uint64) {
	if rules == old.Rules && h.owesAdoption(t, old) {
		t.rest = min(max(2*t.rest, firstAdoptionRest), longestAdoptionRest)
		t.tryAt = h.env.Now + t.rest
	} else if rules != old.Rules {
		t.adoption = adoption{}
	}
	for _, p := range t.contenders {
		if p.delegation != nil && p.delegation.Rules != rules {
			p.delegation = nil
			h.invite(t.key, rules, p.leaseRequest)
		}
	}
}

// In each period, a lane looks at so many seats, or at so many of their counts.
const warmEvery, warmSeats, warmCounts = time.Second, 64, 4096

// warming has the rules of the monitors that lie here compiled before an event needs them. Keys hash to shards,
// so those are a sample of the ones that may come to this node.
type warming struct {
	at   time.Duration
	next int
}

func (s *Set) warmRules() {
	w := &s.warming
	if s.env.NewestRules() < 2 || s.env.Now >= w.at && s.env.Now < w.at+warmEvery {
		return
	}
	w.at = s.env.Now
	for looked, seats, counts := 0, 0, 0; looked < len(s.seats) && seats < warmSeats && counts < warmCounts; looked++ {
		w.next = (w.next + 1) % len(s.seats)
		if st := s.seats[w.next]; st != nil {
			for _, count := range st.replica.Counts() {
				if counts++; count.Live() > 0 {
					s.env.WarmRules(count.Rules)
				}
			}
			seats++
		}
	}
}
