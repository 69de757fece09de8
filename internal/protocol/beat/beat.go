// Package beat says when a node works. A wake-up, a packet and a sync cost the same however little they carry, so all nodes take
// their events in at the same cluster times, and then do each leg of a commit together, in one step. See journal/beat.md.
//
// It only ever puts work off, so nothing that is safe depends on it, or on the clocks. Its invariants are these:
//
//   - An event waits once. None is held beyond the age of a period and two leads.
//   - Nothing is held for a sender that waits.
//   - A node is never deaf for longer than two steps, or than the lead before a beat.
package beat

import (
	"cmp"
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
	// A leg has time for its work, and for a frame's way with a third to spare. It is a whole number of grains, so that all nodes get the same.
	legWork, grain = 1500 * time.Microsecond, 500 * time.Microsecond
	// Where a wave would outlast the period, there are no steps. A busy node then begins at most looseStrides iterations in a period.
	looseStrides = 16
	// The round trip is the least in one or two tripWindows, since steps and queues only ever add to it.
	tripWindow = 2 * time.Second
	// Where few pings fall between waves, no node rests for the last listenFor of each window.
	listenFor = limits.Heartbeat + 2*limits.Tick
	// A node keeps step once it has had steppingInputs in a beat, until it has had fewer in quietBeats. With fewer, it wakes less without steps.
	steppingInputs, quietBeats = 10, 4
	// A node that is off the beat and has crowdInputs in a tick begins its iterations at least leastStride apart.
	crowdInputs, leastStride = 60, 400 * time.Microsecond
	// A longer stride than freeStride is earned by the inputs of the iteration before it, since the crowd may have gone. In a crowd it can double each time.
	freeStride, stridePerInput = 2500 * time.Microsecond, 2 * limits.Tick / crowdInputs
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
	longest, period, leg, step time.Duration
	ahead                      time.Duration // of the clock that the beat goes by
	distant, seated            bool
	bundled                    bool // all its frames wait for their bundles' turns, so a longer stride would save none

	trips      [2]time.Duration // the least in this window, and in the last
	tripsUntil time.Duration

	hurriedUntil [Own + 1]time.Duration
	hurriedSince time.Duration

	steppingUntil, countedFrom time.Duration
	inBeat, inTick, inLast     int // inputs, the last in an iteration
	inputAt                    time.Duration
	crowded                    bool
}

// New returns a beat of at most a period. With 0, nothing waits for one.
func New(period time.Duration) Beat { return Beat{longest: period, period: period} }

// Step is how long one is. It is 0 if the nodes are too far apart for steps.
func (b *Beat) Step() time.Duration { return b.step }

func (b *Beat) wave() time.Duration { return steps * b.step }

// Period is the time from one beat to the next. It is 0 if events wait for none.
func (b *Beat) Period() time.Duration {
	if b.distant {
		return 0
	}
	return b.period
}

// began is the last beat by a time.
func (b *Beat) began(now time.Duration) time.Duration {
	return now - (now-b.ahead%b.period+b.period)%b.period
}

// Next is the first beat after a time. It needs a period.
func (b *Beat) Next(now time.Duration) time.Duration { return b.began(now) + b.period }

// Place is what a node knows of where it stands.
type Place struct {
	// RoundTrip is the usual one between nodes, and Ahead how far this one's cluster time is ahead of the common one.
	RoundTrip, Ahead time.Duration
	// Seated says that it keeps a log. One that does not has no part in most steps.
	Seated bool
	// Large says that the cluster is, and Stride is the time between bundles if the node's own frames go through gateways.
	Large  bool
	Stride time.Duration
}

// Tick is due every limits.Tick.
func (b *Beat) Tick(now time.Duration, p Place) {
	b.crowded, b.inTick, b.ahead, b.seated = b.inTick >= crowdInputs, 0, p.Ahead, p.Seated
	if now >= b.tripsUntil {
		b.trips, b.tripsUntil = [2]time.Duration{p.RoundTrip, b.trips[0]}, now.Truncate(tripWindow)+tripWindow
	}
	b.trips[0] = min(b.trips[0], p.RoundTrip)
	trip := min(b.trips[0], b.trips[1])
	b.leg, b.distant = legWork+(trip*2/3).Truncate(grain), trip >= limits.Beat // its verdicts are slow enough
	b.period, b.bundled = b.periodAt(p), p.Stride > 0 && !p.Seated
	if b.step = min(b.leg, b.period/steps); b.leg > b.step+grain || p.Stride > 0 {
		b.step = 0
	}
}

