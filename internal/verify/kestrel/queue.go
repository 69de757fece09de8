package kestrel

import "time"

type entry struct {
	at     time.Duration
	slot   int32
	unborn bool // the slot has only its parcel's number
}

// queue is a four-way min-heap by time. Unlike container/heap it boxes nothing,
// and an entry's children share a cache line.
type queue []entry

const fanOut = 4

func (q *queue) push(e entry) {
	*q = append(*q, e)
	h, i := *q, len(*q)-1
	for ; i > 0 && e.at < h[(i-1)/fanOut].at; i = (i - 1) / fanOut {
		h[i] = h[(i-1)/fanOut]
	}
	h[i] = e
}

func (q *queue) pop() {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	if len(*q) > 0 {
		q.replaceFirst(last)
	}
}

// second returns the entry that follows the first, or the only one.
func (q *queue) second() entry {
	h := *q
	least := h[min(1, len(h)-1)]
	for _, e := range h[1:min(1+fanOut, len(h))] {
		if e.at < least.at {
			least = e
		}
	}
	return least
}

func (q *queue) replaceFirst(e entry) {
	h, i := *q, 0
	for child := 1; child < len(h); child = fanOut*i + 1 {
		least := child
		for c := child + 1; c < min(child+fanOut, len(h)); c++ {
			if h[c].at < h[least].at {
				least = c
			}
		}
		if h[least].at >= e.at {
			break
		}
		h[i], i = h[least], least
	}
	h[i] = e
}
