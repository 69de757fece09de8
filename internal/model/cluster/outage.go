package cluster

import "time"

// Outage is a time that cluster time has left out, since the voters started again and heard no node that had worked on.
type Outage struct {
	// Term is the first after it. Its time went on from Until, and clocks of earlier terms may have run past that.
	Term  uint64        `proto:"1"`
	Until time.Duration `proto:"2"`
	// Length is what was left out since SavedAt, by a wall clock. If no disk could tell, SavedAt is 0 and Length is MaxTimeout.
	SavedAt time.Duration `proto:"3"`
	Length  time.Duration `proto:"4"`
}

// Outages has the last few, the oldest first.
type Outages []Outage

// Earliest is the earliest cluster time of a moment, given as the present less the time since then. That is too early by what
// was left out meanwhile. A wrong wall clock can only make a moment before the last outage count as its beginning.
func (all Outages) Earliest(t time.Duration) time.Duration {
	if len(all) == 0 {
		return t
	}
	last := all[len(all)-1]
	return max(t, min(t+last.Length, last.SavedAt))
}

// Lead is how far a time by the clock of a term lies ahead, if that clock ran on in an outage. Such a time counts as the outage's end.
func (all Outages) Lead(t time.Duration, term uint64) time.Duration {
	for _, o := range all {
		if term < o.Term {
			return max(min(t-o.Until, o.Length), 0)
		}
	}
	return 0
}
