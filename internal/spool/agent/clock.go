package agent

import (
	"sync"
	"time"

	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
)

const (
	// driftShare is the part of any time by which two clocks may drift apart.
	driftShare = 5000
	// A span of more than looseSpan is worth a probe, and so is a frame that seems to have taken staleFrame.
	looseSpan, staleFrame = 50 * time.Millisecond, time.Second
	// A probe lasts probeTime at most, which covers a pump's tick, and the next begins after probeEvery at the soonest.
	probeTime, probeEvery = 400 * time.Millisecond, 2 * time.Second
	// probeGap lies between a probe's answer and its next question.
	probeGap = 10 * time.Millisecond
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

	probedAt time.Duration // when the last probe began, or 0
	holds    bool          // the ring is not read during that probe
	reached  time.Duration // the span that probes have come to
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
		c.holds, c.reached = false, 0
		return false
	}
	if c.probedAt != 0 && now-c.probedAt < probeEvery {
		return false
	}
	c.probedAt, c.holds = now, span > c.reached+looseSpan || c.doubted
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
	return c.probedAt != 0 && now-c.probedAt < probeTime && (c.most-c.least > looseSpan || c.doubted)
}

// asksAgain reports whether a probe wants another answer.
func (c *pumpClock) asksAgain(now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.isProbing(now)
}

// read returns the pump's clock, and whether a probe may soon know it better.
func (c *pumpClock) read(now time.Duration) (_ drain.Clock, wait bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.known {
		return drain.Clock{}, false
	}
	c.age(now)
	return drain.Clock{Now: now - c.most, Span: c.most - c.least, Known: true}, c.holds && c.isProbing(now)
}

// noteTime takes the stamp, in microseconds, of a frame that has just come on a line.
func (s *session) noteTime(l *line, micros uint64) {
	if s.sameBoot || !s.clock.note(time.Duration(micros)*time.Microsecond, ring.Now()) {
		return
	}
	s.probe(l)
	time.AfterFunc(probeTime, s.wake)
}

// probe asks again after each answer, since a pump of format 6 has no stamp in that, and its next may be a tick away.
func (s *session) probe(l *line) {
	s.callRoll(l, func(uint64) {
		if s.wake(); s.clock.asksAgain(ring.Now()) {
			time.AfterFunc(probeGap, func() { s.probe(l) })
		}
	})
}
