package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// twoMembers has three holders and three other voters. The witness is cut off and has lost its seat, so the other two trim their log.
func twoMembers(t *testing.T) *stage {
	t.Helper()
	w := New(Options{Seed: 1, Nodes: 3, Shards: 1, Timeouts: Timeouts})
	for range 3 {
		w.AddVoter()
	}
	s := stageOn(t, w)
	s.WatchDisks()
	s.ack(s.home, ev("first", "a", "s", 1))
	s.drop(func(_, _ *Node, kind peerproto.Kind) bool { return kind == peerproto.KindPull })
	destroy(s.witness)
	s.witness.Start()
	s.await(time.Minute, "the witness is back with an empty disk", s.witness.Ready)
	s.Run(time.Second)
	s.witness.Cut(true, true)
	s.awaitMembers(2)
	s.await(time.Minute, "the five others vote", func() bool { return s.votersAtLeast(5) && !s.votes(s.witness) })
	s.Run(2 * time.Second)
	s.home, s.backup = s.homeNow(), s.Node(s.View().Shards[0].Members[1].Node)
	return s
}

func (s *stage) awaitMembers(want int) {
	s.t.Helper()
	s.await(time.Minute, fmt.Sprint("the shard has ", want, " members"), func() bool { return len(s.View().Shards[0].Members) == want })
}

// cutVoters leaves the control group without a majority, or ends that.
func (s *stage) cutVoters(cut bool) {
	for _, n := range s.others {
		n.Cut(cut, cut)
	}
}

func firstReplica(n *Node) *replica.Replica {
	replicas, _ := n.replicas()
	return replicas[0]
}

// wantOnThreeDisks is stricter than the ledger, which allows two for a while after any fault.
func (s *stage) wantOnThreeDisks(r *Reader) {
	s.t.Helper()
	for _, v := range r.Verdicts {
		if len(s.ledger.verdicts[v].machines) < cluster.FullQuorum {
			s.t.Fatalf("at %v: two machines have published %s alone", s.Now, v.Key)
		}
	}
}

// The third is heard while there is no leader to give it a seat. It gets no copy of the tables, so only the log can bring it the verdicts.
func TestTwoMembersKeepTheVerdictsThatTheyWithholdInTheirLog(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*stage){
		"the home goes on":      func(*stage) {},
		"the backup takes over": func(s *stage) { s.backup.Campaign(0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := twoMembers(t)
			reader := s.follow(s.home)
			s.cutVoters(true)
			s.Run(time.Second)
			s.witness.Cut(false, false)
			s.Run(time.Second)
			s.violateDensely(s.home)
			s.Run(time.Second)
			meanwhile(s)
			s.Run(3 * time.Second)
			s.wantOnThreeDisks(reader)
			s.cutVoters(false)
			s.awaitKeys(reader, 100, 10*time.Second)
			s.wantOnThreeDisks(reader)
		})
	}
}

func TestTwoMembersPublishAndTrimOnceTheThirdIsSilentAgain(t *testing.T) {
	t.Parallel()
	s := twoMembers(t)
	reader := s.follow(s.home)
	s.cutVoters(true)
	s.witness.Cut(false, false)
	s.Run(time.Second)
	s.violateDensely(s.home)
	s.wantOnThreeDisks(reader)
	end := firstReplica(s.home).End()
	s.witness.Cut(true, true)
	s.awaitKeys(reader, 100, 3*time.Second)
	s.await(time.Second, "the log is trimmed", func() bool { return firstReplica(s.home).Log.Base() >= end })
}

// The backup has not heard of the home's last trim, and so gives a new third member a verdict. Then the home leads again.
func TestAThirdMemberKeepsAVerdictThatTwoHaveTrimmed(t *testing.T) {
	t.Parallel()
	s := twoMembers(t)
	s.ack(s.home, ev("k", "c", "s", 1))
	muted := true
	s.drop(func(from, _ *Node, kind peerproto.Kind) bool {
		return kind == peerproto.KindPull || muted && (from == s.home && kind == kindAppend || kind == kindHandOver)
	})
	s.witness.Cut(false, false)
	s.awaitMembers(3)
	s.Run(20 * ms)
	s.backup.Campaign(0)
	index := firstReplica(s.home).LastVerdict
	inLog := func() bool {
		r := firstReplica(s.witness)
		return r != nil && r.Log.Base() < index && index <= r.End()
	}
	s.await(2*time.Second, "the third has the verdict", inLog)
	muted = false
	s.home.Campaign(0)
	if s.Run(2 * time.Second); !inLog() {
		t.Error("the third has trimmed the verdict before it had any tables")
	}
}

// The third comes and goes, faster or slower than it is found silent. The ledger checks each verdict.
func TestAFlappingThirdStopsNoEventAndLosesNoVerdict(t *testing.T) {
	t.Parallel()
	for _, led := range []bool{true, false} {
		for _, span := range []time.Duration{60 * ms, 300 * ms, 700 * ms, 1500 * ms} {
			t.Run(fmt.Sprint(span, ", with a leader: ", led), func(t *testing.T) {
				t.Parallel()
				s := twoMembers(t)
				s.Net.Dropped = nil
				reader := s.follow(s.home)
				s.cutVoters(!led)
				const keys = 300
				for i, began := 0, s.Now; i < keys; i++ {
					away := (s.Now-began)/span%2 == 1
					s.witness.Cut(away, away)
					s.ack(s.home, ev(fmt.Sprint(i), "c", "s", 1))
					s.Run(20 * ms)
				}
				s.witness.Cut(true, true)
				s.awaitKeys(reader, keys, 5*time.Second)
			})
		}
	}
}

// A process that waits for its admission is no third. What two have published meanwhile can still be read once it is one.
func TestAPairsVerdictIsReadAgainAfterAThirdsAdmission(t *testing.T) {
	t.Parallel()
	s := twoMembers(t)
	s.cutVoters(true)
	s.Run(time.Second)
	joiner := s.AddNode(true)
	s.Run(time.Second)
	reader := s.follow(s.home)
	s.ack(s.home, ev("k", "c", "s", 1))
	s.awaitKeys(reader, 1, time.Second)
	s.cutVoters(false)
	s.await(10*time.Second, "the new node is admitted", joiner.Ready)
	s.awaitKeys(s.follow(s.home), 1, time.Second)
}
