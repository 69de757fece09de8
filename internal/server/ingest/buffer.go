package ingest

import (
	"math/bits"
	"sync"

	"rove.example/rove/internal/model/event"
)

// Buffer is pooled memory whose capacity is a power of two.
type Buffer struct{ Bytes []byte }

const (
	smallestBuffer = 1 << 10
	// pooledEvents is the longest list of events that is kept for reuse.
	pooledEvents = 8192
)

// buffers has a pool for each capacity, by the number of bits in it.
var buffers = make([]sync.Pool, bits.Len(event.MaxBodyBytes)+1)

// capacityFor is the capacity of the buffer that NewBuffer(size) returns.
func capacityFor(size int) int { return 1 << bits.Len(uint(max(size, smallestBuffer)-1)) }

func classOf(capacity int) int { return bits.Len(uint(capacity)) }

// NewBuffer returns one of the size, with any contents.
func NewBuffer(size int) *Buffer {
	capacity := capacityFor(size)
	b, _ := buffers[classOf(capacity)].Get().(*Buffer)
	if b == nil {
		b = &Buffer{make([]byte, capacity)}
	}
	b.Bytes = b.Bytes[:size]
	return b
}

// Free gives it back.
func (b *Buffer) Free() { buffers[classOf(cap(b.Bytes))].Put(b) }
