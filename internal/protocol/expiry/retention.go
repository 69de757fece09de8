package expiry

import (
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/env"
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
	return Outlasts(x.env, b, func(keep time.Duration) time.Duration { return x.HeldFor(newest, keep) })
}

// Outlasts is OutlastsRetention for a batch that readers keep for so much longer. heldFor is nil if none can.
func Outlasts(e *env.Env, b *replica.Batch, heldFor func(keep time.Duration) time.Duration) bool {
	timeouts := e.View.TimeoutsOfKey(b.Key)
	within := func(since, keep time.Duration) bool {
		return e.Now-since <= keep || heldFor != nil && e.Now-since-keep <= heldFor(keep)
	}
	if e.OpenExpires != nil && *e.OpenExpires {
		return false
	}
	stamp, _ := peerproto.StampOf(b.Verdicts)
	for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
		opened := stamp.At
		if v.Reopened() {
			opened = max(opened, v.Resolution.Unpack().At)
		}
		if v.Outcome != verdict.Satisfied && !v.Shadow && within(opened, timeouts.RetainIdle) && (v.Open() || within(v.Resolution.Unpack().At, max(timeouts.Retain, leastResolved))) {
			return true
		}
	}
	return false
}
