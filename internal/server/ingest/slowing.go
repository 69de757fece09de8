package ingest

import "time"

// lastingPace is how many times faster than drift a delay is believed to last. A hiccup of a second thus counts for 10 ms.
const lastingPace = 50

// slowing is how much slower a stream's link has become. The bound on the clocks' offset catches up with any lasting delay,
// whose frames then look quick. See journal/bugs/a-slower-link-passed-for-drift.md.
type slowing struct {
	by time.Duration
	// risen is how much of that the offset shows. The rest is what true drift may have hidden.
	risen time.Duration
	// from is the offset when it was last known, and peak the least that drift alone can have left of it.
	from, peak time.Duration
	// lasting is the part of the frames' delay that is no hiccup, and worst its most since the offset was known.
	lasting, worst time.Duration
	// ofLink says that the latest slow frame did not wait for this node.
	ofLink bool
}

// note takes a frame's delay, and the most that the clocks have drifted since the one before.
func (s *slowing) note(delay, drift time.Duration, caughtUp bool) {
	s.lasting = min(delay, s.lasting+lastingPace*drift)
	s.peak, s.worst = s.peak-drift, max(s.worst, s.lasting)
	if delay >= notableTransit {
		s.ofLink = caughtUp
	}
}

// settle takes the offset once frames are quick. It has fallen if the link has recovered, and risen if the bound has caught up
// with a delay. True drift can have hidden as much of that delay again, until the rise is undone.
// A jittery link keeps seeming to slow down, so the sum is bounded.
func (s *slowing) settle(offset time.Duration) {
	if rise := offset - s.from; s.ofLink && rise >= notableTransit {
		s.by = max(s.by, min(s.by+min(2*rise, s.worst), 2*s.worst))
		s.risen = min(s.risen+rise, s.by)
	}
	if fall := s.peak - offset; fall >= notableTransit {
		s.risen = max(s.risen-fall, 0)
		s.by, s.peak = min(max(s.by-fall, 0), 2*s.risen), offset
	}
	s.from, s.peak, s.worst, s.ofLink = offset, max(s.peak, offset), 0, false
}
