package tracelog

import (
	"os"
	"path/filepath"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
)

const (
	// mostHeld is the longest for which all deadlines wait. A node that has just started knows no watermark.
	mostHeld      = 10 * time.Second
	watermarkFile = "watermark"
)

// Clock lets a log date events as the node's host does, outside its loop. See journal/bugs/backtest-counts-an-outage.md.
type Clock struct {
	cluster.Clock
	Outages cluster.Outages
	// Zero is when cluster time would have been 0, by the monotonic clock.
	Zero time.Time
	// Watermark is the time up to which deadlines may fire. SetClock raises it to the latest so far, since no verdict is taken back.
	Watermark time.Duration
	// Recall, if set, dates an event that states no age by the tries that the node has refused.
	Recall func(e *event.Event, emitted time.Duration) time.Duration
	// Ready says that the node takes events. The time of another may run on in an outage.
	Ready bool
}

// SetClock is due whenever the clock may have changed, from one goroutine. Until the first call, events get no stamps.
func (s *Split) SetClock(c *Clock) {
	s.watermark = min(max(c.Watermark, s.watermark), time.Since(c.Zero))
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
	r := schema.ClockReading{Now: max(now.Sub(c.Zero).Milliseconds(), 1)}
	if len(c.Outages) > 0 {
		r.Resumed = c.Outages[len(c.Outages)-1].Until.Milliseconds()
	}
	return r
}

// stamper dates the events of one batch.
type stamper struct {
	clock        *Clock
	now, arrived time.Duration
	stamp        schema.Stamp
}

func newStamper(c *Clock, now, arrived time.Time) stamper {
	if c == nil {
		return stamper{}
	}
	s := stamper{clock: c, now: now.Sub(c.Zero), stamp: schema.Stamp{ClockReading: c.read(now)}}
	if s.arrived = s.now; !arrived.IsZero() {
		s.arrived = max(arrived.Sub(c.Zero), 1)
	}
	if held := s.now - c.Watermark; held > schema.UsualHold {
		s.stamp.Held = min(held, mostHeld).Milliseconds()
	}
	return s
}

// of returns a stamp that is valid until the next call.
func (s *stamper) of(e *event.Event) *schema.Stamp {
	if c := s.clock; c != nil {
		emitted := c.Emitted(s.arrived, e.Age)
		if e.Age == 0 && c.Recall != nil {
			emitted = c.Recall(e, emitted)
		}
		s.stamp.Cut = (emitted - (s.now - e.Age)).Milliseconds()
		s.stamp.Earlier = c.Earlier(c.Outages, emitted, s.arrived-e.Age-e.Earlier).Milliseconds()
	}
	return &s.stamp
}
