package expiry

import (
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// PastRetention reports whether a monitor has been idle for longer than it must be kept.
func (x *Expiry) PastRetention(key string, rec *replica.Record) bool {
	return x.env.Now-rec.Touched > Retention(x.env.View, key, rec)
}

// awaitsEvents reports whether a host has events for a monitor that came before its retention ran out,
// or may have refused some while this home could not hear of it.
func (x *Expiry) awaitsEvents(key string, rec *replica.Record) bool {
	now, through := x.env.Now, x.env.Now
	if !x.grace.unbrokenSince(rec.Touched) {
		through = x.grace.through(now)
	}
	held := x.env.Watermarks.HeldSince(key)
	if x.env.View.LacksRoom(x.shard.Placement()) { // its events wait for expiry, so they may keep only the monitors that they name
		held = x.env.Watermarks.OfKey(key)
	}
	return min(through, held)-rec.Touched <= Retention(x.env.View, key, rec)
}

// Retention is how long a monitor is kept after its last event.
func Retention(view *cluster.View, key string, rec *replica.Record) time.Duration {
	timeouts := view.TimeoutsOfKey(key)
	if rec.Flags&peerproto.Ended != 0 {
		return timeouts.Retain
	}
	return timeouts.RetainIdle
}

// leastResolved is the least time for which a resolution is kept, so that a forwarder sees it.
const leastResolved = 30 * time.Second

// OutlastsRetention reports whether a batch has a verdict that is open, or whose resolution is within the retention.
// That keeps it for as long as an idle key. A rule on trial keeps nothing. Both times are longer for a reader that has yet to get
// the newest batch that would go with it.
func (x *Expiry) OutlastsRetention(b *replica.Batch, newest uint64) bool {
	timeouts := x.env.View.TimeoutsOfKey(b.Key)
	within := func(since, keep time.Duration) bool { return x.env.Now-since-keep <= x.HeldFor(newest, keep) }
	if stamp, _ := peerproto.StampOf(b.Verdicts); !within(stamp.At, timeouts.RetainIdle) || x.env.OpenExpires != nil && *x.env.OpenExpires {
		return false
	}
	for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
		if v.Outcome != verdict.Satisfied && !v.Shadow && (v.Open() || within(v.Resolution.Unpack().At, max(timeouts.Retain, leastResolved))) {
			return true
		}
	}
	return false
}
