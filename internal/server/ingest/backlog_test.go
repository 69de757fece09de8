package ingest

import (
	"fmt"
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

func TestALinkThatBecomesSlowForGoodIsNeverTakenForDrift(t *testing.T) {
	t.Parallel()
	const delay = 300 * time.Millisecond
	opened := time.Unix(1_700_000_000, 0)
	stream := transit{opened: opened}
	var broken error
	for now := time.Second; now < time.Hour && broken == nil; now += time.Second {
		events, arrived := []event.Event{{Age: 1}}, opened.Add(now+delay)
		stream.note(now, arrived)
		if stream.addTo(events, arrived); events[0].Age+events[0].Earlier < delay/2 {
			broken = fmt.Errorf("after %v, the delay no longer counts", now)
		}
	}
	known.Bug(t, broken, "the delay no longer counts")
}
