package cluster

import (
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
