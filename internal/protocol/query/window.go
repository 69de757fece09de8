package query

import (
	"cmp"
	"time"
)

const (
	// The window widens by stepBytes with each stepEvery that a round trip takes. So a quick network
	// has little history in the way of live traffic, and a slow one still carries it fast.
	stepBytes = 256 << 10
	stepEvery = 4 * time.Millisecond
	maxWindow = 8 << 20
	// bytesPerNode is a step in a small cluster that has events to handle, since fewer homes share the reading.
	bytesPerNode = 24 << 10
)

// window limits the bytes of history that are on their way to one feed.
type window struct {
	*flow
	asked int
}

// flow limits the rate at which all of a node's feeds together ask for history.
type flow struct {
	step  time.Duration // when the present one began
	fresh int           // asked for in this step, and still counting against it
	// pace, unless 0, replaces stepBytes, and a page then counts against its step even after it has come.
	pace int
}

// claim is one page's part of the window.
type claim struct {
	bytes int
	step  time.Duration
}

// yield leaves a cluster of so many nodes time for its events, or stops doing so.
func (w *flow) yield(busy bool, nodes int) {
	w.pace = 0
	if busy {
		w.pace = min(nodes*bytesPerNode, stepBytes)
	}
}

func (w *window) open(now time.Duration, room int) bool {
	if now >= w.step+stepEvery {
		w.step, w.fresh = now, 0
	}
	return w.fresh < cmp.Or(w.pace, stepBytes) && (w.asked == 0 || w.asked < room)
}

func (w *window) claim(bytes int) claim {
	w.asked, w.fresh = w.asked+bytes, w.fresh+bytes
	return claim{bytes, w.step}
}

// release empties the claim, so that a second call does nothing.
func (w *window) release(c *claim) {
	w.asked -= c.bytes
	if c.step == w.step && w.pace == 0 {
		w.fresh -= c.bytes
	}
	c.bytes = 0
}
