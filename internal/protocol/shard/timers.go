package shard

import (
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/protocol/replica"
)

const (
	// firstSweepAfter spares a sweep to a holder that leads only while the other is away.
	firstSweepAfter = time.Minute
	// timerSpacing is the least time between two looks through a shard's timers.
	timerSpacing = 100 * time.Millisecond
	// queueGoesFirst is how long a timer that may fire gives way to the hosts in its key's queue.
	queueGoesFirst = 2 * time.Second
	// settlesPerLook bounds the work of one look, and settlesPerTick that of all a node's looks.
	settlesPerLook, settlesPerTick = 256, 1024
)

// timers is what a home must do to monitors with no event or query to prompt it.
// A holder that has led keeps it up to date while it follows, since it may soon lead again. A sweep rebuilds it.
type timers struct {
	due      map[string]timer
	earliest time.Duration // nothing is due before this
	next     time.Duration // of the next look
	farthest time.Duration // the latest deadline that was too distant for a timer; it may have been met since
	// watermark is the shard's, as of the last look.
	watermark time.Duration

	expiryGrace grace
	lead        shardLead

	sweepAt     time.Duration // when the next sweep begins, or the present one was due
	sweepCursor string
	sweeping    bool
	// A sweep sees only the tables, so it waits until they hold the log through this index.
	sweepAfter uint64
	// endedThrough is the index of the last mark that a walk gave an ended monitor. The sweep waits for it.
	endedThrough uint64
	// urgent says that verdicts may be waiting for this sweep.
	urgent bool
	// spared says that this sweep has passed an old monitor during a grace, so the next follows when that ends.
	spared bool
	// interrupted says that a home ended while it was marking lost states.
	interrupted bool
	resets      uint64 // of the shard, when the sweep began

	// reviewing is the standing that the review looks for now, or Finished once it has ended.
	reviewing    replica.Standing
	reviewCursor string

	losses  losses
	pruning pruning
	usage   usage
	// expiring has the expiries that are not done yet.
	expiring []expiry
	expired  bool // since the last empty Prune entry
	// No monitor has expired after expiredAt.
	expiredAt time.Duration
}

type timer struct {
	at     time.Duration
	atOnce bool // it was set for a mark or the like, and not for a deadline
}

// resumeTimers readies the timers for a new home. Without a recent sweep, distant deadlines may be missing from them.
func (h *home) resumeTimers() {
	now := h.env.Now
	if h.timers == nil {
		h.timers = &timers{}
		h.sweepSoon()
	}
	t := h.timers
	slack := h.set.sweepPeriod() / 2
	if t.urgent || t.sweeping { // it goes on, unless what it has passed may have come within reach since
		slack = longestSweepPeriod / 2
	}
	t.lead = h.findLead()
	if t.lead.by > 0 || t.interrupted || t.resets != h.placement.Resets || now > t.sweepAt+slack {
		t.interrupted, t.resets = false, h.placement.Resets
		h.sweepSoon()
	}
	t.expiredAt = now
	t.expiryGrace.begin(h.Epoch, now)
	t.sweepAfter = min(t.sweepAfter, h.replica.End())
}

// pause forgets the work whose premises another leader may change.
func (t *timers) pause() {
	t.interrupted = t.interrupted || !t.losses.owed.Empty() || t.losses.through > 0
	t.losses, t.usage, t.endedThrough = losses{}, usage{}, 0
}

// sweepSoon starts the review and the sweep again, for every monitor that the log has now.
// Unless there is a reset, the review finds all that is owed a verdict, so the sweep can wait.
func (h *home) sweepSoon() {
	t := h.timers
	t.sweepAt, t.sweeping, t.sweepAfter, t.urgent = h.env.Now, false, h.replica.End(), true
	t.reviewing, t.reviewCursor = replica.Timed, ""
	if !h.mayOweFinished() {
		t.sweepAt = h.env.Now + min(h.set.sweepPeriod()/4, firstSweepAfter)
	}
}

// schedule sets or clears a monitor's timer, as of its committed header. Distant ones are left to a later sweep.
func (st *seat) schedule(key string, header *replica.Header) {
	at := header.Deadline
	if st.unmarkedSuspect(key, header) || st.leadOf(header) > 0 {
		at = st.set.env.Now
		if due := st.timers.due[key]; due.atOnce { // or each commit of a busy key would put it off
			at = min(at, due.at)
		}
	}
	st.scheduleAt(key, at)
}

func (st *seat) scheduleAt(key string, at time.Duration) {
	t := st.timers
	if at == 0 || at > st.set.env.Now+timerReach {
		t.farthest = max(t.farthest, at)
		delete(t.due, key)
		if len(t.due) == 0 {
			t.due = nil // every commit comes here, and an empty map would cost it a read of memory
		}
		return
	}
	if len(t.due) == 0 {
		t.earliest, t.next = at, at
	}
	if t.due == nil {
		t.due = map[string]timer{}
	}
	if t.due[key].at != at {
		t.due[own(key)], t.earliest, t.next = timer{at, at == st.set.env.Now}, min(t.earliest, at), min(t.next, at)
	}
}

// NextDeadline is a time before which none of this node's homes has a deadline.
func (s *Set) NextDeadline() time.Duration {
	next := monitor.Forever
	for _, h := range s.homes {
		if len(h.timers.due) > 0 {
			next = min(next, h.timers.earliest)
		}
	}
	return next
}

// HasDeadlines reports whether one of this node's homes may have a deadline, however distant.
func (s *Set) HasDeadlines() bool {
	for _, h := range s.homes {
		if len(h.timers.due) > 0 || h.timers.farthest > s.env.Now {
			return true
		}
	}
	return false
}

// fireTimers settles the monitors whose time has come. A deadline fires only below the watermarks of its shard and its key.
func (h *home) fireTimers() {
	t, now, marks := h.timers, h.env.Now, h.env.Watermarks
	if !h.keepingUp() {
		t.expiryGrace.renew(now)
		return
	}
	t.expiryGrace.count(now)
	if len(t.due) == 0 || h.set.settleBudget <= 0 {
		return
	}
	slack := max(limits.DeadlineSlack, h.set.logs.UsualWait()) // a timeout is owed from the acknowledgement, a commit after the fold
	passed, watermark := now-h.env.Clock.Lead-slack, marks.OfShard(h.Shard)
	deadlines := max(0, min(passed, watermark))
	if now < t.next && (watermark == t.watermark || deadlines < t.earliest) {
		return
	}
	var keys []string
	t.earliest, t.watermark = now+time.Hour, watermark
	for key, due := range maps.All(t.due) {
		if due.atOnce && due.at <= passed || due.at <= deadlines && due.at <= marks.OfKey(key) {
			keys = append(keys, key)
		}
		t.earliest = min(t.earliest, due.at)
	}
	t.next = max(t.earliest+slack, now+timerSpacing)
	slices.Sort(keys)
	keys = keys[:min(len(keys), settlesPerLook)]
	h.set.settleBudget -= len(keys)
	for _, key := range keys {
		rec := h.replica.Latest(key)
		switch {
		case rec.Version == 0, h.lost(&rec) && !h.inDoubt(key, &rec): // the index may overstate
			delete(t.due, key)
		case h.full():
		case !h.waitQueue(key).active() || now > t.due[key].at+queueGoesFirst:
			h.settleInTurn(key, &rec, min(deadlines, marks.OfKey(key)))
		}
	}
}
