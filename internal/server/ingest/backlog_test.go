package ingest

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/known"
)

// Calm hours, idle ones and overloads take turns. In an overload the node holds the stream back, and every frame waits.
func TestAnEmitLiesWithinItsSpanThoughClocksDriftInALongBacklog(t *testing.T) {
	t.Parallel()
	const slack = 3 * notableTransit
	opened := time.Unix(1_700_000_000, 0)
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 1))
		upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
		stream := transit{opened: opened}
		var now, written, arrived time.Duration
		for range 12 {
			perMillion, gap, backlog := time.Duration(random.IntN(391)-195), time.Second, time.Duration(0)
			switch random.IntN(3) {
			case 0:
				gap = 20 * time.Minute
			case 1:
				backlog = 100*time.Millisecond + upTo(3*time.Second)
			}
			for calmFrom, end := arrived+2*caughtUpAfter, now+upTo(2*time.Hour); now < end; {
				step := upTo(gap)
				now, written = now+step, written+step+step*perMillion/1e6
				if arrived = max(arrived, now+backlog+upTo(backlog+5*time.Millisecond)); arrived-now > notableTransit {
					stream.noteWait(opened.Add(arrived))
				}
				events := []event.Event{{Age: 1}}
				stream.note(written.Truncate(time.Millisecond), opened.Add(arrived))
				stream.addTo(events, opened.Add(arrived))
				latest := arrived - events[0].Age
				if earliest := latest - events[0].Earlier; now < earliest-slack || now > latest+slack {
					t.Fatalf("seed %d: an emit at %v is put between %v and %v", seed, now, earliest, latest)
				} else if backlog == 0 && now > calmFrom && latest-earliest > slack {
					t.Fatalf("seed %d: on a calm stream, an emit at %v is known only to %v", seed, now, latest-earliest)
				}
			}
		}
	}
}

// The link is slow for the second day, and has a hiccup in every hundredth frame.
func TestALinkThatBecomesSlowForGoodIsNeverTakenForDrift(t *testing.T) {
	t.Parallel()
	const delay, day, slack = 300 * time.Millisecond, 24 * time.Hour, 3 * notableTransit
	opened := time.Unix(1_700_000_000, 0)
	for _, perMillion := range []time.Duration{0, 20, -20, 150, -150} {
		random := rand.New(rand.NewPCG(uint64(perMillion), 1))
		stream := transit{opened: opened}
		for now := time.Second; now < 3*day; now += time.Second {
			way, slow := time.Duration(random.Int64N(int64(10*time.Millisecond))), now/day == 1
			if slow {
				way += delay
			}
			hiccup := random.IntN(100) == 0
			if hiccup {
				way += delay
			}
			events, arrived := []event.Event{{Age: 1}}, opened.Add(now+way)
			stream.note(now+now*perMillion/1e6, arrived)
			stream.addTo(events, arrived)
			if e := events[0]; e.Age > way+slack || e.Age+e.Earlier < way-slack || !slow && !hiccup && e.Earlier > slack {
				t.Fatalf("at %d ppm and after %v, a way of %v counts as %v, or %v more", perMillion, now, way, e.Age, e.Earlier)
			}
		}
	}
}

func TestALinkThatBecomesSlowWhileItsStreamIsIdleIsNotTakenForDrift(t *testing.T) {
	t.Parallel()
	const delay = 300 * time.Millisecond
	opened := time.Unix(1_700_000_000, 0)
	send := func(idle time.Duration) error {
		stream, events, arrived := transit{opened: opened}, []event.Event{{Age: 1}}, opened.Add(idle+delay)
		stream.note(idle, arrived)
		if stream.addTo(events, arrived); events[0].Age+events[0].Earlier < delay/2 {
			return errors.New("the delay does not count")
		}
		return nil
	}
	if err := send(time.Minute); err != nil {
		t.Error(err)
	}
	known.Bug(t, send(time.Hour), "does not count")
}

// Its frames are from a second to minutes apart, and its clock drifts steadily.
func TestNothingPilesUpOnAJitteryLink(t *testing.T) {
	t.Parallel()
	const jitter = 80 * time.Millisecond
	opened := time.Unix(1_700_000_000, 0)
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 1))
		stream, perMillion, gap := transit{opened: opened}, time.Duration(random.IntN(201)-100), time.Second<<random.IntN(10)
		for now, frames := time.Second, 0; frames < 20_000; frames++ {
			now += time.Duration(random.Int64N(int64(gap)))
			stream.note(now+now/1e6*perMillion, opened.Add(now+time.Duration(random.Int64N(int64(jitter)))))
			if stream.slowing.by > 3*jitter {
				t.Fatalf("seed %d: at %d ppm and gaps of up to %v, the link is %v slower after %v", seed, perMillion, gap, stream.slowing.by, now)
			}
		}
	}
}

// The link is full for an hour, and its queue then drains within seconds or minutes.
func TestALinkThatHasRecoveredGraduallyCountsAsQuickAgain(t *testing.T) {
	t.Parallel()
	const delay, slack = 3 * time.Second, 3 * notableTransit
	opened := time.Unix(1_700_000_000, 0)
	for _, draining := range []time.Duration{6 * time.Second, time.Minute, 5 * time.Minute} {
		stream := transit{opened: opened}
		for now := time.Second; now < time.Hour+2*draining; now += 100 * time.Millisecond {
			way := delay - min(max(now-time.Hour, 0)/(draining/delay), delay)
			events, arrived := []event.Event{{Age: 1}}, opened.Add(now+way)
			stream.note(now, arrived)
			stream.addTo(events, arrived)
			if e := events[0]; e.Age+e.Earlier < way-slack || way == 0 && e.Age+e.Earlier > slack {
				t.Errorf("draining in %v: after %v, a way of %v counts as %v, or %v more", draining, now, way, e.Age, e.Earlier)
				break
			}
		}
	}
}
