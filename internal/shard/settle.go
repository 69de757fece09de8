package shard

import (
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/machine"
	"rove.example/rove/internal/replica"
	"rove.example/rove/internal/verdict"
	"rove.example/rove/internal/wire"
)

const (
	// graceAfterStart lets events that waited out a failover arrive before any deadline fires.
	graceAfterStart = 2 * time.Second
	// timerSpacing is the least time between two looks through a shard's timers.
	timerSpacing = 100 * time.Millisecond
	// settlesPerLook bounds the work of one look.
	settlesPerLook = 256
)

// timers is what a home must do to monitors with no event or query to prompt it.
// It lasts while the node stays the home, and a sweep rebuilds it.
type timers struct {
	due  map[string]time.Duration
	next time.Duration // nothing is due before this

	sweepAt     time.Duration // when the next sweep begins
	sweepCursor string
	sweeping    bool
	// A sweep sees only the tables, so it waits until they hold the log through this index.
	sweepAfter uint64
	// urgent says that verdicts may be waiting for this sweep.
	urgent bool

	// reviewing is the standing that the review looks for now, or Finished once it has ended.
	reviewing    replica.Standing
	reviewCursor string
}

// sweepSoon starts the sweep again, for every monitor that the log has now.
func (h *home) sweepSoon() {
	t := h.timers
	t.sweepAt, t.sweeping, t.sweepAfter, t.urgent = 0, false, h.replica.End(), true
	t.reviewing, t.reviewCursor = replica.Timed, ""
}

// schedule sets or clears a monitor's timer. Distant ones are left to a later sweep.
func (h *home) schedule(key string, header *replica.Header) {
	at := header.Deadline
	if header.Flags&wire.Marked == 0 && h.dropped(key) {
		at = h.env.Now
	}
	h.scheduleAt(key, at)
}

func (h *home) scheduleAt(key string, at time.Duration) {
	t := h.timers
	if at == 0 || at > h.env.Now+2*h.sweepPeriod() {
		delete(t.due, key)
		return
	}
	if len(t.due) == 0 {
		t.next = at
	}
	if t.due == nil {
		t.due = map[string]time.Duration{}
	}
	if t.due[key] != at {
		t.due[own(key)], t.next = at, min(t.next, at)
	}
}

func (h *home) fireTimers() {
	t, now := h.timers, h.env.Now
	if len(t.due) == 0 || now < t.next || now < h.started+graceAfterStart || !h.keepingUp() {
		return
	}
	var keys []string
	t.next = now + time.Hour
	for key, at := range maps.All(t.due) {
		if at <= now {
			keys = append(keys, key)
		}
		t.next = min(t.next, at)
	}
	t.next = max(t.next, now+timerSpacing)
	slices.Sort(keys)
	for _, key := range keys[:min(len(keys), settlesPerLook)] {
		rec := h.replica.Latest(key)
		switch {
		case rec.Version == 0, h.lost(&rec) && rec.Standing() == replica.Finished: // the index may overstate
			delete(t.due, key)
		case h.full():
		case !h.tour(key).active() || now > t.due[key]+graceAfterStart: // hosts in the queue go first
			h.settle(key, &rec, now)
		}
	}
}

// keepingUp reports whether all members answer, so that hosts can commit.
func (h *home) keepingUp() bool {
	for i := range h.members[1:] {
		if m := &h.members[i+1]; !m.started || h.owes(m) && h.env.Now-m.owedAt > resendAfter {
			return false
		}
	}
	return true
}

// dropped reports whether a client may have dropped an event of this monitor without saying which.
func (h *home) dropped(name string) bool {
	for _, d := range h.env.View.Drops {
		if d.Filter.Has(cluster.SplitKey(name)) {
			return true
		}
	}
	return false
}

// forgetful reports whether the record may be older than a commit that an operator gave up.
func (h *home) forgetful(rec *replica.Record) bool {
	return rec.Touched <= h.set.placement(h.seat).ResetAt && rec.Flags&wire.Reborn == 0
}

// lost reports whether the record lacks the state of its latest commit, or may.
func (h *home) lost(rec *replica.Record) bool { return len(rec.State) == 0 || h.forgetful(rec) }

// current returns a monitor's latest version. If that is not fit for a host to
// build on, it first makes one that is. It fails while the rules are still on their way.
func (h *home) current(key string) (rec replica.Record, ok bool) {
	rec = h.replica.Latest(key)
	if rec.Version == 0 || !h.lost(&rec) {
		return rec, true
	}
	ok = h.settle(key, &rec, 0)
	return h.replica.Latest(key), ok
}

// resolveDoubt gives a monitor the "*" verdict that it is owed, ahead of the sweep.
// A key that only a drop filter knows gets its monitor this way.
func (h *home) resolveDoubt(key string) {
	rec := h.replica.Latest(key)
	if rec.Version == 0 && h.dropped(key) {
		rec.Rules, rec.Touched = h.env.NewestRules(), h.env.Now
		h.settle(key, &rec, 0)
	} else if rec.Version != 0 && h.inDoubt(key, &rec) {
		h.settle(key, &rec, 0)
	}
}

// load puts a record's state in the set's monitor. A lost state loads as a new monitor.
func (h *home) load(name string, rec *replica.Record) bool {
	entity, key := cluster.SplitKey(name)
	rules := h.env.Rules(rec.Rules).Entity(entity)
	if rules == nil {
		return false
	}
	if err := h.set.monitor.Load(rules, key, rec.State); err != nil {
		h.env.Log.Error("a monitor's state is unreadable", "entity", entity, "key", key, "error", err)
		rec.State = nil
		return h.set.monitor.Load(rules, key, nil) == nil
	}
	return true
}

// settle runs a monitor at its home: it marks what the monitor may have missed,
// and fires the deadlines up to a time.
func (h *home) settle(key string, rec *replica.Record, deadlines time.Duration) bool {
	if !h.load(key, rec) {
		return false
	}
	m, c := &h.set.monitor, wire.Commit{Key: key, Version: h.env.NewVersion()}
	switch {
	case len(rec.State) == 0 && rec.Version != 0:
		m.Mark(verdict.StateLost, "both machines that held this monitor's state are gone")
		c.Flags = wire.Reborn
	case h.forgetful(rec):
		m.Mark(verdict.StateLost, "an operator restarted this monitor's shard from a disk that may be out of date")
		c.Flags = wire.Reborn
	case rec.Flags&wire.Marked == 0 && h.dropped(key):
		m.Mark(verdict.Dropped, "a client's buffer overflowed, and may have dropped an event of this key")
	case rec.Deadline == 0 || rec.Deadline > deadlines:
		h.schedule(key, &rec.Header)
		return true
	}
	m.Expire(deadlines)
	if c.Verdicts = machine.AppendVerdicts(nil, m); len(c.Verdicts) > 0 {
		rec.Touched = h.env.Now // or a verdict that comes long after the last event would expire at once
	}
	machine.Describe(&c, m)
	h.write(&c, rec, rec.Header)
	return true
}

// noticeDrops starts a sweep of every shard when a client has reported a new drop filter.
func (s *Set) noticeDrops() {
	for _, d := range s.env.View.Drops {
		if d.ID > s.dropsID {
			s.dropsID = d.ID
			for _, h := range s.homes {
				h.sweepSoon()
			}
		}
	}
}
