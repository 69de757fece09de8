package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/verify/short"
)

// apartFromTheVoters returns the voters, and a key whose shard needs none of them.
func apartFromTheVoters(t *testing.T) (s *stage, key string, voters []*Node) {
	t.Helper()
	s = newStage(t, 16, 32)
	s.Run(15 * time.Second) // the shards spread
	view := s.View()
	votes := func(m cluster.Member) bool { return view.Node(m.Node).Voter }
	needsVoter := func(members []cluster.Member) bool {
		return slices.ContainsFunc(members[:2], votes) || len(slices.DeleteFunc(slices.Clone(members), votes)) < 3
	}
	for i := 0; key == "" || needsVoter(view.Shards[s.ShardOf(key)].Members); i++ {
		if key = fmt.Sprint("k", i); i > 1000 {
			t.Fatal("every shard needs a voter")
		}
	}
	for _, n := range view.Nodes {
		if n.Voter {
			voters = append(voters, s.Node(n.ID))
		}
	}
	return s, key, voters
}

// stopVoters kills them, and lets the others work on for a while. The function that it returns cuts
// the power and starts the voters before the others, so that cluster time goes on from when they stopped.
func (s *stage) stopVoters(voters []*Node, while time.Duration) (start func()) {
	for _, n := range voters {
		n.Kill()
	}
	s.Run(while)
	return func() {
		s.cutPower()
		for _, n := range voters {
			n.Start()
		}
		s.Run(3 * time.Second)
		s.startAllBut()
		s.await(20*time.Second, "the cluster is whole", s.Healthy)
	}
}

func (s *stage) homeOf(key string) *Node { return s.Node(s.View().Shards[s.ShardOf(key)].Home()) }

// afterTheVoters is stopVoters, and then has events acknowledged on a key whose shard needs no voter.
func afterTheVoters(t *testing.T, while time.Duration, firstSeq uint64, types ...string) (s *stage, key string, start func()) {
	t.Helper()
	s, key, voters := apartFromTheVoters(t)
	start = s.stopVoters(voters, while)
	for i, typ := range types {
		s.ack(s.homeOf(key), ev(key, typ, "s", firstSeq+uint64(i)))
	}
	return s, key, start
}

func TestARestoreMarksMonitorsWithLaterTimesThanItsOwn(t *testing.T) {
	t.Parallel()
	for _, last := range []string{"b", "end"} {
		t.Run(last, func(t *testing.T) {
			s, key, start := afterTheVoters(t, time.Minute, 1, "a", last)
			s.cutPower()
			for _, n := range s.Nodes {
				n.MarkRestored()
			}
			start()
			s.Run(2 * time.Minute) // cluster time passes the monitor's
			s.wantMonitor(s.AnyReady(), key, request.Inconclusive, 2)
			s.wantVerdicts(key + " * inconclusive state_lost")
		})
	}
}

// A timeout that began a moment before the power failed has nearly all its time left, whether or not its key gets another event.
func TestATimeoutThatBeganAfterTheVotersStoppedIsNotLate(t *testing.T) {
	t.Parallel()
	for _, busy := range []bool{false, true} {
		s, key, start := afterTheVoters(t, time.Minute, 2, "d")
		start()
		events := uint64(1)
		if busy {
			s.ack(s.AnyReady(), ev(key, "a", "t", 1))
			events++
		}
		s.Run(s.Pending - 5*time.Second)
		s.wantMonitor(s.AnyReady(), key, request.Pending, events)
		s.Run(10 * time.Second)
		s.wantMonitor(s.AnyReady(), key, request.Inconclusive, events)
	}
}

func TestATimeoutIsNotLateAfterAShortStopOfTheVoters(t *testing.T) {
	t.Parallel()
	s, key, start := afterTheVoters(t, 8*time.Second, 2, "d")
	start()
	s.Run(s.Pending - 3*time.Second)
	s.wantMonitor(s.AnyReady(), key, request.Pending, 1)
	s.Run(5 * time.Second)
	s.wantMonitor(s.AnyReady(), key, request.Inconclusive, 1)
}

