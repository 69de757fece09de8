package delivery

import (
	"hash/maphash"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

// A batch is full at either of these.
const (
	batchEvents = 512
	batchBytes  = 512 << 10
)

// Batch is some events whose source wants to know when all are acknowledged.
type Batch struct {
	wire  []byte
	items []item
	left  int
	done  chan struct{}
}

// item is one event.
type item struct {
	batch      *Batch
	start, end int
	// lane is the hash of its key if it must wait for the key's earlier events, and otherwise 0.
	lane uint64
	next *item // in its lane
}

// NewBatch returns an empty batch.
func NewBatch() *Batch { return &Batch{done: make(chan struct{})} }

var seed = maphash.MakeSeed()

// HashKey returns a number for an event's entity and key, which is never 0.
func HashKey(e *event.Event) uint64 {
	return (maphash.String(seed, e.Entity)*31 + maphash.String(seed, e.Key)) | 1
}

// Add copies a sealed event. One that is inOrder is sent only once all earlier such events of its key are acknowledged.
func (b *Batch) Add(e *event.Event, inOrder bool) {
	it := item{batch: b, start: len(b.wire)}
	b.wire = clientproto.AppendEvent(b.wire, e)
	if it.end = len(b.wire); inOrder {
		it.lane = HashKey(e)
	}
	b.items = append(b.items, it)
}

// Full reports whether the batch should be sent.
func (b *Batch) Full() bool { return len(b.items) >= batchEvents || len(b.wire) >= batchBytes }

func (b *Batch) size() int {
	const itemBytes = 40
	return len(b.wire) + itemBytes*len(b.items)
}

// Done is closed once every event is acknowledged. It keeps none of the batch's memory.
func (b *Batch) Done() <-chan struct{} { return b.done }