// periodAt lets an event's wait give way to the rest of its verdict's. Among many machines on a real network, one of those
// on its way is often late. Through gateways it has more legs too, but their bundles then do most of the beat's batching.
func (b *Beat) periodAt(p Place) time.Duration {
	period := b.longest
	switch {
	case b.distant: // no event waits for it
	case p.Stride > 0:
		period = (max(period/4, limits.ShortestBeat) + p.Stride - 1).Truncate(p.Stride)
	case p.Large && b.leg > legWork:
		period = max(period/2, limits.ShortestBeat)
	}
	return min(period, b.longest)
}

// Longest is the period that it was given.
func (b *Beat) Longest() time.Duration { return b.longest }

// Leg is how long a frame's way and the work on it should take.
func (b *Beat) Leg() time.Duration { return b.leg }

// NoteInput counts a frame of the shards' protocol, or a batch of events.
func (b *Beat) NoteInput(now time.Duration) {
	b.inTick, b.inLast, b.inputAt = b.inTick+1, b.inLast+1, now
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

// resting reports whether the node leaves its inputs to gather.
func (b *Beat) resting(now time.Duration) bool {
	listens := now >= b.tripsUntil-listenFor && (b.step == 0 || 4*b.wave() > 3*b.period)
	return b.Period() > 0 && now < b.steppingUntil && !b.hurried(now) && !listens
}

// Stepping reports whether the node iterates once in a step.
func (b *Beat) Stepping(now time.Duration) bool { return b.step > 0 && b.resting(now) }

// Admission returns when events of an age are taken in, if their sender does not wait. Those that have just missed a beat run after it.
func (b *Beat) Admission(now, age time.Duration) time.Duration {
	if b.Period() == 0 || now-b.began(now) <= max(commit*b.step, limits.BeatLead) || b.Next(now)-now+age > b.period+2*limits.BeatLead {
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
	if b.period == 0 {
		return m
	}
	if m.Slack = steps * leastStride; !b.distant && (!b.hurried(now) || now < b.hurriedSince+b.period) { // the others may not know yet
		m.Slack = min(steps*b.leg, b.period)
	}
	if b.hurried(now) {
		return m
	}
	began := b.began(now)
	if m.DeferredAt = began + appendEntries*cmp.Or(b.step, b.leg)%b.period; now >= m.DeferredAt+b.step {
		m.DeferredAt += b.period
	}
	m.DeferredAt = min(m.DeferredAt, now+limits.LongestDeferral)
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
	stride, b.inLast = min(stride, max(freeStride, time.Duration(b.inLast)*stridePerInput)), 0
	switch fed := b.inputAt >= began; {
	case b.Stepping(now):
		return b.afterStep(now, fed)
	case b.resting(now) && fed:
		return Pause{began + b.period/looseStrides, Never}
	case b.crowded && b.bundled:
		return Pause{began + leastStride, Never}
	case b.crowded:
		return Pause{began + max(stride, leastStride), Never}
	}
	return Pause{now, Never}
}

// afterStep has the node sleep through to a step in which it has a part. Otherwise it listens, and only an input begins a rest.
func (b *Beat) afterStep(now time.Duration, fed bool) Pause {
	began := b.began(now)
	step, next := (now-began)/b.step, began+b.period
	nextStep := min(began+(step+1)*b.step, next)
	switch {
	case b.seated && step < acknowledge:
		return Pause{nextStep, nextStep}
	case step < commit:
		return Pause{began + commit*b.step, began + commit*b.step}
	case next-now <= limits.BeatLead+grain: // the senders write now
		return Pause{next, next}
	case fed && step != commit && step != acknowledge:
		return Pause{nextStep, next}
	}
	return Pause{now, next}
}
