package sim

import (
	"errors"
	"io"
	"maps"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
)

func TestPartsShareOutTheVerdictsByKey(t *testing.T) {
	t.Parallel()
	for _, parts := range []int{3, 20} { // the second is more than there are shards
		s := newStage(t, 5, 16)
		connect := func(follow bool) (readers []*Reader) {
			for i := range parts {
				r := s.NewReader(verdict.AllOutcomes, follow)
				r.wanted.Part = cluster.Part{Index: i, Of: parts}
				r.Connect(s.others[i%2])
				readers = append(readers, r)
			}
			return readers
		}
		s.ackAll("before-", 200, "c", 1)
		followers := connect(true)
		s.ackAll("during-", 200, "c", 1)
		followers[0].Connect(s.others[1]) // by its cursor
		s.ackAll("after-", 200, "c", 1)
		s.home.PowerOff()
		s.ack(s.others[0], ev("last", "c", "s", 1))
		all, err := s.ReadAll()
		if err != nil || len(all) < 600 {
			t.Fatalf("%d verdicts: %v", len(all), err)
		}
		listings := connect(false)
		s.Run(5 * time.Second)

		for i := range parts {
			want := map[verdict.Verdict]int{}
			for _, v := range all {
				if s.ShardOf(v.Key)%parts == i {
					want[v]++
				}
			}
			for kind, r := range map[string]*Reader{"follower": followers[i], "listing": listings[i]} {
				got := map[verdict.Verdict]int{}
				for _, v := range r.Verdicts {
					got[v]++
				}
				if !maps.Equal(got, want) || errors.Is(r.Ended, io.EOF) != (kind == "listing") {
					t.Errorf("the %s of %v has %d verdicts, not %d, and the end %v", kind, r.wanted.Part, len(r.Verdicts), len(want), r.Ended)
				}
			}
		}
	}
}

func TestACursorIsGoneOnlyIfItsOwnPartHasExpired(t *testing.T) {
	t.Parallel()
	timeouts := Timeouts
	timeouts.Retain, timeouts.RetainIdle = 20*time.Second, 20*time.Second
	s := stageOn(t, New(Options{Seed: 1, Nodes: 5, Shards: 4, Timeouts: timeouts}))
	s.ackAll("read-", 40, "c", 1)
	var readers []*Reader
	for _, follow := range []bool{true, false} {
		for _, part := range []cluster.Part{{}, {Index: 0, Of: 2}, {Index: 1, Of: 2}} {
			r := s.NewReader(verdict.AllOutcomes, follow)
			r.wanted.Part = part
			r.Connect(s.others[0])
			s.Run(time.Second)
			r.Disconnect()
			readers = append(readers, r)
		}
	}
	s.ack(s.home, ev("missed", "c", "s", 1))
	s.Run(3 * s.Retain)

	for _, r := range readers {
		r.Connect(s.others[1])
		s.Run(time.Second)
		var want error
		if r.wanted.Part.Has(s.ShardOf("missed")) {
			want = request.ErrGone
		} else if !r.wanted.Follow {
			want = io.EOF
		}
		if !errors.Is(r.Ended, want) {
			t.Errorf("%+v ended with %v, not %v", r.wanted, r.Ended, want)
		}
	}
}
