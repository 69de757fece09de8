package httpapi

import (
	"math/bits"
	"sync"

	"rove.example/rove/internal/model/event"
)

// buffer is pooled memory whose capacity is a power of two.
type buffer struct{ bytes []byte }

const (
	smallestBuffer = 1 << 10
	// pooledEvents is the longest list of events that is kept for reuse.
	pooledEvents = 8192
)

// buffers has a pool for each capacity, by the number of bits in it.
var buffers = make([]sync.Pool, bits.Len(event.MaxBodyBytes)+1)

// capacityFor is the capacity of the buffer that newBuffer(size) returns.
func capacityFor(size int) int { return 1 << bits.Len(uint(max(size, smallestBuffer)-1)) }

func classOf(capacity int) int { return bits.Len(uint(capacity)) }

func newBuffer(size int) *buffer {
	capacity := capacityFor(size)
	b, _ := buffers[classOf(capacity)].Get().(*buffer)
	if b == nil {
		b = &buffer{make([]byte, capacity)}
	}
	b.bytes = b.bytes[:size]
	return b
}

func (b *buffer) free() { buffers[classOf(cap(b.bytes))].Put(b) }
