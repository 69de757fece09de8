package host

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

// remainderFor is the longest that a host goes on with a body after its last try began.
const remainderFor = time.Minute

// remainder is copies of the events that one body's try had no time for. The host goes on with them while no other events wait.
// Its sender may next try another node, which starts at the first line again, so the last lines might never be reached.
type remainder struct {
	batch  *batch // nil for none; it has no sink, and is blank at the lines that were not refused
	flying int    // taken and not answered
}

// noteProgress takes the result of a large body's event, before its sender does.
func (h *Host) noteProgress(w *waiting, result request.Result) {
	p, line, r := w.batch.progress, w.batch.firstLine+w.index, &h.remainder
	h.unfinished.note(p, line, result)
	if w.batch.Sink == nil {
		if w.batch == r.batch {
			r.flying--
		}
		if w.batch == r.batch && result == request.Retry { // more time would not help
			*r = remainder{}
		}
		return
	}
	if p.awaited--; p.awaited == 0 && p.open == 0 {
		h.unfinished.forget(slices.Index(h.unfinished.bodies, p))
	}
	if result != request.Retry || p.open == len(p.results) {
		return
	}
	if r.batch == nil {
		r.batch = &batch{Batch: request.Batch{Events: make([]event.Event, len(p.results))}, progress: p}
	}
	if r.batch.progress == p && r.batch.taken == 0 {
		r.batch.Events[line] = w.event().Clone()
	}
}

// dropRemainder is due when a body is tried again.
func (h *Host) dropRemainder(p *progress) {
	if b := h.remainder.batch; b != nil && b.progress == p {
		h.remainder = remainder{}
	}
}

// goOn starts more of the remainder.
func (h *Host) goOn() {
	r, now := &h.remainder, h.env.Now
	b := r.batch
	if b == nil || b.progress.awaited > 0 {
		return
	}
	// A repeat must come well within the retention, or it could be taken for a new event.
	if b.taken == len(b.Events) || now-b.progress.triedAt >= min(remainderFor, b.progress.retention(h.env.View)/2) {
		*r = remainder{}
		return
	}
	for r.batch == b && h.queue.events == 0 && h.ready.len() == 0 && b.taken < len(b.Events) && r.flying < max(2*h.limiter.size, 2*maxFold) {
		from := b.taken
		b.taken, b.since = min(from+prefetchEvents, len(b.Events)), now
		for i, name := range h.prefetchFor(b.Events[from:b.taken]) {
			if b.Events[from+i].Key != "" && !b.settled(from+i) {
				r.flying++
				h.enqueue(name, waiting{batch: b, index: from + i, since: now})
			}
		}
		h.startReady(false)
	}
}
