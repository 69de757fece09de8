package client

import (
	"context"
	"sync/atomic"
)

// spares is a stock of memory for Emit, since an allocation could make Emit assist the garbage collector for milliseconds.
// What is finished comes back to it, and once it runs low a goroutine adds more. Only a burst that outruns both allocates.
// A [sync.Pool] would not do: collections empty it, and its first use in each allocates.
type spares[T any] struct {
	stock chan *T
	fresh func() *T
	low   atomic.Bool // it is in lowSpares
}

// lowSpares has the stocks that wait to be filled, of all clients.
var lowSpares = make(chan interface{ fill() }, 256)

var spareFlows, spareEntries = newSpares[flow](512), newSpares[entry](512)

func newSpares[T any](size int) *spares[T] {
	return &spares[T]{stock: make(chan *T, size), fresh: func() *T { return new(T) }}
}

func (s *spares[T]) get() *T {
	if len(s.stock) <= cap(s.stock)/2 && s.low.CompareAndSwap(false, true) {
		select {
		case lowSpares <- s:
		default:
			s.low.Store(false)
		}
	}
	select {
	case spare := <-s.stock:
		return spare
	default:
		return s.fresh()
	}
}

// give leaves to the collector what has no room.
func (s *spares[T]) give(spare *T) {
	select {
	case s.stock <- spare:
	default:
	}
}

// fill leaves room for what comes back.
func (s *spares[T]) fill() {
	s.low.Store(false)
	for range cap(s.stock) - cap(s.stock)/4 - len(s.stock) {
		s.give(s.fresh())
	}
}

// supply fills stocks until ctx ends.
func supply(ctx context.Context) {
	for {
		select {
		case low := <-lowSpares:
			low.fill()
		case <-ctx.Done():
			return
		}
	}
}
