package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
)

// beating is five nodes that take events from senders who don't wait. Each key is born at one node, and gets its verdicts at another.
type beating struct {
	*stage
	keys   int
	sentAt map[string]time.Duration
	waits  []time.Duration // for verdicts
}

func newBeating(t *testing.T, o Options, roundTrip time.Duration) *beating {
	t.Helper()
	o.Nodes, o.Shards, o.Timeouts = 5, 40, Timeouts
	b := &beating{stage: stageOn(t, New(o)), sentAt: map[string]time.Duration{}}
	b.Net.Delay, b.Net.Jitter, b.SyncTime, b.KeepsLanes = roundTrip*2/5, roundTrip/5, 200*time.Microsecond, true
	b.spreadAll(false)
	b.Run(6 * time.Second)
	reader := b.follow(b.Nodes[0])
	reader.OnVerdict = func(v verdict.Verdict) { b.waits = append(b.waits, b.Now-b.sentAt[v.Key]) }
	b.Deferrable = 1
	b.load(500*ms, 5)
	return b
}

// load sends 2,000 events a second to the first few nodes.
func (b *beating) load(span time.Duration, nodes int) {
	const lag = 200
	b.waits = nil
	for end := b.Now + span; b.Now < end && b.Err() == nil; b.keys++ {
		b.Send(b.Nodes[b.Rand.IntN(nodes)], ev(fmt.Sprint(b.keys), "a", "first", 1), func(request.Result) {})
		if key := fmt.Sprint(b.keys - lag); b.keys >= lag {
			b.sentAt[key] = b.Now
			b.Send(b.Nodes[b.Rand.IntN(nodes)], ev(key, "c", "second", 1, event.ID{Source: "first", Seq: 1}), func(request.Result) {})
		}
		b.Run(b.Between(0, 2*ms))
	}
}

func (b *beating) longestWait() time.Duration {
	b.t.Helper()
	if len(b.waits) == 0 {
		b.t.Fatal("no verdict came")
	}
	return slices.Max(b.waits)
}

// nextBeat is by the world's time.
func (n *Node) nextBeat() time.Duration {
	_, at := n.Core.NextBeat()
	return n.boot + at
}

func TestANodeWorksAFewTimesInABeat(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ period, roundTrip, step time.Duration }{
		{limits.Beat, ms / 5, 3 * ms / 2}, {limits.Beat, 2 * ms, 5 * ms / 2}, {limits.Beat, 6 * ms, 5 * ms}, {limits.LongestBeat, 3300 * time.Microsecond, 7 * ms / 2}, {20 * ms, ms / 5, 3 * ms / 2},
	} {
		b := newBeating(t, Options{Seed: *firstSeed, Beat: c.period}, c.roundTrip)
		span := b.measure(func() { b.load(2*time.Second, 5) })
		inABeat := func(count func(Counts) uint64) float64 { return span.Sum(count) / 5 / float64(span.Length/c.period) }
		syncs, frames := inABeat(func(c Counts) uint64 { return c.Syncs }), inABeat(func(c Counts) uint64 { return c.Frames - c.ControlFrames })
		step := b.Nodes[0].Core.Stats().BeatStep
		var apart time.Duration
		for _, n := range b.Nodes {
			apart = max(apart, ((n.nextBeat()-b.Nodes[0].nextBeat()+3*c.period/2)%c.period - c.period/2).Abs())
		}
		t.Logf("%+v: steps of %v, %v apart, %.1f syncs, %.1f frames, %v", c, step, apart, syncs, frames, b.longestWait())
		if (step-c.step).Abs() > ms/2 || apart > step/2 || syncs > 3+c.roundTrip.Seconds()*200 || frames > 26 || b.longestWait() > c.period+10*step {
			t.Errorf("%+v: a limit is missed", c)
		}
	}
}

func TestNodesThatAreFarApartKeepNoSteps(t *testing.T) {
	t.Parallel()
	for roundTrip, period := range map[time.Duration]time.Duration{15 * ms: limits.Beat, 100 * ms: 0} {
		var waits, syncs [2]float64
		for i, beat := range []time.Duration{-1, limits.Beat} {
			b := newBeating(t, Options{Seed: *firstSeed, Beat: beat}, roundTrip)
			syncs[i] = b.measure(func() { b.load(2*time.Second, 5) }).Sum(func(c Counts) uint64 { return c.Syncs })
			slices.Sort(b.waits)
			waits[i] = float64(b.waits[len(b.waits)*99/100])
		}
		t.Log(roundTrip, waits, syncs)
		if added := time.Duration(waits[1] - waits[0]); added > period*3/2+roundTrip/20 || syncs[1] > syncs[0] || period > 0 && syncs[1] > syncs[0]/2 {
			t.Errorf("with round trips of %v the beat adds %v, and takes %v syncs in place of %v", roundTrip, added, syncs[1], syncs[0])
		}
	}
}

func TestASenderThatWaitsIsNotHeld(t *testing.T) {
	t.Parallel()
	b := newBeating(t, Options{Seed: *firstSeed}, ms/5)
	post := func(key string) time.Duration {
		began := b.Now
		b.Deferrable = 0
		a := b.submit(b.Nodes[1], ev(key, "a", "poster", 1))
		for b.Deferrable = 1; !a.given; {
			b.load(ms/10, 5)
		}
		return b.Now - began
	}
	for i := range 20 {
		b.load(200*ms+time.Duration(i)*2*ms, 5) // so it comes in every part of the beat
		first, others := post(fmt.Sprint("first", i)), time.Duration(0)
		for j := range 10 {
			others += post(fmt.Sprint("next", i, j))
		}
		if first > 10*ms || others > 10*4*ms {
			t.Errorf("its first post took %v, and the next ten %v", first, others)
		}
	}
}

func TestAFaultOnTheBeatDelaysNoVerdictFor150ms(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*Node){
		"killed":    (*Node).Kill,
		"dead":      (*Node).PowerOff,
		"paused":    func(n *Node) { n.Pause(true) },
		"cut off":   func(n *Node) { n.Cut(true, true) },
		"disk":      func(n *Node) { n.StickDisk(true) },
		"clock off": func(n *Node) { n.JumpClock(17 * ms) },
	} {
		for phase := range time.Duration(4) {
			b := newBeating(t, Options{Seed: *firstSeed + uint64(phase)}, ms/5)
			b.load(200*ms+phase*3*ms-b.Nodes[0].Core.Now()%limits.Beat, 4)
			fault(b.Nodes[4])
			if b.load(time.Second, 4); b.longestWait() > 150*ms || len(b.waits) < 1500 {
				t.Errorf("%s in step %d: a verdict took %v, and %d came", name, 2*phase, b.longestWait(), len(b.waits))
			}
		}
	}
}