func TestATimeoutCountsTheTimeThatItsShardWorkedWithoutTheVoters(t *testing.T) {
	t.Parallel()
	const worked = 20 * time.Second
	tests := map[string]func(t *testing.T) (s *stage, key string, start func()){
		"begun after they stopped": func(t *testing.T) (*stage, string, func()) {
			s, key, start := afterTheVoters(t, time.Second, 2, "d")
			s.Run(worked)
			return s, key, start
		},
		"begun before": func(t *testing.T) (*stage, string, func()) {
			s, key, voters := apartFromTheVoters(t)
			s.ack(s.homeOf(key), ev(key, "d", "s", 2))
			return s, key, s.stopVoters(voters, worked)
		},
	}
	for name, begin := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, key, start := begin(t)
			resumed := s.Now // the time counts from the voters' start, as it does for every other key
			start()
			s.Run(resumed + s.Pending - worked - 2*time.Second - s.Now)
			s.wantMonitor(s.AnyReady(), key, request.Pending, 1)
			s.Run(7 * time.Second)
			s.wantMonitor(s.AnyReady(), key, request.Inconclusive, 1)
		})
	}
}

// The next home finds the same lead in the log, or what is left of it.
func TestTheTimeWithoutTheVotersCountsOnceAndNotForLaterTimeouts(t *testing.T) {
	t.Parallel()
	const worked = 20 * time.Second
	s, key, start := afterTheVoters(t, time.Second, 2, "d")
	s.Run(worked)
	resumed := s.Now
	start()
	later := key + "x"
	for s.ShardOf(later) != s.ShardOf(key) {
		later += "x"
	}
	began := s.Now
	s.ack(s.AnyReady(), ev(key, "a", "t", 1), ev(later, "d", "s", 2))
	s.homeOf(key).Kill()
	s.Run(resumed + s.Pending - worked - 2*time.Second - s.Now)
	s.wantMonitor(s.AnyReady(), key, request.Pending, 2)
	s.Run(began + s.Pending - time.Second - s.Now)
	s.wantMonitor(s.AnyReady(), key, request.Inconclusive, 2)
	s.wantMonitor(s.AnyReady(), later, request.Pending, 1)
}

// A home with no quorum takes no events, so the time that it outlives the others is part of the outage. So is a pause of its process.
func TestATimeoutDoesNotCountTheTimeThatItsHomeWasAlone(t *testing.T) {
	t.Parallel()
	for _, paused := range []bool{false, true} {
		t.Run(fmt.Sprint("paused ", paused), func(t *testing.T) {
			t.Parallel()
			s, key, start := afterTheVoters(t, 3*time.Second, 2, "d")
			home := s.homeOf(key)
			for _, n := range s.Nodes {
				if n != home && n.Core != nil {
					n.Kill()
				}
			}
			home.Pause(paused)
			s.Run(15 * time.Second)
			home.Pause(false)
			s.Run(5 * time.Second)
			start()
			s.Run(s.Pending - 3*time.Second)
			s.wantMonitor(s.AnyReady(), key, request.Pending, 1)
		})
	}
}

// homeAhead lets a key's members work on behind a cut while all others are down for a while. It returns
// a node that has just started again, whose commits reach those members for 200 ms before any word of the time.
func homeAhead(t *testing.T, rules string, outage time.Duration) (s *stage, key string, host *Node) {
	t.Helper()
	s, key, voters := apartFromTheVoters(t)
	if rules != Rules {
		s.putRules(rules)
	}
	survives := map[*Node]bool{}
	for _, m := range s.View().Shards[s.ShardOf(key)].Members {
		survives[s.Node(m.Node)] = !slices.Contains(voters, s.Node(m.Node))
	}
	s.Net.Blocked = func(from, to *Node, frame []byte) bool {
		return survives[from] != survives[to] && frame[0] == peerproto.Control
	}
	for _, n := range s.Nodes {
		if !survives[n] {
			n.Kill()
			s.After(outage, n.Start)
		}
	}
	s.Run(outage)
	s.await(5*time.Second, "a voter works", voters[0].Ready)
	s.After(200*ms, func() { s.Net.Blocked = nil })
	return s, key, voters[0]
}

