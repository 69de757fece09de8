package client

import (
	"sync/atomic"

	"rove.example/rove/internal/model/clientproto"
)

// cacheLine keeps what one processor writes apart from what another reads.
type cacheLine [64]byte

// intake is what all calls of Emit share. It has no lock: a goroutine that lost
// its processor while it held one, as to the garbage collector, would stall all others.
type intake struct {
	armed     atomic.Bool // the sender's timer is set
	flushing  atomic.Bool // a Flush waits
	closed    atomic.Bool
	problems  atomic.Uint32 // for the sender to report, since Emit runs no hooks
	nextBatch atomic.Int64  // the earliest time for the sender to take the items again
	linger    atomic.Int64  // how long events that decide nothing wait for others, or 0 for as long as the gap
	rushed    atomic.Bool   // the sender was woken for an event that can decide something
	nextRush  atomic.Int64  // the earliest time to do that again
	deciding  atomic.Pointer[clientproto.TypeSet]
	_         cacheLine

	newest    atomic.Pointer[item] // the items that the sender has not yet taken, linked backward
	queued    atomic.Uint64        // events for which an item was pushed, or is about to be
	unqueued  atomic.Uint64        // all other events
	dropped   atomic.Uint64
	filtered  atomic.Uint64 // of those, the ones whose keys went into a filter
	forgotten atomic.Uint64
	_         cacheLine

	events arena
	_      cacheLine

	notices arena
	_       cacheLine
}

// arenaOf returns the arena that an event or a notice is from.
func (in *intake) arenaOf(it *item) *arena {
	if it.kind == itemNotice {
		return &in.notices
	}
	return &in.events
}

func (in *intake) push(it *item) {
	for {
		it.next = in.newest.Load()
		if in.newest.CompareAndSwap(it.next, it) {
			return
		}
	}
}

// take removes all items, and returns them in the order that they came.
func (in *intake) take() (q queue, count int) {
	q.tail = in.newest.Swap(nil)
	for it := q.tail; it != nil; count++ {
		older := it.next
		it.next, q.head, it = q.head, it, older
	}
	return q, count
}
