package client

import "sync/atomic"

// intake is what all calls of Emit share. It has no lock: a goroutine that lost
// its processor while it held one, as to the garbage collector, would stall all others.
type intake struct {
	newest    atomic.Pointer[item] // the items that the sender has not yet taken, linked backward
	emitted   atomic.Uint64
	bytes     budget       // of the events that are not finished
	nextBatch atomic.Int64 // the earliest time for the sender to take the items again
	armed     atomic.Bool  // the sender's timer is set
	closed    atomic.Bool

	dropped     atomic.Uint64
	noticeBytes budget
	problem     atomic.Pointer[error] // for the sender to report, since Emit runs no hooks
}

// budget counts the bytes of items.
type budget struct{ atomic.Int64 }

// reserve counts an item, unless that would pass the limit.
func (b *budget) reserve(it *item, limit int) bool {
	for {
		used := b.Load()
		if int(used)+it.cost() > limit {
			return false
		}
		if b.CompareAndSwap(used, used+int64(it.cost())) {
			return true
		}
	}
}

// unbuffer gives back the room of an event or notice that was queued.
func (in *intake) unbuffer(it *item) {
	if it.kind == itemNotice {
		in.noticeBytes.Add(-int64(it.cost()))
	} else {
		in.bytes.Add(-int64(it.cost()))
	}
}

func (in *intake) push(it *item) {
	for {
		if it.next = in.newest.Load(); in.newest.CompareAndSwap(it.next, it) {
			return
		}
	}
}

// take removes all items, and returns them in the order that they came.
func (in *intake) take() (q queue) {
	q.tail = in.newest.Swap(nil)
	for it := q.tail; it != nil; {
		older := it.next
		it.next, q.head, it = q.head, it, older
	}
	return q
}
