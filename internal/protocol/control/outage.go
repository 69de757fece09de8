package control

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/state"
)

// maxOutages is how many a view remembers, for the shards that have been away during all of them.
const maxOutages = 4

// SavedClock is what a disk knows of the time that a starting process goes on from. It is zero if it knows nothing.
type SavedClock struct {
	At time.Duration `proto:"1"` // the cluster time that it has saved
	// Unbroken is what cluster time would be now if it had run on from then, by the wall clock.
	Unbroken time.Duration `proto:"2"`
}

// later returns the same knowledge after some more time.
func (s SavedClock) later(by time.Duration) SavedClock {
	if s.At != 0 {
		s.Unbroken += by
	}
	return s
}

// savedClock is for the messages of a starting process.
func (c *Control) savedClock() *SavedClock {
	if c.view != nil || c.clock.saved.At == 0 {
		return nil
	}
	return new(c.clock.saved.later(c.now))
}

// hearSavedClock takes the newest among the disks of the processes that share this one's time. So a leader knows it with any disk.
func (c *Control) hearSavedClock(m *message) {
	if m.Saved != nil && m.Saved.At > c.clock.saved.At && (m.Time-c.agreedTime(c.now)).Abs() <= maxDrift {
		c.clock.saved = m.Saved.later(-c.now)
	}
}

// noteOutage is due for a leader's first change. It has the cluster go on from the time on the disks, unless a node that worked on has answered it.
func (l *leader) noteOutage(next *state.State, now time.Duration) {
	if l.view != nil || l.clock.steadySince != 0 && l.clock.vouched || len(next.Rules) == 0 {
		return
	}
	o := cluster.Outage{Term: l.term, Until: now, Length: cluster.MaxTimeout}
	if s := l.savedClock(); s != nil {
		o.SavedAt, o.Length = min(s.At, now), max(s.Unbroken-now, 0)
	}
	next.Outages = append(slices.Clone(next.Outages[max(0, len(next.Outages)+1-maxOutages):]), o)
}
