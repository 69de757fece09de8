package host

import (
	"hash/maphash"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

// A result is remembered for at least resultsFor, unless maxResults others come sooner.
const resultsFor, maxResults = 10 * time.Minute, 1 << 17

// slowResults has the results of the posted events that took long, by identity. A body is sent again whole, and a repeat
// costs as much as a new event, so one that needs more than a try's time would otherwise never be acknowledged.
type slowResults struct {
	recent, older map[uint64]slowResult
	recentSince   time.Duration
}

type slowResult struct {
	at     time.Duration
	era    era
	result request.Result
}

// quickResult stays with a large body, in case another of its events is slow.
type quickResult struct {
	identity uint64
	slowResult
}

// identity hashes what tells an event from all others. It is never 0.
func identity(e *event.Event) uint64 {
	type content struct {
		entity, key, typ, time, memo       string
		id                                 event.ID
		digest                             uint64
		dropped, resumes, replayed, unsure bool
	}
	c := content{e.Entity, e.Key, e.Type, codec.View(e.Time), "", e.ID, e.Digest, e.Dropped, e.Resumes, e.Replayed, e.Unsure}
	if e.Entity == event.NotesEntity { // it has no digest
		c.memo = codec.View(e.Attrs)
	}
	return max(maphash.Comparable(hashSeed, c), 1)
}

// era changes whenever a shard may have lost what it had stored, and never comes again.
type era struct{ epoch, resets uint64 }

func (h *Host) eraOf(key string) era {
	shard := &h.env.View.Shards[h.env.View.ShardOf(key)]
	return era{shard.Epoch, shard.Resets}
}

func (h *Host) rememberResult(key string, w *waiting) {
	b := w.batch
	slow := b.keptAs != 0 || h.env.Now-b.since >= rememberAfter
	if !b.posted || !slow && b.quick == nil {
		return
	}
	known := quickResult{identity(w.event()), slowResult{h.env.Now, h.eraOf(key), w.result}}
	if slow {
		h.results.add(known, h.env.Now)
	} else {
		*b.quick = append(*b.quick, known)
	}
}

// rememberQuickResults is due when a body must be sent again. Its next try waits behind the rest of this one, and might not even get as far.
func (h *Host) rememberQuickResults(b *batch) {
	if b.quick == nil {
		return
	}
	for _, known := range *b.quick {
		h.results.add(known, h.env.Now)
	}
	*b.quick = nil
}

func (r *slowResults) add(known quickResult, now time.Duration) {
	if r.age(now); r.recent == nil {
		r.recent = map[uint64]slowResult{}
	}
	r.recent[known.identity] = known.slowResult
}

// recallResult returns Retry unless an earlier try of the event has had a result that still holds.
func (h *Host) recallResult(key string, b *batch, index int) request.Result {
	r := &h.results
	if !b.posted || len(r.recent)+len(r.older) == 0 {
		return request.Retry
	}
	id := identity(&b.Events[index])
	known, found := r.recent[id]
	if !found {
		known, found = r.older[id]
	}
	if !found || known.era != h.eraOf(key) || h.env.Now-known.at >= h.repeatsFor(&b.Events[index]) {
		return request.Retry
	}
	return known.result
}

func (r *slowResults) age(now time.Duration) {
	if now-r.recentSince >= resultsFor || len(r.recent) >= maxResults {
		*r = slowResults{older: r.recent, recentSince: now}
	}
}
