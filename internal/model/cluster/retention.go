package cluster

import (
	"cmp"
	"math"
	"slices"
	"time"

	"rove.example/rove/internal/model/event"
)

// Retention is what the rules say of how long an entity's monitors are kept. A time of 0 leaves that to the cluster.
type Retention struct {
	Entity     string        `proto:"1"`
	Retain     time.Duration `proto:"2"`
	RetainIdle time.Duration `proto:"3"`
	// Removed says that the newest rules lack the entity. Its monitors are kept as it last said.
	Removed bool `proto:"4"`
	// Within is the longest among the entity's rules.
	Within time.Duration `proto:"5"`
	// Kept says that no set gives the times any more, so they hold only where they are longer than the cluster's.
	Kept bool `proto:"260"`
}

// SetRetentions gives a draft the retentions of all entities in its newest rules.
func (s *Settings) SetRetentions(all []Retention) {
	var list []Retention
	for _, r := range all {
		s.NoteWithin(r.Within)
		if r.Retain != 0 || r.RetainIdle != 0 {
			list = append(list, r)
		}
	}
	for _, old := range s.Retentions {
		if !slices.ContainsFunc(all, func(r Retention) bool { return r.Entity == old.Entity }) {
			old.Removed = true
			list = append(list, old)
		}
	}
	s.Retentions = list
	s.BoundRetentions()
}

// NoteWithin tells a draft that some rule allows so much time.
func (s *Settings) NoteWithin(within time.Duration) {
	s.LongestWithin = max(s.LongestWithin, min(within, MaxTimeout))
}

// LongestWait is how long after a monitor's last event a deadline can still give it a verdict. Its retention counts from then.
func (s *Settings) LongestWait() time.Duration { return s.Timeouts.Pending + s.LongestWithin }

// Memory is how long after its last event a key can still have its monitor, or the tombstone that follows it.
func (s *Settings) Memory() (sum time.Duration) {
	t := s.LongestTimeouts()
	for _, part := range [...]time.Duration{s.LongestWait(), max(t.Retain, t.RetainIdle), t.RetainIdle} {
		sum += min(part, math.MaxInt64-sum)
	}
	return sum
}

// over puts the entity's times in place of the cluster's. If it sets only one, the other gives way to it.
func (r *Retention) over(t Timeouts) Timeouts {
	if r.Kept {
		t.Retain, t.RetainIdle = max(t.Retain, r.Retain), max(t.RetainIdle, r.RetainIdle, r.Retain)
		return t
	}
	t.Retain = cmp.Or(r.Retain, min(t.Retain, r.RetainIdle))
	t.RetainIdle = cmp.Or(r.RetainIdle, max(t.RetainIdle, r.Retain))
	return t
}

// TimeoutsOf returns those that hold for an entity.
func (s *Settings) TimeoutsOf(entity string) Timeouts {
	if entity == event.NotesEntity {
		return (&Retention{Retain: s.Timeouts.RetainIdle}).over(s.Timeouts)
	}
	for i := range s.Retentions {
		if r := &s.Retentions[i]; r.Entity == entity {
			return r.over(s.Timeouts)
		}
	}
	return s.Timeouts
}

// TimeoutsOfKey is TimeoutsOf the entity in a monitor's name.
func (s *Settings) TimeoutsOfKey(name string) Timeouts {
	entity, _ := SplitKey(name)
	return s.TimeoutsOf(entity)
}

// UsualRetention is how long every monitor is kept whose entity sets no retention.
func (s *Settings) UsualRetention() time.Duration {
	return min(s.Timeouts.Retain, s.Timeouts.RetainIdle)
}

// BriefEntities lists, in order, the entities whose retention is shorter than the usual one.
func (s *Settings) BriefEntities() []string {
	var names []string
	for i := range s.Retentions {
		if r := &s.Retentions[i]; r.over(s.Timeouts).Retain < s.UsualRetention() {
			names = append(names, r.Entity)
		}
	}
	slices.Sort(names)
	return names
}

// ShortestRetention is how long every monitor is kept. It sets the pace at which data is erased.
func (s *Settings) ShortestRetention() time.Duration { return s.shortest(true) }

// SendersRetention is how long every monitor that can still get events is kept.
func (s *Settings) SendersRetention() time.Duration { return s.shortest(false) }

func (s *Settings) shortest(withRemoved bool) time.Duration {
	shortest := s.UsualRetention()
	for i := range s.Retentions {
		if r := &s.Retentions[i]; withRemoved || !r.Removed {
			shortest = min(shortest, r.over(s.Timeouts).Retain)
		}
	}
	return shortest
}

// ShortestRetainIdle is how long every tombstone is kept.
func (s *Settings) ShortestRetainIdle() time.Duration {
	shortest := s.Timeouts.RetainIdle
	for i := range s.Retentions {
		shortest = min(shortest, s.Retentions[i].over(s.Timeouts).RetainIdle)
	}
	return shortest
}

// LongestTimeouts has the longest of each among all entities.
func (s *Settings) LongestTimeouts() Timeouts {
	t := s.Timeouts
	for _, r := range s.Retentions {
		t.Retain, t.RetainIdle = max(t.Retain, r.Retain), max(t.RetainIdle, r.RetainIdle, r.Retain)
	}
	return t
}
