package control

import (
	"errors"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/placement"
	"rove.example/rove/internal/protocol/control/state"
)

// ErrStartAgain ends a process that has worked under a view which the cluster has given up. It should start again on the same disk.
var ErrStartAgain = errors.New("start it again")

// losesRules reports whether this process has had rules that a state lacks. Their numbers come again, and it keeps what it has made of them by number.
func (c *Control) losesRules(next *state.State) bool {
	return c.view != nil && broken(c.state.Mark.Term, next.Mark.Term) && lacksRules(next, c.state.Rules)
}

func lacksRules(s *state.State, had []string) bool {
	return len(had) > len(s.Rules) || !slices.Equal(had, s.Rules[:len(had)])
}

// noteMissed looks whether the group has gone on without the state that this node had. That takes
// several old disks, or a founding that this node was late for. The shards that changed since may have commits that no member knows of.
func (c *Control) noteMissed(old, next *state.State) {
	gap, missed := next.GapAt(old.Index)
	if !missed {
		return
	}
	c.missed.Since, c.missed.Rules = max(c.missed.Since, gap.At), c.missed.Rules || lacksRules(next, old.Rules)
	for shard, s := range old.Shards {
		if s.Epoch > gap.After && !slices.Contains(c.missed.Shards, uint16(shard)) {
			c.missed.Shards = append(c.missed.Shards, uint16(shard))
		}
	}
	c.log.Error("the cluster went on without changes that this node has: the monitors of the shards that moved will be marked, and rules that were put then are gone",
		"shards", len(c.missed.Shards), "rules_version_here", len(old.Rules), "rules_version", len(next.Rules))
}

// WentBack takes evidence that disks were put back before shards left the history with this number. Those shards are reset,
// and so are those that are about to leave it. The rules may have gone back with them.
func (c *Control) WentBack(history uint64) {
	if history >= uint64(len(c.state.Histories)) {
		return
	}
	m, known := &c.missed, len(c.missed.Shards)+len(c.missed.Comparing)
	m.Since = max(m.Since, c.state.Histories[history].At)
	for i, s := range c.state.Shards {
		switch shard := uint16(i); {
		case !m.concerns(&c.state.View, shard) || slices.Contains(m.Shards, shard) || slices.Contains(m.Comparing, shard):
		case s.History > history:
			m.Shards = append(m.Shards, shard)
		case s.Comparing():
			m.Comparing = append(m.Comparing, shard)
		}
	}
	if all := len(m.Shards) + len(m.Comparing); all > known {
		c.log.Error("a reader's cursor shows a restore that nobody has declared: the monitors that may have lost events will be marked, and the rules must be confirmed", "shards", all)
		m.Rules = true
		c.persist(true)
	}
}

// reportMissed tells the leader until the view shows that each of those shards has been reset, and that the rules have been doubted.
func (c *Control) reportMissed() {
	m := &c.missed
	m.Comparing = slices.DeleteFunc(m.Comparing, func(i uint16) bool {
		started := !m.concerns(&c.state.View, i) || !c.state.Shards[i].Comparing()
		if started {
			m.Shards = append(m.Shards, i)
		}
		return started
	})
	m.Shards = slices.DeleteFunc(m.Shards, func(i uint16) bool { return !m.concerns(&c.state.View, i) })
	m.Rules = m.concernsRules(&c.state.View)
	if (len(m.Shards) > 0 || m.Rules) && c.led() && c.missedTimer.due(c.now, callRetry) {
		c.call(request{Op: opMissed, Missed: missed{Since: m.Since, Shards: slices.Clone(m.Shards), Rules: m.Rules}}, func(uint64, error) {})
	}
}

// missed lists the shards that had epochs in views that the group went on without, or entries that a restore gave up, at cluster time Since.
type missed struct {
	Since  time.Duration         `proto:"1"`
	Shards []uint16              `proto:"2"`
	Drops  []cluster.StoredDrops `proto:"3"` // of those views, as an earlier release saved them
	// Comparing join Shards once they have started. A reset before that would not wait for a machine whose disk was not put back.
	Comparing []uint16 `proto:"500"`
	// Rules says that versions of the rules may have been lost too.
	Rules bool `proto:"600"`
}

func (m missed) concerns(v *cluster.View, shard uint16) bool {
	return int(shard) < len(v.Shards) && v.Shards[shard].ResetAt < m.Since
}

func (m missed) concernsRules(v *cluster.View) bool {
	return m.Rules && v.RulesDoubtedAt < m.Since && v.CanDoubtRules()
}

// heedMissed takes a node's report into a draft.
func (l *leader) heedMissed(v *cluster.View, m missed, now time.Duration) {
	if m.concernsRules(v) {
		v.DoubtRules(l.cfg.Rand.Uint64()^l.incarnation, max(now, m.Since))
	}
	for _, shard := range m.Shards {
		if m.concerns(v, shard) {
			placement.Lose(v, int(shard))
		}
	}
}
