package scenario

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/audit"
)

// canaries are keys that keep hopping between healthy nodes, one event to a
// post. Their waits are the cluster's alone, with no sender's timeout in them.
type canaries struct {
	affected, unaffected int
	round                atomic.Pointer[round]
	stopped              atomic.Bool
	flying               sync.WaitGroup
}

// round holds the waits of the events that were first sent in one stretch of time.
type round struct{ affected, others, all audit.Waits }

// releaseCanaries starts keys that avoid some nodes. One is affected if such a node
// is its host at the start, or stores anything of it.
func (s *stage) releaseCanaries(avoided ...*local.Node) *canaries {
	c := &canaries{}
	c.round.Store(&round{})
	keys, all, healthy := s.newKeys(pick(s, 12, 60)), s.nodes(), s.others(avoided...)
	var histories []*audit.History
	for i, key := range keys {
		if len(healthy) > 0 {
			s.send(all[i%len(all)].Client(), step(key, "pinged", 1))
			histories = append(histories, s.History(key))
		}
	}
	s.survey(histories, func(h *audit.History, m schema.Monitor) {
		involved := slices.Concat(m.Holders, m.Witnesses, []string{m.Host})
		affected := slices.ContainsFunc(avoided, func(n *local.Node) bool { return slices.Contains(involved, n.Name) })
		if affected {
			c.affected++
		} else {
			c.unaffected++
		}
		// Each starts at its own moment, so that some are in the middle of a hop when a fault strikes.
		interval := pick(s, 200*time.Millisecond, 100*time.Millisecond)
		delay := interval * time.Duration(slices.Index(keys, h.Key)) / time.Duration(len(keys))
		c.flying.Go(func() {
			s.sleep(delay)
			for seq := 2; !c.stopped.Load() && s.ctx.Err() == nil; seq++ {
				began, r := time.Now(), c.round.Load()
				s.send(healthy[(seq+int(delay))%len(healthy)].Client(), step(h.Key, "pinged", seq))
				r.add(time.Since(began), affected)
				s.sleep(interval)
			}
		})
	})
	return c
}

func (r *round) add(wait time.Duration, affected bool) {
	r.all.Add(wait)
	if affected {
		r.affected.Add(wait)
	} else {
		r.others.Add(wait)
	}
}

// nextRound ends a round. That round is complete once stop has returned.
func (c *canaries) nextRound() *round { return c.round.Swap(&round{}) }

func (c *canaries) stop() {
	c.stopped.Store(true)
	c.flying.Wait()
}

// survey looks up monitors, and visits those that exist.
func (s *stage) survey(histories []*audit.History, visit func(*audit.History, schema.Monitor)) {
	s.patiently("looking up monitors", func(ctx context.Context) error {
		s.Survey(ctx, histories, visit)
		return nil // Survey records its own failures
	})
}
