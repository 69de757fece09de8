package tracelog

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
)

const (
	// heldAtStart is the longest for which a start holds all deadlines back. A new process knows no watermark.
	heldAtStart   = 10 * time.Second
	watermarkFile = "watermark"
)

// Clock lets a log date its records by the cluster's time. See journal/bugs/backtest-counts-an-outage.md.
type Clock struct {
	View *cluster.View
	// Zero is when cluster time would have been 0, by the monotonic clock.
	Zero time.Time
	// Watermark is the time up to which deadlines may fire. SetClock raises it to the latest so far, since no verdict is taken back.
	Watermark time.Duration
	// HeldSince, if set, gives an earlier one for some monitors, whose events wait.
	HeldSince func(key string) time.Duration
	// SureUntil is when it is too old to show that cluster time runs. A node that is paused or alone may run on in an outage.
	SureUntil time.Time
}

// SetClock is due whenever the clock may have changed, from one goroutine. Until the first call, events get no stamps.
func (s *Split) SetClock(c *Clock) {
	wall := time.Now()
	now := wall.Sub(c.Zero)
	if s.usual.clock.Load() == nil {
		s.watermark = max(s.watermark, now-heldAtStart)
	}
	s.watermark = min(max(c.Watermark, s.watermark), now)
	c.Watermark = s.watermark
	if wall.Before(c.SureUntil) && now-c.Watermark <= schema.UsualHold {
		s.punctual.note(wall.UnixNano())
	}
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

// stamper dates the events of one commit.
type stamper struct {
	clock *Clock
	now   time.Duration
	stamp schema.Stamp
}

func newStamper(c *Clock, now time.Time) stamper {
	if c == nil {
		return stamper{}
	}
	return stamper{clock: c, now: now.Sub(c.Zero), stamp: schema.Stamp{ClockReading: c.read(now), Doubtful: now.After(c.SureUntil)}}
}

// of returns a stamp that is valid until the next call. An answer to references has no times of its own.
func (s *stamper) of(f *request.Folded) *schema.Stamp {
	c, e, stamp := s.clock, f.Event, &s.stamp
	if c == nil {
		return stamp
	}
	folded, fired := min(cmp.Or(f.At, s.now), s.now), c.Watermark
	if c.HeldSince != nil {
		fired = min(fired, c.HeldSince(codec.View(cluster.AppendKey(nil, e.Entity, e.Key))))
	}
	var sure int64
	if f.Unfired != 0 {
		sure = heldFor(folded - f.Unfired + time.Millisecond)
	}
	stamp.Held, stamp.Unheard = max(heldFor(folded-fired), sure), 0
	if heldFor(folded-c.Watermark) > 0 {
		stamp.Unheard = stamp.Held - sure
	}
	stamp.Cut, stamp.Earlier = (cmp.Or(e.Emitted, s.now-e.Age) - (s.now - e.Age)).Milliseconds(), e.Earlier.Milliseconds()
	stamp.Number, stamp.Marked, stamp.Unanswered, stamp.Folded = int64(f.Number), f.Marked, f.Unanswered, (s.now - folded).Milliseconds()
	return stamp
}

// heldFor rounds up, so that a deadline which had not fired lies within it.
func heldFor(lag time.Duration) int64 {
	if lag <= schema.UsualHold {
		return 0
	}
	return lag.Milliseconds() + 1
}

// punctual has the latest spans of Unix nanoseconds in which deadlines were not held back. A node that was paused or cut off
// can't tell whether the others waited for it, so an archive needs their word.
type punctual struct {
	mu    sync.Mutex
	spans [][2]int64
}

const maxPunctualSpans = 256

func (p *punctual) note(now int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.spans) - 1; last >= 0 && time.Duration(now-p.spans[last][1]).Abs() <= schema.UsualHold {
		p.spans[last][1] = now
		return
	}
	p.spans = append(p.spans[max(len(p.spans)+1-maxPunctualSpans, 0):], [2]int64{now, now})
}

// since returns the spans that reach a time.
func (p *punctual) since(unixNano int64) [][2]int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(p.spans), func(span [2]int64) bool { return span[1] < unixNano })
}
