package shard

import (
	"maps"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/protocol/expiry"
	"rove.example/rove/internal/protocol/replica"
)

// An older copy may wait for as long as its disk has no room for a new one. Meanwhile it loses the monitors that a leader would turn away as expired.

const (
	// asideStepsPerTick is how many monitors a tick looks at, and how many batches, pieces and rows it deletes.
	asideStepsPerTick = 64
	// firstAsideSweep spares the copies that are replaced at once.
	firstAsideSweep = time.Minute
	// asideSweeps is how many sweeps there are in each --retain.
	asideSweeps = 24
)

// asideSweep is a walk through a node's older copies.
type asideSweep struct {
	at           time.Duration // when the next step is due, or 0 while there are none
	shard, place int           // in Set.asides, and among that shard's
	cursor       string
	reading      asideReading
	sizes        map[int]uint64 // by shard, before anything expired
}

// asideReading is how far one monitor's batches have been searched for an open verdict.
type asideReading struct {
	key     string
	touched time.Duration // tells it from the same key in another copy
	next    uint64
}

// expireAsides takes the sweep a step further.
func (s *Set) expireAsides() {
	w, now := &s.asideSweep, s.env.Now
	switch {
	case len(s.asides) == 0:
		*w = asideSweep{}
	case w.at == 0:
		w.at, w.sizes = now+firstAsideSweep, map[int]uint64{}
	case now < w.at:
	case w.shard >= len(s.asides):
		maps.DeleteFunc(w.sizes, func(shard int, _ uint64) bool { return !slices.Contains(s.asides, shard) })
		*w = asideSweep{at: now + max(time.Second, s.env.Retain/asideSweeps), sizes: w.sizes}
	default:
		shard := s.asides[w.shard]
		if w.place == 0 && w.cursor == "" {
			w.sizes[shard] = max(w.sizes[shard], s.disk.AsideBytesOf(shard))
		}
		if all := s.disk.Asides(shard); w.place >= len(all) {
			w.shard, w.place, w.cursor = w.shard+1, 0, ""
		} else if !s.expireSome(all[w.place], &w.cursor) {
			w.place, w.cursor = w.place+1, ""
		}
	}
}

func (s *Set) expireSome(a *replica.Aside, cursor *string) (more bool) {
	monitors, more := a.Monitors(*cursor, asideStepsPerTick)
	if *cursor == "" && monitors.Empty() {
		a.Empty()
	}
	for budget := asideStepsPerTick; !monitors.Empty(); {
		if budget <= 0 {
			return true
		}
		key, rec := monitors.Pop()
		last := rec.Touched
		if rec.Deadline != 0 {
			last = max(rec.Deadline, last+s.env.View.LongestWait())
		}
		if s.env.Now-last > expiry.Retention(s.env.View, key, &rec) {
			kept, known := s.keepsOpen(a, key, &rec, &budget)
			if !known || !kept && !a.Erase(key, &budget) {
				return true
			}
		}
		*cursor, s.asideSweep.reading = key+"\x00", asideReading{}
	}
	return more
}

// keepsOpen reports whether a monitor that is past its retention has a verdict that outlasts that. If the budget ends first, the next call reads on.
func (s *Set) keepsOpen(a *replica.Aside, key string, rec *replica.Record, budget *int) (kept, known bool) {
	if s.env.Now-rec.Touched > s.env.View.TimeoutsOfKey(key).RetainIdle {
		return false, true
	}
	r := &s.asideSweep.reading
	if r.key != key || r.touched != rec.Touched {
		*r = asideReading{strings.Clone(key), rec.Touched, rec.LastVerdict}
	}
	for ; r.next != 0 && *budget > 0; *budget-- {
		b := a.Batch(r.next)
		if expiry.Outlasts(s.env, &b, nil) {
			return true, true
		}
		r.next = b.Previous
	}
	return false, r.next == 0 && *budget > 0
}
