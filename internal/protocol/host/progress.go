package host

import (
	"hash/maphash"
	"math"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

const (
	// progressFor is how long a body's progress is kept after its last try.
	progressFor = 10 * time.Minute
	// So many bodies are kept, with so many events in all. Those tried longest ago go first.
	maxUnfinished, maxUnfinishedEvents = 1024, 4 << 20
)

// progress is the results of a large body's events, over all its tries at this node. A repeat costs as much as a new event,
// so without it a body that needs more than one try's time would never get further than on its first.
type progress struct {
	body    fingerprint
	results []request.Result // Retry until an event has another
	open    int              // how many are Retry
	triedAt time.Duration
	resets  uint64 // as at its first try
	view    uint64 // the index, as at its last try
	awaited int    // the events of its tries that are not answered yet
	listed  bool
	// entities are those of its events. The shortest of their retentions bounds how long it is of use.
	entities []string
}

// fingerprint tells a body from all others.
type fingerprint struct {
	events int
	sum    uint64
}

func fingerprintOf(events []event.Event) fingerprint {
	type content struct {
		entity, key, time          string
		id                         event.ID
		digest                     uint64
		line                       int
		dropped, resumes, replayed bool
	}
	f := fingerprint{events: len(events)}
	for i := range events {
		e := &events[i]
		f.sum += maphash.Comparable(hashSeed, content{e.Entity, e.Key, codec.View(e.Time), e.ID, e.Digest, i, e.Dropped, e.Resumes, e.Replayed})
	}
	return f
}

func entitiesOf(events []event.Event) (entities []string) {
	for i := range events {
		if entity := events[i].Entity; (i == 0 || entity != events[i-1].Entity) && !slices.Contains(entities, entity) {
			entities = append(entities, strings.Clone(entity))
		}
	}
	return entities
}

// retention is how long all of the body's monitors are kept, at least.
func (p *progress) retention(view *cluster.View) time.Duration {
	shortest := time.Duration(math.MaxInt64)
	for _, entity := range p.entities {
		timeouts := view.TimeoutsOf(entity)
		shortest = min(shortest, timeouts.Retain, timeouts.RetainIdle)
	}
	return shortest
}

// unfinished has the bodies whose senders were told to try again, in the order of their last tries.
type unfinished struct {
	bodies []*progress
	events int
	resets uint64 // of all shards together
}

// resume returns what earlier tries of a body have achieved.
func (u *unfinished) resume(events []event.Event, view *cluster.View, now time.Duration) *progress {
	body := fingerprintOf(events)
	i := slices.IndexFunc(u.bodies, func(p *progress) bool { return p.body == body })
	if i < 0 {
		return &progress{body: body, results: slices.Repeat([]request.Result{request.Retry}, len(events)), open: len(events), resets: u.resets, view: view.Index, triedAt: now, entities: entitiesOf(events)}
	}
	p := u.bodies[i]
	p.triedAt, u.bodies = now, append(slices.Delete(u.bodies, i, i+1), p)
	p.reopenMoved(events, view)
	return p
}

// reopenMoved forgets the results in each shard that has begun an epoch since the last try. It may have lost both its holders.
func (p *progress) reopenMoved(events []event.Event, view *cluster.View) {
	if view.Index == p.view {
		return
	}
	var key []byte
	for i := range events {
		key = cluster.AppendKey(key[:0], events[i].Entity, events[i].Key)
		if p.results[i] != request.Retry && view.Shards[view.ShardOf(codec.View(key))].Epoch > p.view {
			p.results[i], p.open = request.Retry, p.open+1
		}
	}
	p.view = view.Index
}

// note takes the result of a body's event.
func (u *unfinished) note(p *progress, line int, result request.Result) {
	switch {
	case p.results[line] != request.Retry:
	case result != request.Retry:
		p.results[line], p.open = result, p.open-1
	case !p.listed && p.resets == u.resets:
		p.listed, u.bodies, u.events = true, append(u.bodies, p), u.events+len(p.results)
	}
}

// forget takes a place in the list, or -1.
func (u *unfinished) forget(i int) {
	if i >= 0 {
		u.events -= len(u.bodies[i].results)
		u.bodies = slices.Delete(u.bodies, i, i+1)
	}
}

// tick forgets a body within the retention, past which its events would no longer be repeats.
func (u *unfinished) tick(now time.Duration, view *cluster.View) {
	for i, p := range slices.Backward(u.bodies) {
		if now-p.triedAt >= min(progressFor, p.retention(view)) {
			u.forget(i)
		}
	}
	for len(u.bodies) > maxUnfinished || u.events > maxUnfinishedEvents {
		u.forget(0)
	}
}

// forgetLostProgress follows a new view. What was stored before an operator gave up data must be stored again.
func (h *Host) forgetLostProgress() {
	var resets uint64
	for i := range h.env.View.Shards {
		resets += h.env.View.Shards[i].Resets
	}
	if resets != h.unfinished.resets {
		h.unfinished, h.remainder = unfinished{resets: resets}, remainder{}
	}
}

// settled reports whether an earlier try has given an event its result.
func (b *batch) settled(index int) bool {
	return b.progress != nil && b.progress.results[index] != request.Retry
}
