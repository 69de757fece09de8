package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

func TestAnEventDoesNotWaitForItsKeysCommitInFlight(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.Net.Delay, s.Net.Jitter = 2*ms, 0
	host := s.others[0]
	for seq := range uint64(100) { // so that nobody takes the home for late
		s.ack(host, ev("other", "a", "s", seq+1))
	}
	for seq := range uint64(6) {
		sentAt := s.Now
		host.Submit(ev("k", "a", "s", seq+1), func(r request.Result) {
			if took := s.Now - sentAt; r != request.Acked || took > 5*s.Net.Delay+ms {
				t.Errorf("event %d got result %d after %v, where a commit takes four crossings and a sync", seq+1, r, took)
			}
		})
		s.Run(3 * s.Net.Delay)
	}
	s.Run(time.Second)
	s.wantMonitor(s.home, "k", request.Live, 6)
}

// Each bit of a case loses one of the first commits or Dones, or has another host commit before the first or the second.
func TestEventsOfCommitsThatFollowEachOtherGetTheirOwnResults(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	host, rival := s.others[0], s.others[1]
	for c := range 1 << 6 {
		key, events := fmt.Sprint("k", c), uint64(1)
		s.ack(host, ev(key, "a", "s", 1))
		losses := map[peerproto.Kind]int{peerproto.KindCommit: c & 3, peerproto.KindDone: c >> 2 & 3}
		s.drop(func(from, to *Node, kind peerproto.Kind) (lost bool) {
			if from == host || to == host {
				lost, losses[kind] = losses[kind]&1 != 0 || kind == peerproto.KindMoved, losses[kind]>>1
			}
			return lost
		})
		var fresh, conflicting [2]*answer
		for i := range fresh {
			if c>>(4+i)&1 != 0 {
				s.submit(rival, ev(key, "a", fmt.Sprint("rival", i), 1))
				events++
				s.Run(4 * s.Net.Delay)
			}
			fresh[i], conflicting[i] = s.submit(host, ev(key, "a", "s", uint64(2+i))), s.submit(host, ev(key, "b", "s", uint64(1+i)))
			s.Run(s.Net.Delay)
		}
		for i := range fresh {
			s.expect(fresh[i], request.Acked)
			if m, err := s.lookup(s.witness, key); err != nil || m.Events < uint64(2+i) {
				t.Fatalf("in case %06b, event %d is acknowledged, and the monitor is %+v (%v)", c, 2+i, m, err)
			}
			s.expect(conflicting[i], request.Conflict)
		}
		s.Run(time.Second)
		s.wantMonitor(s.witness, key, request.Inconclusive, events+2) // for its conflicts
	}
}

func TestTwoHostsThatKeepWritingAKeyAreBothAnswered(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.Net.Delay = ms
	var answers []*answer
	for i := range 60 {
		answers = append(answers, s.submit(s.others[i%2], ev("k", "a", fmt.Sprint("s", i%2), uint64(1+i/2))))
		if s.Run(ms); i >= 30 && !answers[i-30].given {
			t.Fatalf("event %d has waited for 30 ms", i-30)
		}
	}
}
