package tracelog

import (
	"os"
	"path/filepath"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
)

const (
	// heldAtStart is the longest for which a start holds all deadlines back. A new process knows no watermark.
	heldAtStart   = 10 * time.Second
	watermarkFile = "watermark"
)

// Clock lets a log date events as the node's host does, outside its loop. See journal/bugs/backtest-counts-an-outage.md.
type Clock struct {
	cluster.Clock
	View *cluster.View
	// Zero is when cluster time would have been 0, by the monotonic clock.
	Zero time.Time
	// Watermark is the time up to which deadlines may fire. SetClock raises it to the latest so far, since no verdict is taken back.
	Watermark time.Duration
	// HeldSince, if set, gives an earlier one for some monitors, whose events wait.
	HeldSince func(key string) time.Duration
	// Recall, if set, dates an event by the tries that the node has refused.
	Recall func(e *event.Event, emitted time.Duration) time.Duration
	// SureUntil is when it is too old to show that cluster time runs. A node that is paused or alone may run on in an outage.
	SureUntil time.Time
}

// SetClock is due whenever the clock may have changed, from one goroutine. Until the first call, events get no stamps.
func (s *Split) SetClock(c *Clock) {
	now := time.Since(c.Zero)
	if s.usual.clock.Load() == nil {
		s.watermark = max(s.watermark, now-heldAtStart)
	}
	s.watermark = min(max(c.Watermark, s.watermark), now)
	c.Watermark = s.watermark
	s.usual.clock.Store(c)
	s.brief.clock.Store(c)
}

func readWatermark(dir string) time.Duration {
	text, _ := os.ReadFile(filepath.Join(dir, watermarkFile))
	saved, _ := time.ParseDuration(string(text)) // either error leaves 0
	return saved
}

// saveWatermark is for the next process, whose first watermarks lie seconds further back.
func (l *Log) saveWatermark() error {
	if c := l.clock.Load(); c != nil {
		return os.WriteFile(filepath.Join(l.files.dir, watermarkFile), []byte(c.Watermark.String()), 0o600)
	}
	return nil
}

func (c *Clock) read(now time.Time) schema.ClockReading {
	r := schema.ClockReading{Now: max(now.Sub(c.Zero).Milliseconds(), 1), Resumed: c.View.RestoredHistory().At.Milliseconds()}
	if outages := c.View.Outages; len(outages) > 0 {
		r.Resumed = max(r.Resumed, outages[len(outages)-1].Until.Milliseconds())
	}
	return r
}

// stamper dates the events of one batch.
type stamper struct {
	clock        *Clock
	now, arrived time.Duration
	stamp        schema.Stamp
	key          []byte
}

func newStamper(c *Clock, now, arrived time.Time) stamper {
	if c == nil {
		return stamper{}
	}
	s := stamper{clock: c, now: now.Sub(c.Zero), stamp: schema.Stamp{ClockReading: c.read(now), Doubtful: now.After(c.SureUntil)}}
	if s.arrived = s.now; !arrived.IsZero() {
		s.arrived = max(arrived.Sub(c.Zero), 1)
	}
	s.hold(c.Watermark)
	return s
}

func (s *stamper) hold(watermark time.Duration) {
	if s.stamp.Held = 0; s.now-watermark > schema.UsualHold {
		s.stamp.Held = (s.now - watermark).Milliseconds()
	}
}

// of returns a stamp that is valid until the next call.
func (s *stamper) of(e *event.Event) *schema.Stamp {
	if c := s.clock; c != nil {
		if c.HeldSince != nil {
			s.key = cluster.AppendKey(s.key[:0], e.Entity, e.Key)
			s.hold(min(c.Watermark, c.HeldSince(codec.View(s.key))))
		}
		emitted := c.Emitted(s.arrived, e.Age)
		if c.Recall != nil {
			emitted = c.Recall(e, emitted)
		}
		s.stamp.Cut = (emitted - (s.now - e.Age)).Milliseconds()
		s.stamp.Earlier = c.Earlier(c.View.Outages, emitted, s.arrived-e.Age-e.Earlier).Milliseconds()
	}
	return &s.stamp
}
