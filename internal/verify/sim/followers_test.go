package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
)

// A home finds a follower among the others by its node and id. If it missed one, it would send each verdict twice.
// If it took one for another, that one would get nothing until it asked again.
func TestEachOfManyFollowersIsSentAVerdictOnceAndAtOnce(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	random, pages := rand.New(rand.NewPCG(1, 2)), s.count(peerproto.KindPage)
	readers := make([]*Reader, 40)
	for i := range readers {
		readers[i] = s.NewReader(verdict.AllOutcomes, true)
	}
	for round := range 10 {
		for _, i := range random.Perm(len(readers)) {
			if r := readers[i]; random.IntN(3) == 0 {
				r.Disconnect()
			} else if !r.Connected() {
				r.Connect(s.others[random.IntN(len(s.others))])
			}
			s.Run(7 * ms)
		}
		s.Run(limits.WatchLease + time.Second) // those that have left lapse, and the others renew
		const triggers, verdictsEach = 20, 2
		before, following := *pages, 0
		for i := range triggers {
			s.ack(s.home, ev(fmt.Sprint("k", round, "-", i), "c", "s", 1))
		}
		s.Run(20 * ms)
		for i, r := range readers {
			if !r.Connected() {
				continue
			}
			if following++; len(r.Verdicts) != (round+1)*triggers*verdictsEach {
				t.Fatalf("in round %d, follower %d has %d verdicts", round, i, len(r.Verdicts))
			}
		}
		if sent := *pages - before; sent < following*triggers || sent > following*(triggers+1) {
			t.Fatalf("in round %d, %d followers were sent %d pages for %d commits", round, following, sent, triggers)
		}
	}
}
