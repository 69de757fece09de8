package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/invariant"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replication"
)

// Ticks and chores visit only the seats that are awake. A seat wakes with its log, which every input wakes. A roll wakes all,
// so a seat may rest if nothing falls due there before the next one.
//
// Invariant: a seat rests only while ticking it would have no effect. So whatever gives a tick or a chore new work must add a
// condition to this file. checkResting is how the simulator finds one that is missing. See journal/ticking-what-is-due.md.

const rollEvery = 2 * time.Second

// resting is a Set's memory of who is awake.
type resting struct {
	awake            []*seat
	awakeHomes       []*home // one that has just begun joins at the next tick
	tickedAt, rollAt time.Duration
	// served is the time in which ticks have been punctual.
	served time.Duration
}

func (st *seat) wake() { st.log.Wake() }

// woke makes up for the ticks that a seat has missed, in which all that it had logged was committed.
func (s *Set) woke(shard int) {
	st := s.seats[shard]
	if st == nil || st.awake {
		return
	}
	st.awake, s.awake = true, append(s.awake, st)
	if st.kept.trimmed >= st.log.Applied() {
		st.kept.since = s.tickedAt
	}
	if st.home != nil {
		st.home.progressAt, s.awakeHomes = s.tickedAt, append(s.awakeHomes, st.home)
	}
}

// wakeDue begins a tick. While no control group leads, homes show by entries that they serve, so none rests.
func (s *Set) wakeDue() {
	now := s.env.Now
	s.served += min(max(now-s.tickedAt, 0), limits.LateTick) // a longer gap was no service
	if now < s.rollAt && now >= s.tickedAt && s.env.Clock.Led {
		return
	}
	s.rollAt = now + rollEvery
	for _, st := range s.seats {
		if st != nil {
			s.woke(st.Shard)
		}
	}
}

// letRest follows a tick. It leaves the seats awake that the next one, or the chores before it, may have work at.
func (s *Set) letRest() {
	until := s.rollAt
	s.awake = slices.DeleteFunc(s.awake, func(st *seat) bool {
		st.awake = s.seats[st.Shard] == st && !st.rests(until)
		return !st.awake
	})
	s.listAwakeHomes()
}

// Rests reports whether no tick has work before the next roll or reminder.
func (s *Set) Rests() bool { return len(s.awake)+len(s.surveys.waiting)+len(s.surveys.sums) == 0 }

func (s *Set) listAwakeHomes() {
	clear(s.awakeHomes)
	s.awakeHomes = s.awakeHomes[:0]
	for _, st := range s.awake {
		if st.home != nil {
			s.awakeHomes = append(s.awakeHomes, st.home)
		}
	}
}

// rests reports whether nothing falls due at the seat up to a time, unless it gets an input.
func (st *seat) rests(until time.Duration) bool {
	switch {
	case st.log.Awake(), len(st.parked.messages) > 0, !st.replica.Indexed(), st.outage.giveUp != 0, st.compare != nil, st.repair != nil:
		return false
	case st.reportAt > st.set.env.Now, st.predatesReset():
		return false
	case st.home != nil:
		return st.home.logRests() && st.home.tablesRest(until)
	}
	return st.log.State() == replication.Following
}

// logRests reports whether all members have all that they should, and no host or reader waits.
func (h *home) logRests() bool {
	if !h.env.Clock.Led || h.serviceProbe != (serviceProbe{}) || h.log.Trimmed() < h.replica.End() || h.applied < h.replica.End() ||
		len(h.large)+len(h.relogged)+len(h.receivers)+len(h.waitQueues.all)+len(h.finders) > 0 {
		return false
	}
	for m := range h.log.Members() {
		if m.Level < m.Role {
			return false
		}
	}
	return !h.placement.OneCopy && !slices.ContainsFunc(h.placement.Members, func(m cluster.Member) bool { return m.Away })
}

// tablesRest reports whether no timer or chore falls due up to a time.
func (h *home) tablesRest(until time.Duration) bool {
	t, x := h.timers, &h.shortening
	deadlines := h.replica.Front().RestsUntil(until) && len(t.prompts) == 0
	marks := !h.marking() && !t.review.walking && t.review.causes == nil && h.pieceCheck == nil &&
		x.rules == h.env.NewestRules() && x.planned && !x.walking && len(x.found) == 0 && h.filtersRest()
	return deadlines && marks && len(h.sheddings) == 0 && t.expiry.Rests(until) && h.catalog.Rests(until)
}

// filtersRest reports whether the shard has no drop filter to walk, raise or end.
func (h *home) filtersRest() bool { return h.suspicion.round == nil && len(h.replica.Filters()) == 0 }

// checkResting ticks the seats that rest and runs their chores, and stops the node if that does anything.
func (s *Set) checkResting() {
	s.logs.Post()
	budget, sent, reports := s.unspent(), s.env.Out.Bytes(), s.reports
	invariant.Check(!s.logs.TickResting(), "no tick has work in a log that rests")
	for _, st := range s.seats {
		if st == nil || st.awake {
			continue
		}
		invariant.Check(st.rests(s.env.Now), "whatever gives a seat work wakes it")
		if h := st.home; h != nil {
			h.noteProgress()
			h.tick()
			for _, c := range append([]choreTurns{s.chores.marks, s.chores.losses}, s.chores.others...) {
				c.step(h)
			}
			invariant.Check(!h.fired.queued, "no deadline is due at a home that rests")
		}
		st.tick()
		invariant.Check(!st.awake, "a seat that rests has nothing to log")
	}
	s.logs.Post()
	invariant.Check(s.unspent() == budget && s.env.Out.Bytes() == sent && s.reports == reports, "no tick or chore has work at a seat that rests")
}
