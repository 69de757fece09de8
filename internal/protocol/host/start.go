package host

import "slices"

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
	h.noticeLate()
	if h.mayUnpark {
		h.unpark()
	}
	defer h.line.compact()
	for warmed := h.line.next; h.line.waiting() > 0; h.line.next++ {
		if h.line.next == warmed && h.window.hasRoom() {
			warmed = min(warmed+warmEvents, len(h.line.places))
			h.warmLine(h.line.places[h.line.next:warmed])
		}
		switch p := h.line.places[h.line.next]; {
		case p.end != nil:
			h.started(p.end)
		case p.stay.visit == nil || p.stay.phase != starting: // it was given up while it waited
		case !h.serving(p.stay.shard):
			p.stay.phase = parked
		case h.tooLate(p.stay):
			h.giveUp(p.stay)
		case h.silent(p.stay.shard):
			h.trySilent(p.stay)
		case h.window.hasRoom():
			h.enter(p.stay, &h.window.used)
		default:
			return
		}
	}
}

// tooLate reports whether a visit's answer would come after its sender has been told to try again.
func (h *Host) tooLate(s *stay) bool {
	return h.window.crowded(h.env.Now) && h.env.Now-s.events[0].since >= giveUpAfter-2*maxLag
}

// enter starts a visit, whose place counts in used.
func (h *Host) enter(s *stay, used *int) {
	*used++
	s.countedIn, s.startedAt = used, h.env.Now
	h.silences[s.shard].asked(h.env.Now)
	h.start(s)
}

func (h *Host) started(b *batch) {
	if b.pacer != nil {
		b.pacer.Started(h.window.allowance(h.env.Now))
		b.pacer = nil
	}
}

// leaveWindow frees a visit's place, if it has one.
func (v *visit) leaveWindow() {
	if v.countedIn != nil {
		*v.countedIn--
		v.countedIn = nil
	}
}
