// Package beat says when a node works. A wake-up, a packet and a sync cost the same however little they carry, so all nodes take
// their events in at the same cluster times, and then do each leg of a commit together, in one step. See journal/beat.md.
//
// It only ever puts work off, so nothing that is safe depends on it, or on the clocks. Its invariants are these:
//
//   - An event waits once. None is held beyond the age of a period and a wave.
//   - Nothing is held for a sender that waits.
//   - A node is never deaf for longer than a step, or than the lead before a beat.
package beat

import (
	"math"
	"time"

	"rove.example/rove/internal/base/limits"
)

// Never is the time at which nothing is due.
const Never = time.Duration(math.MaxInt64)

// The steps of a wave, by what nodes do in them. Whatever misses its step is done in the next.
const (
	ask = iota
	grant
	commit
	appendEntries
	sync
	confirm
	publish
	acknowledge
	steps
)

const (
	// A step has time for its work, for a frame's way, and for the clocks to differ by as much again. It is a whole number of grains, so that all nodes get the same.
	stepWork, grain = time.Millisecond, 500 * time.Microsecond
	// A period has room for so many steps, or else there are none.
	leastSteps = steps + steps/2
	// The round trip is the least in one or two tripWindows, since steps and queues only ever add to it.
	tripWindow = 2 * time.Second
	// A node keeps step once it has had steppingInputs in a beat, until it has had fewer in quietBeats. With fewer, it wakes less without steps.
	steppingInputs, quietBeats = 10, 4
	// A node that is off the beat and has crowdInputs in a tick begins its iterations at least leastStride apart.
	crowdInputs, leastStride = 60, 400 * time.Microsecond
)

// Haste is how many more frames may pass on that a sender waits.
type Haste uint8

// A sender's own node tells the homes, and those tell their members.
const (
	Told Haste = iota
	Passed
	Own
)

// Beat is one node's. All its times are cluster times.
type Beat struct {
	period, step time.Duration

	trips      [2]time.Duration // the least in this window, and in the last
	tripsUntil time.Duration

	hurriedUntil [Own + 1]time.Duration
	hurriedSince time.Duration

	steppingUntil, countedFrom time.Duration
	inBeat, inTick             int // inputs
	inputAt                    time.Duration
	crowded                    bool
}

// New returns a beat of a period. With 0, nothing waits for one.
func New(period time.Duration) Beat { return Beat{period: period} }

// Period is the time from one beat to the next, or 0.
func (b *Beat) Period() time.Duration { return b.period }

// Step is how long one is. It is 0 if the nodes are too far apart for steps.
func (b *Beat) Step() time.Duration { return b.step }

func (b *Beat) wave() time.Duration { return steps * b.step }

// Next is the first beat after a time. It needs a period.
func (b *Beat) Next(now time.Duration) time.Duration { return now.Truncate(b.period) + b.period }

// Tick is due every limits.Tick, with the usual round trip between nodes.
func (b *Beat) Tick(now, roundTrip time.Duration) {
	b.crowded, b.inTick = b.inTick >= crowdInputs, 0
	if now >= b.tripsUntil {
		b.trips, b.tripsUntil = [2]time.Duration{roundTrip, b.trips[0]}, now.Truncate(tripWindow)+tripWindow
	}
	b.trips[0] = min(b.trips[0], roundTrip)
	if b.step = stepWork + grain + min(b.trips[0], b.trips[1]).Truncate(grain); leastSteps*b.step > b.period {
		b.step = 0
	}
}

// NoteInput counts a frame of the shards' protocol, or a batch of events.
func (b *Beat) NoteInput(now time.Duration) {
	b.inTick, b.inputAt = b.inTick+1, now
	if now >= b.countedFrom+b.period {
		b.countedFrom, b.inBeat = now, 0
	}
	if b.inBeat++; b.inBeat == steppingInputs {
		b.steppingUntil = now + (quietBeats+1)*b.period
	}
}

// Hurry takes the node off the beat for a period, because a sender waits for its answer or has a backlog. It reports whether that is news.
func (b *Beat) Hurry(now time.Duration, haste Haste) (news bool) {
	if news = b.period > 0 && !b.hurried(now); news {
		b.hurriedSince = now
	}
	for h := range min(haste, Own) + 1 {
		b.hurriedUntil[h] = now + b.period
	}
	return news
}

func (b *Beat) hurried(now time.Duration) bool { return now < b.hurriedUntil[Told] }

// Tells returns what the receivers of this node's frames should be hurried with, if anything.
func (b *Beat) Tells(now time.Duration) (_ Haste, ok bool) {
	if now < b.hurriedUntil[Own] {
		return Passed, true
	}
	return Told, now < b.hurriedUntil[Passed]
}

// Stepping reports whether the node iterates once in a step.
func (b *Beat) Stepping(now time.Duration) bool {
	return b.step > 0 && now < b.steppingUntil && !b.hurried(now)
}

// Admission returns when events of an age are taken in, if their sender does not wait. Those that have just missed a beat run after it.
func (b *Beat) Admission(now, age time.Duration) time.Duration {
	if b.period == 0 || now%b.period <= commit*b.step || b.Next(now)-now+age > b.period+max(b.wave(), limits.BeatLead) {
		return now
	}
	return b.Next(now)
}

// Moment is what the beat means for one iteration.
type Moment struct {
	// Entries are logged and sent from AppendAt on, or from DeferredAt if no verdict waits for any. The log is synced from SyncAt on.
	AppendAt, DeferredAt, SyncAt time.Duration
	// Slack is what the steps of any node may add to an answer.
	Slack time.Duration
	// InStep says that the node keeps step and a wave is under way, and LateSync that a sync has missed its step.
	InStep, LateSync bool
}

// ReleaseAt is AppendAt or DeferredAt.
func (m *Moment) ReleaseAt(deferrable bool) time.Duration {
	if deferrable {
		return m.DeferredAt
	}
	return m.AppendAt
}

// At returns the Moment of a time.
func (b *Beat) At(now time.Duration) (m Moment) {
	if b.step == 0 {
		return m
	}
	if !b.hurried(now) || now < b.hurriedSince+b.period { // the others may not know yet
		m.Slack = b.wave()
	}
	if b.hurried(now) {
		return m
	}
	began := now.Truncate(b.period)
	if m.DeferredAt = began + appendEntries*b.step; now >= m.DeferredAt+b.step {
		m.DeferredAt = min(m.DeferredAt+b.period, now+limits.LongestDeferral)
	}
	if b.Stepping(now) {
		m.AppendAt, m.SyncAt = began+appendEntries*b.step, began+sync*b.step
		m.InStep, m.LateSync = now < began+b.wave(), now >= m.SyncAt+b.step
	}
	return m
}

// Pause is the time between two iterations.
type Pause struct {
	// No input is read before Rest, and the next iteration begins by Due, even with none.
	Rest, Due time.Duration
}

// After returns the pause after an iteration that began at a time, and had its inputs by now. Off the beat, a crowded node keeps to a stride.
func (b *Beat) After(began, now, stride time.Duration) Pause {
	switch {
	case b.Stepping(now):
	case b.crowded:
		return Pause{began + max(stride, leastStride), Never}
	default:
		return Pause{now, Never}
	}
	phase, next := now%b.period, b.Next(now)
	nextStep := min(now-phase%b.step+b.step, next)
	switch {
	case phase < acknowledge*b.step:
		return Pause{nextStep, nextStep}
	case next-now <= limits.BeatLead+grain: // the senders write now
		return Pause{next, next}
	case phase >= b.wave() && b.inputAt >= began:
		return Pause{nextStep, next}
	}
	return Pause{now, next}
}
