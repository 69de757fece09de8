package host

import (
	"slices"

	"rove.example/rove/internal/cluster"
)

// Pacer is a request.Sink that takes events in no faster than the host sets them off.
type Pacer interface {
	// Started is called once, before the last Done, when none of the batch's events waits for a place
	// in the window any more. allowance is how many events may now be submitted and not started.
	Started(allowance int)
}

// line is the visits that wait for a place in the window, in the order that they came.
type line struct {
	places []place
	next   int
}

// place holds a visit, or else marks where a batch's visits end.
type place struct {
	stay *stay
	end  *batch
}

func (l *line) add(p place)  { l.places = append(l.places, p) }
func (l *line) waiting() int { return len(l.places) - l.next }

// compact drops the places that have been passed, once they are the greater part.
func (l *line) compact() {
	if l.next >= l.waiting() {
		l.places, l.next = slices.Delete(l.places, 0, l.next), 0
	}
}

// Start sets off the monitors that have events waiting and nothing in flight, as far as the window allows.
func (h *Host) Start() {
	defer h.line.compact()
	for ; h.line.waiting() > 0; h.line.next++ {
		switch p := h.line.places[h.line.next]; {
		case p.end != nil:
			h.started(p.end)
		case p.stay.visit == nil || p.stay.phase != starting: // it was given up while it waited
		case h.env.View.Shards[p.stay.shard].Mode != cluster.Normal:
			p.stay.phase = parked
		case h.window.crowded(h.env.Now) && h.env.Now-p.stay.events[0].since >= giveUpAfter-2*maxLag:
			h.giveUp(p.stay) // its answer would come too late for its sender
		case h.window.hasRoom():
			h.window.used++
			p.stay.counted, p.stay.startedAt = true, h.env.Now
			h.start(p.stay)
		default:
			return
		}
	}
}

func (h *Host) started(b *batch) {
	if b.pacer != nil {
		b.pacer.Started(h.window.allowance(h.env.Now))
		b.pacer = nil
	}
}

// leaveWindow frees a visit's place, if it has one.
func (h *Host) leaveWindow(v *visit) {
	if v.counted {
		v.counted = false
		h.window.used--
	}
}
