package httpapi

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"rove.example/rove/internal/model/event"
)

// rememberedNotices is how many of the latest drop notices are surely recognised when sent again.
const rememberedNotices = 1 << 15

var noticeSeed = maphash.MakeSeed()

// dropCounter counts the events that senders say they dropped. A stream sends
// the count itself. Over HTTP there are only the notices, which may be repeated.
type dropCounter struct {
	total atomic.Uint64

	mu            sync.Mutex
	recent, older map[uint64]bool
}

func (d *dropCounter) countNotice(e *event.Event) {
	type identity struct {
		entity, key string
		id          event.ID
	}
	hash := maphash.Comparable(noticeSeed, identity{e.Entity, e.Key, e.ID})
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.recent[hash] || d.older[hash] {
		return
	}
	if d.recent == nil || len(d.recent) == rememberedNotices {
		d.recent, d.older = map[uint64]bool{}, d.recent
	}
	d.recent[hash] = true
	d.total.Add(1)
}
