package cluster

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/dropfilter"
)

// dropSteps is how many periods of an entity's filters begin in the time for which one is kept.
const dropSteps = 4

// KeeperShard is the shard whose log has the few records that concern all shards.
const KeeperShard = 0

// dropRetention is how long a filter is kept after its Wait: as long as any monitor that a dropped event would have started.
func (s *Settings) dropRetention(entity string) time.Duration {
	t := s.TimeoutsOf(entity)
	if entity == "" {
		t = s.LongestTimeouts()
	}
	return max(t.Retain, t.RetainIdle)
}

// DropPeriod is the period of a report that comes now.
func (s *Settings) DropPeriod(entity string, wait, now time.Duration) dropfilter.Period {
	step := max(1, wait/dropSteps+s.dropRetention(entity)/dropSteps)
	return dropfilter.Period{Entity: entity, Latest: now.Truncate(step) + step}
}

// DropTimeLeft is how much longer a filter is kept. Like monitors, filters go by the retention that holds now.
func (s *Settings) DropTimeLeft(p dropfilter.Period, wait, now time.Duration) time.Duration {
	return s.dropRetention(p.Entity) + min(p.Latest-now, MaxTimeout/2) + min(wait, MaxTimeout)
}

// StoredDrops is a filter that an earlier release kept in the view. It stays there until the shards have it.
type StoredDrops struct {
	ID     uint64           `proto:"1"`
	Filter dropfilter.Whole `proto:"2"`
	Latest time.Duration    `proto:"3"`
	Entity string           `proto:"4"`
	Wait   time.Duration    `proto:"5"`
}

// Report returns the filter as the shards take it.
func (d StoredDrops) Report() dropfilter.Report {
	r := dropfilter.WholeReport(d.Entity, d.Filter)
	r.Latest, r.Wait = d.Latest, d.Wait
	return r
}

// Suspects reports whether one of the view's StoredDrops claims a key.
func (v *View) Suspects(entity, key string) bool {
	return slices.ContainsFunc(v.Drops, func(d StoredDrops) bool { return (d.Entity == entity || d.Entity == "") && d.Filter.Has(entity, key) })
}
