package expiry

import (
	"time"

	"rove.example/rove/internal/base/limits"
)

const (
	// graceLength lets the senders that were refused during an outage try again before a monitor expires.
	graceLength = 2 * limits.RefusedLease
	// graceEvery bounds how often takeovers within one epoch bring that back.
	graceEvery = 10 * time.Second
)

// grace holds expiries back while a home is new, or has just stood still. Every epoch begins one, and epochs can follow each other without end.
// So a monitor also expires once this node has served the shard for a whole grace since, in however many parts.
type grace struct {
	until time.Duration
	epoch uint64 // in which until was set

	// This node has served for a whole grace since cleared, and for served since next.
	cleared, next, served time.Duration
	counted               time.Duration // of the Set's own service
}

// begin is for a new home.
func (g *grace) begin(epoch uint64, now, served time.Duration) {
	if g.epoch != epoch || now >= g.until+graceEvery {
		g.epoch, g.until = epoch, now+graceLength
	}
	g.counted = served
}

// renew begins the grace again.
func (g *grace) renew(now, served time.Duration) { g.until, g.counted = now+graceLength, served }

// count notes that hosts could commit since the last call.
func (g *grace) count(now, served time.Duration) {
	g.served, g.counted = g.served+served-g.counted, served
	if g.served >= graceLength || g.next == 0 {
		g.cleared, g.next, g.served = g.next, now, 0
	}
}

func (g *grace) through(now time.Duration) time.Duration {
	if now < g.until {
		return g.cleared
	}
	return now
}

// nextLook is when to come back to a monitor whose expiry was held back.
func (g *grace) nextLook(now time.Duration) time.Duration {
	if now < g.until {
		return g.until
	}
	return now + limits.RefusedLease
}

// unbrokenSince reports whether the shard has been served here without a break since a time.
func (g *grace) unbrokenSince(t time.Duration) bool { return t >= g.until-graceLength }
