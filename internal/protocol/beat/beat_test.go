package beat

import (
	"math/rand/v2"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
)

const ms = time.Millisecond

// The invariants of the package hold whatever the period, the round trips, the inputs and the leaps of the clock.
func TestRandomUse(t *testing.T) {
	stepped := 0
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		upTo := func(most time.Duration) time.Duration { return time.Duration(r.Int64N(int64(most))) }
		period := []time.Duration{0, limits.Beat, limits.ShortestBeat + upTo(limits.LongestBeat-limits.ShortestBeat)}[seed%3]
		b, now, farthest := New(period), upTo(time.Hour), []time.Duration{ms, 4 * ms, 20 * ms, 150 * ms}[r.IntN(4)]
		hurriedUntil, large, stride := -time.Hour, r.IntN(2) == 0, time.Duration(0)
		for range 2000 {
			began := now
			switch now += upTo(2 * ms); r.IntN(200) {
			case 0:
				now += upTo(time.Second)
			case 1:
				b.Hurry(now, Haste(r.IntN(3)))
				hurriedUntil = now + b.period
			case 10:
				stride = time.Duration(r.IntN(2)) * upTo(50*ms)
			case 2, 3, 4, 5, 6, 7, 8, 9:
				b.Tick(now, Place{farthest/2 + upTo(farthest), upTo(2*farthest) - farthest, r.IntN(2) == 0, large, stride})
			default:
				b.NoteInput(now)
			}
			age, m, p := upTo(2*limits.LongestBeat), b.At(now), b.After(began, now, 0)
			if b.Stepping(now) {
				stepped++
			}
			switch held := b.Admission(now, age) - now; {
			case b.period > period || b.period < min(period, limits.ShortestBeat):
				t.Fatalf("seed %d: a period of %v has become %v", seed, period, b.period)
			case held < 0 || held > 0 && age+held > period+2*limits.BeatLead:
				t.Fatalf("seed %d: an event of age %v is held for %v", seed, age, held)
			case now < hurriedUntil && (m.AppendAt > now || m.DeferredAt > now || m.SyncAt > now || p.Rest > now+leastStride):
				t.Fatalf("seed %d: a sender waits at %v, and the node has %+v and %+v", seed, now, m, p)
			case p.Rest-now > max(2*b.step, period/looseStrides, limits.BeatLead+grain) || p.Due < p.Rest:
				t.Fatalf("seed %d: with steps of %v the pause at %v is %+v", seed, b.step, now, p)
			case max(m.AppendAt, m.SyncAt) > now+b.wave() || m.DeferredAt > now+limits.LongestDeferral || b.wave() > period:
				t.Fatalf("seed %d: with steps of %v the moment at %v is %+v", seed, b.step, now, m)
			}
		}
	}
	if stepped < 10_000 {
		t.Errorf("only %d iterations were in step", stepped)
	}
}

func TestHasteIsPassedOnTwice(t *testing.T) {
	nodes := [4]Beat{New(limits.Beat), New(limits.Beat), New(limits.Beat), New(limits.Beat)}
	nodes[0].Hurry(time.Second, Own)
	for i := range 3 {
		if haste, ok := nodes[i].Tells(time.Second); ok {
			nodes[i+1].Hurry(time.Second, haste)
		}
	}
	if !nodes[2].hurried(time.Second) || nodes[3].hurried(time.Second) || nodes[2].hurried(time.Second+limits.Beat) {
		t.Error("only the sender's node, a home and its member should be off the beat, and only for one")
	}
}

func TestStepsFollowTheShortestRecentRoundTrip(t *testing.T) {
	b, now := New(limits.Beat), time.Minute
	for _, c := range []struct{ trip, lasts, want time.Duration }{
		{ms / 5, 5 * time.Second, 3 * ms / 2},
		{50 * ms, time.Second, 3 * ms / 2}, // a hiccup
		{2 * ms, 5 * time.Second, 5 * ms / 2},
		{6 * ms, 5 * time.Second, 5 * ms},
		{70 * ms, 5 * time.Second, 0},
		{ms / 5, limits.Tick, 3 * ms / 2},
	} {
		for end := now + c.lasts; now < end; now += limits.Tick {
			b.Tick(now, Place{RoundTrip: c.trip})
		}
		if b.Step() != c.want {
			t.Errorf("after %v with round trips of %v a step is %v, want %v", c.lasts, c.trip, b.Step(), c.want)
		}
	}
}

func TestThePeriodGivesWayToTheRestOfAVerdictsWait(t *testing.T) {
	for p, want := range map[Place]time.Duration{
		{RoundTrip: 2 * ms}:                                 40 * ms,
		{RoundTrip: ms / 5, Large: true}:                    40 * ms,
		{RoundTrip: 2 * ms, Large: true}:                    20 * ms,
		{RoundTrip: 2 * ms, Large: true, Stride: 4 * ms}:    12 * ms,
		{RoundTrip: 100 * ms, Large: true, Stride: 10 * ms}: 0,
	} {
		b := New(limits.Beat)
		b.Tick(time.Minute, p)
		if b.Tick(2*time.Minute, p); b.Period() != want {
			t.Errorf("at %+v it is %v", p, b.Period())
		}
	}
}

func TestALongStrideIsEarnedByTheInputsBeforeIt(t *testing.T) {
	const stride = limits.Tick
	b, now := New(0), time.Second
	rest := func(inputs int) time.Duration {
		for range inputs {
			b.NoteInput(now)
		}
		return b.After(now, now, stride).Rest - now
	}
	rest(crowdInputs)
	b.Tick(now, Place{Large: true})
	if crowd, lone := rest(crowdInputs), rest(1); crowd != stride || lone > freeStride {
		t.Errorf("the node rests for %v in a crowd, and for %v after one input", crowd, lone)
	}
}

// Its bundles leave by turns anyway, so a long rest would only add to each leg, and so to the commit's time that the stride follows.
func TestAHostWhoseFramesAreBundledKeepsNoLongStride(t *testing.T) {
	for seated, want := range map[bool]time.Duration{false: leastStride, true: limits.Tick} {
		b, now := New(limits.Beat), time.Second
		for range crowdInputs {
			b.NoteInput(now)
		}
		b.Tick(now, Place{Large: true, Seated: seated, Stride: 6 * ms})
		b.Hurry(now, Told)
		if rest := b.After(now, now, limits.Tick).Rest - now; rest != want {
			t.Errorf("a node rests for %v, where seated is %v", rest, seated)
		}
	}
}
