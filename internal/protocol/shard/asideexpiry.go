package shard

import (
	"maps"
	"slices"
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
	sizes        map[int]uint64 // by shard, before anything expired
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
			kept, read := s.keepsOpen(a, key, &rec)
			if !kept && !a.Erase(key, &budget) {
				return true
			}
			budget -= read
		}
		*cursor = key + "\x00"
	}
	return more
}

// keepsOpen reports whether a monitor that is past its retention may have a verdict that outlasts that. It takes one whose
// verdicts are too many to read for such a monitor, which is then kept as long as an idle key. It counts the batches that it reads.
func (s *Set) keepsOpen(a *replica.Aside, key string, rec *replica.Record) (kept bool, read int) {
	if s.env.Now-rec.Touched > s.env.View.TimeoutsOfKey(key).RetainIdle {
		return false, 0
	}
	for index := rec.LastVerdict; index != 0 && !kept; read++ {
		b := a.Batch(index)
		index, kept = b.Previous, read == asideStepsPerTick || expiry.Outlasts(s.env, &b, nil)
	}
	return kept, read
}
