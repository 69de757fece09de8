package archive

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"rove.example/rove/internal/engine/check"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/known"
)

// moment is a second in which a cluster ran.
type moment struct {
	wall    time.Time
	reading schema.ClockReading
}

// randomLife has outages, after some of which cluster time has gone back by up to so many milliseconds.
func randomLife(r *rand.Rand, seconds, mostBack int) (all []moment) {
	now := moment{dawn, schema.ClockReading{Now: 1_000_000, Resumed: 1_000_000}}
	for range seconds {
		if all = append(all, now); r.IntN(100) == 0 {
			now.wall = now.wall.Add(millis(r.Int64N(3_600_000)))
			now.reading.Now -= int64(r.IntN(2) * r.IntN(mostBack+1))
			if mostBack > 0 && now.reading.Now > now.reading.Resumed+5_000 && r.IntN(3) == 0 { // to where it went the last time
				now.reading.Now = now.reading.Resumed
			}
			now.reading.Resumed = now.reading.Now
		}
		now.wall, now.reading.Now = now.wall.Add(time.Second), now.reading.Now+1000
	}
	return all
}

func TestABacktestCountsTheTimeInWhichTheClusterRan(t *testing.T) {
	for seed := range uint64(20) {
		if err := backtestRandomLife(t, seed); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// A backup is restored again, which takes back 32.088 s, and later a node's clock leaps by 32 s. Its reading prolongs the stretch from before.
func TestALeapDoesNotUndoTheSecondRestoreOfABackup(t *testing.T) {
	known.Bug(t, backtestRandomLife(t, 61), "is inconclusive at")
}

// Of each ten orders, one is answered at a node whose clock has stood still, and one is asked at a node whose clock has leapt.
func backtestRandomLife(t *testing.T, seed uint64) (wrong error) {
	const within, seconds = 60, 900
	set, err := rules.Parse(fmt.Appendf(nil, "{entity: order, rules: [{name: r, when: asked, expect: answered, within: %d.5s}]}", within))
	must(t, err)
	r, dir := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
	life, files := randomLife(r, seconds, 100_000), newRecording(t, dir, cluster.Part{})
	write := func(key, typ string, seq uint64, at int, off int64) (stray bool) {
		a := arrival{Event: event.Event{Entity: "order", Key: key, Type: typ, ID: event.ID{Source: "shop", Seq: seq}}, at: life[at].wall}
		if a.stamp.ClockReading = life[at].reading; off != 0 && life[at+1].wall.Sub(life[at-1].wall) == 2*time.Second {
			a.stamp.Now, stray = a.stamp.Now+off, true
		}
		must(t, files.writeEvent(&a))
		return stray
	}
	want, times := map[string]verdict.Outcome{}, map[string]time.Time{}
	since := life[r.IntN(seconds/4)].wall
	for asked := 1; asked < seconds-3*within; asked++ {
		key, took := fmt.Sprint("o", asked), r.IntN(2*within)
		leapt := write(key, "asked", 1, asked, map[int]int64{0: 5_000 + 50*int64(asked)}[asked%10])
		write(key, "answered", 2, asked+took, map[int]int64{1: -5_000 - 200*int64(asked)}[asked%10])
		switch {
		case life[asked].wall.Before(since):
		case took > within:
			want[key] = verdict.Inconclusive
		case !leapt:
			want[key], times[key] = verdict.Satisfied, life[asked+took].wall
		}
	}
	for _, m := range life {
		files.noteClock(m.wall, m.reading)
	}
	files.commitAt(life[seconds-1].wall)
	archive, err := Open(dir)
	must(t, err)
	archive.InForce = set
	got, err := backtest(t, archive, &Backtest{Backtest: check.Backtest{Since: since}})
	must(t, err)
	for _, v := range got {
		outcome, judged := want[v.Key]
		if at, timed := times[v.Key]; judged && v.Outcome != outcome || timed && time.UnixMilli(v.UnixMilli).Sub(at).Abs() > sameZero {
			wrong = errors.Join(wrong, fmt.Errorf("%s is %v at %v, want %v at %v", v.Key, v.Outcome, time.UnixMilli(v.UnixMilli).UTC(), outcome, at))
		}
		delete(want, v.Key)
	}
	if len(want) > 0 {
		t.Errorf("seed %d: no verdicts for %v", seed, want)
	}
	return wrong
}

// A gap must cover all that may have arrived in it, however few readings there are.
func TestAMomentLiesBetweenItsEarliestAndItsLatest(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 1))
		life, h := randomLife(r, 500, 0), new(hour)
		for _, i := range r.Perm(len(life))[:2+r.IntN(50)] {
			h.noteClock(life[i].wall, life[i].reading)
		}
		line := newTimeline([]*hour{h})
		for _, m := range life {
			zero, known := line.zeroOf(m.reading.Resumed, m.wall)
			at := zero.Add(millis(m.reading.Now))
			if earliest, latest := line.between(m.wall); known && (earliest.Sub(at) > sameZero || at.Sub(latest) > sameZero) {
				t.Fatalf("seed %d: %v is not between %v and %v", seed, at, earliest, latest)
			}
		}
	}
}
