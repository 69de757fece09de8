package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/verify/short"
)

// Homes can send copies far faster than these nodes can store them.
func TestCopiesDoNotSwampTheirReceivers(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s := newStage(t, 5, 256)
	for i := range 20 {
		s.ackAll(fmt.Sprint(strings.Repeat("long-key-", 100), i, "-"), 1000, "scanned", 1)
	}
	s.ByteTime = 300 * time.Nanosecond
	s.witness.Kill()
	s.Run(500 * ms)
	var longest time.Duration
	sent, acked, began := 0, 0, s.Now
	s.await(time.Minute, "all is copied again", func() bool {
		at := s.Now
		sent++
		s.Send(s.home, ev(fmt.Sprint(sent), "scanned", "s", 1), func(request.Result) { acked, longest = acked+1, max(longest, s.Now-at) })
		return s.Healthy()
	})
	took := s.Now - began
	s.await(time.Minute, "the events are acknowledged", func() bool { return acked == sent })
	if t.Logf("copying took %v, and an event at most %v", took, longest); longest > time.Second {
		t.Error("the copies held events up")
	}
}

func TestALargeKeyIsCopiedInFewRoundTrips(t *testing.T) {
	t.Parallel()
	l := farKey(t, 50*ms)
	l.backup.Kill()
	l.awaitReplacement(l.backup)
	l.await(5*time.Second, "all is copied", l.Healthy)
	l.CheckCopies()
}

func TestALargeKeysCopyToASlowNodeLetsSmallKeysPass(t *testing.T) {
	t.Parallel()
	l := farKey(t, ms)
	l.ByteTime = 2 * slowByte
	l.backup.Kill()
	l.awaitReplacement(l.backup)
	l.Run(3 * time.Second)
	for i := 0; !l.Healthy(); i++ {
		began := l.Now
		if l.ack(l.others[0], ev(fmt.Sprint(i), "scanned", "s", 1)); l.Now-began > 250*ms || l.Now > time.Minute {
			t.Fatalf("at %v: a small key waited %v", l.Now, l.Now-began)
		}
	}
}

func isCopy(kind peerproto.Kind) bool {
	return kind == peerproto.KindChunk || kind == peerproto.KindKeyChunk
}

// A keeper comes back empty under load. Soon after some of its chunks it takes a checkpoint or loses power, or the shard's lead changes.
// In the end it restarts, so its tables are those that its disk gives back.
func TestRandomCrashesAtEachStageOfACopy(t *testing.T) {
	eachSeed(t, max(1, *seeds/8), func(seed uint64) error {
		r := rand.New(rand.NewPCG(seed, 3))
		w := New(Options{Seed: seed, Nodes: pick(r, 3, 5), Shards: pick(r, 1, 1, 6), Timeouts: Timeouts})
		w.ColdReads, w.SyncTime = pick(r, 0, 0.5), pick(r, ms, 10*ms)
		if err := w.Found(Rules); err != nil {
			return err
		}
		l := NewWorkload(w)
		l.Add(Mix{Keys: 60, MaxEvents: 11, Hot: 0.1, Gaps: 0.15, Padding: pick(r, 0, 4000)}, faultSpan/2)
		n := w.victims()[r.IntN(3)]
		restart := func() {
			n.PowerOff()
			n.Start()
		}
		checkpoint := func() {
			n.Core.PrepareCheckpoint()
			n.disk.takeCheckpoint()
			n.checkAsides()
		}
		takeOver := func() { pick(r, w.Nodes...).Campaign(r.IntN(w.Shards)) }
		faults := 8
		w.Net.Dropped = func(_, to *Node, message []byte) bool {
			if to == n && message[0] == peerproto.KindChunk && faults > 0 && w.chance(0.6) {
				faults--
				w.After(w.Between(0, pick(r, ms, 30*ms)), pick(r, restart, restart, checkpoint, takeOver))
			}
			return message[0] == peerproto.KindChunk && w.chance(0.1)
		}
		w.Run(faultSpan / 5)
		destroy(n)
		n.Start()
		w.Run(faultSpan / 2)
		w.Net.Dropped = nil
		restart()
		return l.Check()
	})
}
