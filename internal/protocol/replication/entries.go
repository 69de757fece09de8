package replication

import (
	"slices"

	"rove.example/rove/internal/base/prefetch"
)

// entries is consecutive entries in one buffer, each behind its length as in a batch. They are numbered from 0.
type entries struct {
	bytes   []byte
	ends    []int // in bytes, also of the dropped ones
	dropped int   // how many at the start of both are no longer part of it
}

func (e *entries) len() int { return len(e.ends) - e.dropped }

// start is where an entry begins in bytes, or where the next will.
func (e *entries) start(i int) int {
	if i += e.dropped; i > 0 {
		return e.ends[i-1]
	}
	return 0
}

// framed returns the entries from one to before another, with their lengths.
func (e *entries) framed(from, to int) []byte { return e.bytes[e.start(from):e.start(to)] }

func (e *entries) at(i int) []byte {
	at, end := e.start(i), e.ends[e.dropped+i]
	for e.bytes[at] >= 0x80 {
		at++
	}
	return e.bytes[at+1 : end : end]
}

func (e *entries) push(entry []byte) {
	e.bytes = appendEntry(e.bytes, entry)
	e.ends = append(e.ends, len(e.bytes))
}

// truncate keeps the first n.
func (e *entries) truncate(n int) { e.bytes, e.ends = e.bytes[:e.start(n)], e.ends[:e.dropped+n] }

func (e *entries) replace(i int, entry []byte) {
	framed, from, to := appendEntry(nil, entry), e.start(i), e.start(i+1)
	e.bytes = slices.Replace(e.bytes, from, to, framed...)
	for j := e.dropped + i; j < len(e.ends); j++ {
		e.ends[j] += len(framed) - (to - from)
	}
}

// drop removes the first n. It keeps room for about so many bytes beyond what the rest need.
func (e *entries) drop(n, room int) {
	e.dropped += n
	gone := e.start(0)
	if 2*gone < len(e.bytes) { // so no byte is moved more often than others are dropped
		return
	}
	rest, ends := e.bytes[gone:], e.ends[e.dropped:]
	if cap(e.bytes)+8*cap(e.ends) > room+4*(len(rest)+8*len(ends)) {
		e.bytes, e.ends = nil, nil
	}
	e.bytes, e.ends, e.dropped = append(e.bytes[:0], rest...), e.ends[:0], 0
	for _, end := range ends {
		e.ends = append(e.ends, end-gone)
	}
}

// prefetchEnd is a hint that about so many bytes will be pushed.
func (e *entries) prefetchEnd(bytes int) {
	prefetch.Next(e.ends)
	prefetch.Slice(e.bytes[len(e.bytes):min(len(e.bytes)+bytes, cap(e.bytes))])
}
