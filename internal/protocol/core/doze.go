package core

import (
	"time"

	"rove.example/rove/internal/base/disk"
)

const (
	// A lane dozes once it has taken in nothing, made nothing and had nothing to do for dozeAfter. No repeat waits that long.
	dozeAfter = 3 * time.Second
	// It then has only one tick in dozeTicks.
	dozeTicks = 10
)

// dozing spares an idle node most of its ticks' work, which is to ask every seat whether anything is due. Any input ends it.
type dozing struct {
	stirredAt time.Duration
	skipped   int
	written   disk.Position
}

func (l *lane) stir() { l.dozing.stirredAt = l.core.now }

// skipsTick is due in each tick's meeting. A lane that is alone would gain as much, but has yet to doze: see journal/lanes.md.
func (l *lane) skipsTick() bool {
	if l.core.all == 1 {
		return false
	}
	d, stats := &l.dozing, &l.env.Stats
	if d.written != l.disk.written || stats.EventsWaiting+stats.EventsKept+stats.KeysInFlight > 0 ||
		d.skipped == 0 && l.core.now-d.stirredAt >= dozeAfter/2 && !l.shards.IsIdle(dozeAfter) {
		d.written = l.disk.written
		l.stir()
	}
	if d.skipped++; l.core.now-d.stirredAt < dozeAfter || d.skipped >= dozeTicks {
		d.skipped = 0
		return false
	}
	l.shards.SkipTick()
	return true
}