func TestAHomeThatIsAheadMakesNoTimeoutEarly(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{3 * time.Second, 30 * time.Second, time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			t.Parallel()
			s, key, host := homeAhead(t, Rules, outage)
			s.submit(host, ev(key, "d", "s", 2))
			s.Run(200 * ms)
			s.Run(s.Pending - time.Second)
			s.wantVerdicts()
		})
	}
}

// The network adds a piece that makes each commit bulk.
func TestAHomeThatIsAheadMakesNoTimeoutOfALargeCommitEarly(t *testing.T) {
	t.Parallel()
	s, key, host := homeAhead(t, Rules, time.Minute)
	s.Net.Dropped = func(from, to *Node, message []byte) bool {
		if message[0] != peerproto.KindCommit {
			return false
		}
		var c peerproto.Commit
		r := codec.NewReader(message[1:])
		route := peerproto.ReadRoute(&r)
		c.Read(&r)
		c.Pieces = []peerproto.Piece{{Bytes: make([]byte, peerproto.BulkBytes)}}
		header := peerproto.Header{Cluster: s.View().FrameID(), From: from.Core.Control().Self(), To: to.Core.Control().Self()}
		frame := codec.Bytes(header.Append(nil, peerproto.Data), c.Append(nil, route))
		s.After(ms, func() { to.input(func() { _ = to.Core.Receive(frame) }) })
		return true
	}
	s.submit(host, ev(key, "d", "s", 2))
	s.Run(200 * ms)
	s.Net.Dropped = nil
	s.Run(s.Pending - time.Second)
	s.wantVerdicts()
}

// A home gives up a lead of under a second by running slowly, so it is still ahead once it has heard the time.
func TestAHomeThatIsALittleAheadMakesNoShortTimeoutEarly(t *testing.T) {
	t.Parallel()
	const within = 300 * ms
	rules := strings.Replace(heldRules, "within: 3s", "within: "+within.String(), 1)
	for _, outage := range []time.Duration{500 * ms, 900 * ms, 2500 * ms} {
		for _, wait := range []time.Duration{0, 400 * ms} {
			t.Run(fmt.Sprint(outage, wait), func(t *testing.T) {
				t.Parallel()
				s, key, host := homeAhead(t, rules, outage)
				s.Run(wait)
				s.submit(host, ev(key, "ask", "s", 1))
				s.Run(within)
				s.wantVerdicts()
				s.Run(clientTimeout)
				s.ack(host, ev(key, "ask", "s", 1))
				s.Run(within + 2*limits.DeadlineGrace)
				s.wantVerdicts(key + " answered inconclusive overdue")
			})
		}
	}
}

// No retention ends the marking, and none begins it again.
func TestALongerRetentionMarksNothingOnceTheMarkingHasBeenStopped(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s := newStage(t, 5, 1)
	s.putRules(Rules+"# short\n", cluster.Retention{Entity: Entity, Retain: 20 * time.Second, RetainIdle: 20 * time.Second})
	s.restoreInPlace()
	s.Run(s.Pending + within + max(s.Retain, s.RetainIdle) + s.RetainIdle + 5*time.Second)
	if s.View().Marking() == 0 {
		t.Fatal("the marking has ended by itself")
	}
	(&Workload{world: s.World}).stopMarking()
	s.ack(s.home, ev("k", "a", "s", 1))
	s.putRules(Rules+"# long\n", cluster.Retention{Entity: Entity, RetainIdle: 1000 * time.Hour})
	s.ack(s.home, ev("k", "b", "s", 2), ev("new", "a", "s", 1))
	s.wantVerdicts()
}
