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

// In each period, a lane looks at so many seats, or at so many of their counts.
const warmEvery, warmSeats, warmCounts = time.Second, 64, 4096

// warming has the rules of the monitors that lie here compiled before an event needs them. Keys hash to shards,
// so those are a sample of the ones that may come to this node.
type warming struct {
	at     time.Duration
	next   int
	newest uint64 // the version at that time
}

func (s *Set) warmRules() {
	w := &s.warming
	if s.env.NewestRules() < 2 || w.newest == s.env.NewestRules() && s.env.Now >= w.at && s.env.Now < w.at+warmEvery {
		return
	}
	w.at, w.newest = s.env.Now, s.env.NewestRules()
	for looked, seats, counts := 0, 0, 0; looked < len(s.seats) && seats < warmSeats && counts < warmCounts; looked++ {
		w.next = (w.next + 1) % len(s.seats)
		if st := s.seats[w.next]; st != nil {
			for _, count := range st.replica.Counts() {
				if counts++; count.Live() > 0 {
					s.env.WarmRules(count.Rules)
					s.env.WarmRules(s.env.View.DueEdition(count.Entity, count.Rules))
				}
			}
			seats++
		}
	}
}
