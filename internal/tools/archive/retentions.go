package archive

import (
	"maps"
	"math"
	"time"

	"rove.example/rove/internal/engine/check"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/schema"
)

// A key that the cluster has forgotten can get the same events again, as new ones. So the archiver takes an event for a repeat
// only within the shortest retention that its entity has had, and a backtest takes a key for new only after the longest.

// retentions is as in schema.Roster. It is never changed.
type retentions map[string]cluster.Timeouts

func (r retentions) of(entity string) cluster.Timeouts {
	if t, found := r[entity]; found {
		return t
	}
	return r[""]
}

// merge picks one of each two times.
func (r retentions) merge(other retentions, pick func(a, b time.Duration) time.Duration) retentions {
	if r == nil {
		return other
	}
	all := maps.Clone(r)
	maps.Copy(all, other)
	for entity, t := range all {
		a, b := r.of(entity), other.of(entity)
		t.Retain, t.RetainIdle = pick(a.Retain, b.Retain), pick(a.RetainIdle, b.RetainIdle)
		all[entity] = t
	}
	return all
}

func (a *archiver) takeRetentions(r *schema.Roster) {
	s, now := &a.Resume, retentions(r.Retentions)
	if now == nil { // a node of format 6 does not say
		return
	}
	s.Retentions, s.Shortest = now, s.Shortest.merge(now, func(a, b time.Duration) time.Duration { return min(a, b) })
	a.Retentions = a.Retentions.merge(now, func(a, b time.Duration) time.Duration { return max(a, b) })
}

// repeatsWithin returns the time in which an entity's key can't have expired.
func (a *archiver) repeatsWithin(entity string) tick {
	t := a.Timeouts
	if a.Resume.Shortest != nil {
		t = a.Resume.Shortest.of(entity)
	}
	return tickOf(min(min(t.Retain, t.RetainIdle).Milliseconds(), math.MaxInt32))
}

func (p *part) addRetentions(coverage *check.Coverage) {
	for _, h := range p.hours {
		coverage.AddRetentions(p.latest(later(h.Latest, h.Through)), h.Retentions)
	}
}
