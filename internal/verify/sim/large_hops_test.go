package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/verify/known"
)

// hopAll sends an event of each of many keys at once, and requires that all are acknowledged in time.
func (s *stage) hopAll(keys int, seq uint64, bytes int, within time.Duration) {
	s.t.Helper()
	acked := 0
	for i := range keys {
		s.Send(s.witness, sized(fmt.Sprint("k", i), seq, bytes), func(r request.Result) {
			if r == request.Acked {
				acked++
			}
		})
	}
	s.await(within, "every hop is done", func() bool { return acked == keys })
}

// Copying these keys one at a time would take 200 round trips of 10 ms.
func TestLargeKeysDoNotWaitForACopyWhenAHolderGoes(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*Node){"killed": (*Node).Kill, "hung": func(n *Node) { n.StickDisk(true) }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := watchedStage(t, 5)
			s.hopAll(200, 1, 10_000, time.Minute)
			s.Net.Delay = 5 * ms
			fail(s.backup)
			s.hopAll(200, 2, 10, time.Second)
			s.hopAll(200, 3, 10, time.Second)
		})
	}
}

func TestRestartBesideLargeKeysCopiesNothing(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			s := watchedStage(t, nodes)
			for seq := range uint64(4) { // the last ones make pieces
				s.hopAll(5, seq+1, 60_000, time.Minute)
			}
			chunks := s.count(peerproto.KindChunk, peerproto.KindKeyChunk)
			s.stopForRestart(s.backup)
			s.hopAll(5, 5, 60_000, time.Second)
			s.hopAll(5, 6, 10, time.Second)
			s.backup.Start()
			s.Run(time.Second)
			if s.CheckCopies(); *chunks > 0 {
				t.Errorf("%d chunks were copied", *chunks)
			}
		})
	}
}

func TestRestartBesideAHugeKeyCopiesOnlyThatKey(t *testing.T) {
	t.Parallel()
	const hugeBytes = 20 * 60_000
	s := watchedStage(t, 5)
	s.hopAll(500, 1, 6000, time.Minute)
	for seq := range uint64(20) {
		s.ack(s.witness, sized("huge", seq+1, hugeBytes/20))
	}
	copied := 0
	s.Net.Dropped = func(_, _ *Node, message []byte) bool {
		if isCopy(message[0]) {
			copied += len(message)
		}
		return false
	}
	s.stopForRestart(s.backup)
	s.ack(s.witness, ev("huge", "x", "t", 1))
	s.Run(2 * time.Second)
	s.backup.Start()
	s.CheckCopies()
	if copied > 2*hugeBytes {
		t.Errorf("%d bytes were copied for a key of %d", copied, hugeBytes)
	}
}

// Whatever becomes of the shard while a successor has only the huge key, that key's last hop is kept and the shard becomes whole.
func TestInterimSuccessorForAHugeKeyLosesNothing(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*stage){
		"the holder never returns": func(s *stage) { destroy(s.backup) },
		"it returns empty":         func(s *stage) { destroy(s.backup); s.backup.Start() },
		"the home is lost":         func(s *stage) { destroy(s.home); s.Run(time.Second); s.backup.Start() },
		"the successor is lost":    func(s *stage) { destroy(s.witness); s.Run(time.Second); s.backup.Start() },
		"the home is lost after":   func(s *stage) { s.backup.Start(); s.Run(time.Second); destroy(s.home) },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := watchedStage(t, 5)
			host := s.spares[1]
			s.ack(host, ev("small", "a", "s", 1))
			for seq := range uint64(20) {
				s.ack(host, sized("huge", seq+1, 60_000))
			}
			s.stopForRestart(s.backup)
			s.ack(host, ev("huge", "x", "t", 1))
			if !s.View().Shards[0].Interim {
				t.Fatal("there is no interim successor", s.describe())
			}
			fault(s)
			s.await(6*time.Minute, "the shard is whole", func() bool {
				shard := &s.View().Shards[0]
				return !shard.Interim && s.View().FullyCopied(shard)
			})
			s.ack(host, ev("huge", "x", "t", 2))
			s.wantMonitor(host, "huge", request.Live, 22)
			s.wantMonitor(host, "small", request.Live, 1)
		})
	}
}

// The holder fails just as the view takes its successor's role back, so the successor has the only second copy of the last hop.
func TestSuccessorKeepsAHugeKeyWhileItsRoleIsTakenBack(t *testing.T) {
	t.Parallel()
	for _, successor := range []string{"the witness", "a spare"} {
		t.Run(successor, func(t *testing.T) {
			t.Parallel()
			s := watchedStage(t, 7)
			for seq := range uint64(20) {
				s.ack(s.home, sized("huge", seq+1, 60_000))
			}
			s.stopForRestart(s.backup)
			if successor == "a spare" {
				s.witness.Kill()
				s.Run(time.Second)
			}
			s.ack(s.home, ev("huge", "x", "t", 1))
			verify := s.hold(func(from, _ *Node, frame []byte) bool { return from == s.backup && carries(frame, kindAck) })
			s.startAllBut()
			s.Run(time.Second)
			s.ack(s.home, ev("huge", "x", "t", 2))
			if !s.View().Shards[0].Interim {
				t.Fatal("there is no interim successor", s.describe())
			}
			release := s.hold(func(_, to *Node, frame []byte) bool { return to == s.home && frame[0] == peerproto.Control })
			verify()
			s.await(time.Second, "the role is taken back", func() bool { return !s.View().Shards[0].Interim })
			destroy(s.backup)
			s.ack(s.home, ev("huge", "x", "t", 3))
			release()
			s.Run(20 * ms)
			s.submit(s.home, ev("huge", "x", "t", 4))
			s.Run(20 * ms)
			destroy(s.home)
			s.Run(2 * s.Pending)
			if m, err := s.lookup(s.witness, "huge"); err != nil || m.Status != request.Live || m.Events < 23 {
				t.Errorf("the key is %s with %d events (%v)", m.Status, m.Events, err)
			}
		})
	}
}

// Each key's first hop after the crash sends its whole state to every acceptor, though one would do. The times here are simulated.
func TestACrashLeavesRoomForTheHopsOfLargeKeys(t *testing.T) {
	t.Parallel()
	const keys, each, gap = 2000, 1000, 7 * ms
	known.InSomeDraw(t, 8, "a hop waited", func(draw uint64) error {
		s := drawnSlowStage(t, draw, 5, 5)
		s.hopAll(keys, 1, 10_000, time.Minute)
		hosts := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return n == s.witness })
		s.ByteTime = time.Microsecond
		longestWait := func(first int, gap time.Duration) (longest time.Duration) {
			acked := 0
			for i := range each {
				began := s.Now
				s.Send(hosts[i%3], sized(fmt.Sprint("k", first+i), 2, 10), func(request.Result) { acked, longest = acked+1, max(longest, s.Now-began) })
				s.Run(gap)
			}
			s.await(time.Minute, "every hop is done", func() bool { return acked == each })
			return longest
		}
		if calm := longestWait(0, gap*3/4); calm > time.Second {
			t.Logf("with no crash, a third more load than this waited %v, so this draw shows nothing", calm)
			return nil
		}
		hosts[3].Kill()
		if longest := longestWait(each, gap); longest > time.Second {
			return fmt.Errorf("after the crash a hop waited %v", longest)
		}
		return nil
	})
}
