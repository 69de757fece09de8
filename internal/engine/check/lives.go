package check

import (
	"slices"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
)

// A cluster keeps an idle key's monitor for its retention, then remembers for RetainIdle that it has expired, and then takes the key for new.
// A history begins a new life only after both, and only if no number or verdict says that the cluster still had it. See journal/bugs/archive-leaves-a-reused-key-out.md.

// ExpiredType is that of an event which stands for the cluster's verdict expired.
const ExpiredType = "\x00expired"

// retention is how long the cluster kept the monitors of each entity, and under "" of all others, up to a time.
type retention struct {
	until    time.Duration
	entities map[string]cluster.Timeouts
}

// AddRetentions says how long monitors were kept at most, since the last call's time. With no entities, that is not known.
func (c *Coverage) AddRetentions(until time.Time, entities map[string]cluster.Timeouts) {
	c.retentions = append(c.retentions, retention{clockOf(until), entities})
	for _, t := range entities {
		c.leastMemory = min(c.leastMemory, t.Retain+t.RetainIdle)
	}
}

// longestKept returns the longest retentions that an entity had between two times.
func (c *Coverage) longestKept(entity string, from, to time.Duration) (longest cluster.Timeouts, known bool) {
	for _, r := range c.retentions {
		if r.until < from {
			continue
		}
		t, found := r.entities[entity]
		if !found {
			if t, found = r.entities[""]; !found {
				break
			}
		}
		if longest.Retain, longest.RetainIdle = max(longest.Retain, t.Retain), max(longest.RetainIdle, t.RetainIdle); r.until >= to {
			return longest, true
		}
	}
	return longest, false
}

// life is what says when a key's present monitor expires.
type life struct {
	// busyUntil is the time of its last event or verdict, or of a deadline that only the cluster's rules have.
	busyUntil time.Duration
	ended     bool
	events    int
}

// live notes an event.
func (h *History) live(e *event.Event, now time.Duration) {
	l := &h.life
	if l.busyUntil = max(l.busyUntil, now); e.Source != "" {
		l.events++
	}
	if h.theirs == nil {
		return
	}
	if typ := h.theirs.Type(e.Type); typ != nil {
		l.ended, l.busyUntil = l.ended || typ.Ends, max(l.busyUntil, now+h.theirWait(typ))
	}
}

// theirWait is the longest deadline that a type begins under those of the cluster's rules which are not being tried.
func (h *History) theirWait(typ *rules.Type) time.Duration {
	wait, known := h.theirWaits[typ]
	if known {
		return wait
	}
	for _, role := range typ.Roles {
		if ours := h.judges[0].rules.Rule(role.Rule.Name); role.Use == rules.AsTrigger && (ours == nil || ours.Identity() != role.Rule.Identity()) {
			wait = max(wait, min(role.Rule.Within, cluster.MaxTimeout))
		}
	}
	h.theirWaits[typ] = wait
	return wait
}

// isForgotten reports whether the cluster took the key for new at one of the window's events.
func (h *History) isForgotten(i int) bool {
	l, now := &h.life, h.arrivals[i]
	if l.events == 0 || now-l.busyUntil < h.exposure.leastMemory {
		return false
	}
	kept, known := h.exposure.longestKept(h.entity, h.exposure.last, now)
	if !l.ended {
		kept.Retain = kept.RetainIdle
	}
	if !known || now-l.busyUntil <= kept.Retain+kept.RetainIdle || h.exposure.hasGap(h.exposure.last, now) || h.isKept(i) {
		return false
	}
	for ; i < len(h.window) && h.arrivals[i] <= now+min(h.Timeouts.Pending, kept.RetainIdle); i++ {
		if h.window[i].Type == ExpiredType {
			return false
		}
	}
	return !slices.ContainsFunc(h.judges, func(j *judge) bool { return j.rules != nil && j.monitor.Summary().Deadline != 0 })
}

// LastLife returns how many of the last key's events its present monitor has had.
func (h *History) LastLife() int { return h.life.events }
