package httpapi

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

// remembered is how many of the latest drop notices, and of the latest clients' counts, are surely recognised when sent again.
const remembered = 1 << 15

var dropSeed = maphash.MakeSeed()

// dropCounter counts the events that senders say they dropped. A stream sends
// the count itself. Over HTTP there are only the notices. Both may be repeated.
type dropCounter struct {
	total atomic.Uint64

	mu               sync.Mutex
	notices, clients highest
}

// highest has the highest number that each of the latest hashes came with.
type highest struct{ recent, older map[uint64]uint64 }

// raise returns by how much a number passes the earlier ones.
func (h *highest) raise(hash, number uint64) uint64 {
	earlier := max(h.recent[hash], h.older[hash])
	if number <= earlier {
		return 0
	}
	if h.recent == nil || len(h.recent) == remembered {
		h.recent, h.older = map[uint64]uint64{}, h.recent
	}
	h.recent[hash] = number
	return number - earlier
}

func (d *dropCounter) count(c clientproto.DropCount) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if c.Process != "" {
		c.New = min(c.New, d.clients.raise(maphash.String(dropSeed, c.Process), c.Total))
	}
	d.total.Add(c.New)
}

func (d *dropCounter) countNotice(e *event.Event) {
	type identity struct {
		entity, key string
		id          event.ID
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.total.Add(d.notices.raise(maphash.Comparable(dropSeed, identity{e.Entity, e.Key, e.ID}), 1))
}
