package agent

import (
	"sync"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
)

const (
	// driftShare is the part of any time by which two clocks may drift apart.
	driftShare = 5000
	// A span of more than looseSpan is worth a probe, and so is a frame that seems to have taken staleFrame.
	looseSpan, staleFrame = 50 * time.Millisecond, time.Second
	// A probe lasts probeTime, which covers a pump's tick, and the next begins probeEvery later at the soonest.
	probeTime, probeEvery = 400 * time.Millisecond, 2 * time.Second
	// It waits up to probePatience for its first answer, and then answersTime for those that were queued behind it.
	probePatience, answersTime = 10 * time.Second, 100 * time.Millisecond
	// It holds up the ring for probeTime, or for half as long again as the span that it may save, up to mostHold.
	mostHold = 5 * time.Second
	// probeGap lies between the rolls of a probe that holds up the ring, and slowProbeGap between others.
	probeGap, slowProbeGap = 20 * time.Millisecond, 100 * time.Millisecond
	// firstProbeRoll plus its time in microseconds is the number of a probe's roll, so nothing is kept for it.
	firstProbeRoll = 1 << 52
)

// pumpClock bounds the lead of this process's clock over a pump's. A frame was stamped before it came, and after anything
// that its pump is known to have had by then: the line's opening, or a roll that it has answered. See journal/a-pumps-clock-is-a-span.md.
type pumpClock struct {
	mu          sync.Mutex
	known       bool
	least, most time.Duration // of the lead
	at          time.Duration // when those held
	after       time.Duration // the next stamp is from this time or later, unless that is 0
	doubted     bool          // the bounds have crossed, and only a roll gives a new lower one

	probedAt  time.Duration // when the last probe began, or 0
	probeEnds time.Duration
	holdEnds  time.Duration // until when the ring is not read during that probe, or 0
	reached   time.Duration // the span that probes have come to
}

// heard says that the pump has had something that was sent at some time or later.
func (c *pumpClock) heard(sentAt time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.after = sentAt
}

// note takes the stamp of a frame that has come by now, and reports whether a probe is to begin.
func (c *pumpClock) note(stamp, now time.Duration) (probe bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	least, most := c.after-stamp, now-stamp
	if !c.known {
		c.known, c.least, c.most, c.at = true, least, most, now
	}
	c.age(now)
	if c.after != 0 && (least > c.least || c.doubted) { // only the first stamp is sure to follow: a Node.js worker's others may have been queued
		c.least, c.doubted = least, false
	}
	if c.after >= c.probedAt.Truncate(time.Microsecond) {
		c.probeEnds = min(c.probeEnds, max(c.probedAt+probeTime, now+answersTime))
	}
	c.after = 0
	if most < c.most || c.most < c.least { // the latter, if the pump's machine was suspended
		c.most = most
	}
	if c.most < c.least {
		c.least, c.doubted = c.most, true
	}
	span := c.most - c.least
	if c.isProbing(now) {
		c.reached = span
	}
	if span <= looseSpan && !c.doubted && most-c.most < staleFrame {
		c.probeEnds, c.holdEnds, c.reached = min(c.probeEnds, now), 0, 0
		return false
	}
	if c.probedAt != 0 && now-c.probeEnds < probeEvery {
		return false
	}
	c.probedAt, c.probeEnds, c.holdEnds = now, now+probePatience, 0
	if span > c.reached+looseSpan || c.doubted {
		c.holdEnds = now + max(probeTime, min(span+span/2, mostHold))
	}
	c.reached = span
	return true
}

// age widens the bounds by the drift since they held. The caller holds mu.
func (c *pumpClock) age(now time.Duration) {
	drift := max(now-c.at, 0) / driftShare
	c.least, c.most, c.at = c.least-drift, c.most+drift, c.at+drift*driftShare
}

// isProbing needs mu.
func (c *pumpClock) isProbing(now time.Duration) bool {
	return now < c.probeEnds && (c.most-c.least > looseSpan || c.doubted)
}

// goesOn reports whether a probe is to call another roll, and how long it waits after each.
func (c *pumpClock) goesOn(now time.Duration) (gap time.Duration, _ bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.isProbing(now) {
		c.probeEnds = min(c.probeEnds, now)
	}
	if gap = probeGap; now >= c.holdEnds {
		gap = slowProbeGap
	}
	return gap, now < c.probeEnds
}

// read returns the pump's clock, and whether a probe may soon know it better.
func (c *pumpClock) read(now time.Duration) (_ drain.Clock, wait bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.known {
		return drain.Clock{}, false
	}
	c.age(now)
	return drain.Clock{Now: now - c.most, Span: c.most - c.least, Known: true}, now < c.holdEnds && c.isProbing(now)
}

// noteTime takes the stamp, in microseconds, of a frame that has just come on a line.
func (s *session) noteTime(l *line, micros uint64) {
	if !s.sameBoot && s.clock.note(time.Duration(micros)*time.Microsecond, ring.Now()) {
		s.probe(l)
	}
}

// probe calls rolls without waiting for answers, so that a pump finds a fresh one whenever its program lets it run.
func (s *session) probe(l *line) {
	now := ring.Now()
	l.chat(clientproto.RingRoll, codec.Uint(nil, firstProbeRoll+uint64(now.Microseconds())))
	gap, _ := s.clock.goesOn(now)
	time.AfterFunc(gap, func() {
		_, again := s.clock.goesOn(ring.Now())
		if s.wake(); again {
			s.probe(l)
		}
	})
}

// probeRoll returns the roll that a number stands for, if that is a probe's.
func (s *session) probeRoll(number uint64) (_ roll, ok bool) {
	micros := number - firstProbeRoll
	return roll{time.Duration(micros) * time.Microsecond, func(uint64) { s.wake() }}, micros <= uint64(ring.Now().Microseconds())
}
