package monitor

import (
	"math/bits"
	"math/rand/v2"
)

// placeIndex finds waiters by their place. It is an open hash table of their indexes, counting from 1,
// and takes a sixth of a map's memory, so it stays in the processor's cache when thousands of events wait.
// A waiter that has left stays in it.
type placeIndex []int32

// placeSeed keeps a sender from choosing places that collide. It changes no result.
var placeSeed = rand.Uint64()

// slot returns the entry for a place, or the free one that it would take. x must not be empty.
func (x placeIndex) slot(waiters []waiter, at place) *int32 {
	const odd = 0x9e3779b97f4a7c15
	hi, lo := bits.Mul64(at.seq^placeSeed, uint64(2*at.source+1)*odd)
	for i := (hi ^ lo) * odd >> 32; ; i++ {
		if e := &x[i&uint64(len(x)-1)]; *e == 0 || waiters[*e-1].at == at {
			return e
		}
	}
}

// addLast adds the last of waiters. x must have the others.
func (x *placeIndex) addLast(waiters []waiter) {
	first := len(waiters) - 1
	if 2*len(waiters) > len(*x) {
		*x, first = append((*x)[:0], make([]int32, max(4*len(*x), 16))...), 0
	}
	for i := first; i < len(waiters); i++ {
		*x.slot(waiters, waiters[i].at) = int32(i + 1)
	}
}
