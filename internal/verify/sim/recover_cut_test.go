package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

// cutOff parts some nodes from the others.
func (s *stage) cutOff(few ...*Node) {
	s.Net.Blocked = func(from, to *Node, _ []byte) bool { return slices.Contains(few, from) != slices.Contains(few, to) }
	s.Run(3 * time.Second)
}

func (s *stage) recoverAt(n *Node) {
	for range 3 {
		n.Recover()
		s.Run(s.Pending)
	}
	s.recovered = n.Core.View()
}

// rejoin ends the cut, and has the other side join late. Nodes that end themselves are started again.
func (s *stage) rejoin(blocked func(from, to *Node, frame []byte) bool) {
	s.t.Helper()
	s.Net.Blocked = blocked
	for _, n := range s.Nodes {
		n.Exited = func(error) { n.Start() }
		if n.Core != nil && s.recovered != nil && n.Core.Control().Cluster() == s.recovered.Predecessor {
			n.joinLate(s.recovered)
		}
	}
	s.Run(10 * time.Second)
	s.await(time.Minute, "the cluster is whole", s.Healthy)
}

func withoutOffers(_, _ *Node, frame []byte) bool { return carries(frame, peerproto.KindStrays) }

// verdictsAt is what one side of a cut has published.
func (s *stage) verdictsAt(n *Node) []verdict.Verdict {
	s.t.Helper()
	r := s.NewReader(verdict.AllOutcomes, false)
	r.Connect(n)
	if s.Run(clientTimeout); len(r.Verdicts) == 0 {
		s.t.Fatalf("%s has no verdicts (%v)", n.Name, r.Ended)
	}
	return r.Verdicts
}

// wantHandedOver requires that the cluster has these verdicts as they were given, a mark on each of their keys, and no instance twice.
func (s *stage) wantHandedOver(given []verdict.Verdict) {
	s.t.Helper()
	all, err := s.ReadAll()
	now := map[instance]verdict.Verdict{}
	for _, v := range all {
		now[instanceOf(v)] = v
	}
	if err != nil || len(now) != len(all) {
		s.t.Fatalf("%d instances have %d verdicts (%v)", len(now), len(all), err)
	}
	for _, v := range given {
		if now[instanceOf(v)] != v {
			s.t.Fatalf("%+v was given, and now there is %+v", v, now[instanceOf(v)])
		}
		if _, marked := now[instance{v.Key, verdict.Instance{Rule: verdict.Monitor}}]; !marked {
			s.t.Fatalf("%s is not marked", v.Key)
		}
	}
}

// recoverAcrossACut has an operator recover two nodes of five, while the other three go on and judge the key "k".
func recoverAcrossACut(t *testing.T) *stage {
	t.Helper()
	s := newStage(t, 5, 1)
	s.cutOff(s.witness, s.spares[0])
	s.ack(s.home, ev("k", "c", "s", 1))
	s.recoverAt(s.witness)
	s.ack(s.witness, ev("other", "a", "s", 1))
	return s
}

func TestKeyThatARecoverLostIsMarkedBeforeItsSecondVerdict(t *testing.T) {
	t.Parallel()
	s := recoverAcrossACut(t)
	s.rejoin(withoutOffers)
	s.ack(s.home, ev("k", "c", "s", 1))
	all, _ := s.ReadAll()
	if i := slices.IndexFunc(all, func(v verdict.Verdict) bool { return v.Key == "k" }); i < 0 || !isMark(all[i]) {
		t.Errorf("the verdicts are %+v", all)
	}
}

func TestRecoverDuringACutKeepsTheOtherSidesVerdicts(t *testing.T) {
	t.Parallel()
	s := recoverAcrossACut(t)
	given := s.verdictsAt(s.home)
	s.rejoin(nil)
	s.wantHandedOver(given)
	s.ack(s.home, ev("k", "c", "s", 1))
	s.wantHandedOver(given)
}

// Among nine nodes, some that have the verdicts get no seat in their shard again. A key with many takes several offers.
func TestRecoverDuringACutKeepsTheVerdictsOfAllShards(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{5, 9} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			s := newStage(t, nodes, 4)
			far, few := s.Nodes[0], s.Nodes[nodes-2:]
			s.violate("before", 20)
			s.cutOff(few...)
			s.Run(time.Minute)
			for i := range 300 {
				s.ack(far, ev(fmt.Sprint("far", i), "c", "s", 1), ev("busy", "c", "s", uint64(i+1)))
			}
			given := s.verdictsAt(far)
			s.recoverAt(few[0])
			s.rejoin(nil)
			s.Run(markWithin)
			s.wantHandedOver(given)
			offers := s.count(peerproto.KindStrays)
			if s.Run(5 * time.Second); *offers > 0 {
				t.Errorf("there were %d more offers", *offers)
			}
		})
	}
}

func TestAnInstanceThatBothSidesJudgedKeepsOneVerdict(t *testing.T) {
	t.Parallel()
	s := recoverAcrossACut(t)
	s.ack(s.home, ev("k", "c", "s", 2))
	s.ack(s.witness, ev("k", "c", "s", 1))
	ofSecond := func(v verdict.Verdict) bool { return v.Trigger.Seq == 2 }
	far := slices.DeleteFunc(s.verdictsAt(s.home), func(v verdict.Verdict) bool { return !ofSecond(v) })
	near := s.verdictsAt(s.witness)
	s.rejoin(nil)
	s.wantHandedOver(append(near, far...))
}

// The operator has said that no lost key will get an event, so only the other side's word marks these.
func TestKeysWithEventsOnTheOtherSideAreMarkedOnceTheCutHeals(t *testing.T) {
	t.Parallel()
	s := recoverAcrossACut(t)
	s.witness.Do(func(c *core.Core) { c.Control().StopMarking(func(error) {}) })
	s.Run(time.Second)
	s.ack(s.home, ev("far", "a", "s", 1), ev("both", "a", "s", 1))
	s.ack(s.witness, ev("near", "a", "t", 1), ev("both", "b", "t", 1))
	s.wantMonitor(s.witness, "both", request.Live, 1)
	s.rejoin(nil)
	s.wantMonitor(s.home, "far", request.Inconclusive, 1)
	s.wantMonitor(s.home, "both", request.Inconclusive, 1)
	s.wantMonitor(s.home, "near", request.Live, 1)
}

func TestVerdictsThatAreYetToBeHandedOverOutliveAPowerCut(t *testing.T) {
	t.Parallel()
	for _, checkpoint := range []bool{false, true} {
		s := recoverAcrossACut(t)
		given := s.verdictsAt(s.home)
		s.rejoin(withoutOffers)
		for _, n := range s.Nodes {
			if checkpoint {
				n.Core.PrepareCheckpoint()
				n.disk.takeCheckpoint()
			}
		}
		s.Run(time.Second)
		s.cutPower()
		s.startAllBut()
		s.rejoin(nil)
		s.Run(markWithin)
		s.wantHandedOver(given)
	}
}

func TestNodesThatReturnLongAfterARecoverBringNoExpiredVerdictBack(t *testing.T) {
	t.Parallel()
	s := recoverAcrossACut(t)
	s.rejoin(withoutOffers)
	s.JumpClocks(s.RetainIdle + time.Minute)
	s.Run(time.Minute)
	s.rejoin(nil)
	s.wantVerdicts()
}

// No disk has heard that the last entry was committed. It is the same when a leader is deposed with commits in flight.
func TestTheOtherSidesLastCommitIsHandedOver(t *testing.T) {
	t.Parallel()
	s := recoverAcrossACut(t)
	s.ack(s.home, ev("last", "c", "s", 1))
	for _, n := range []*Node{s.home, s.backup, s.spares[1]} {
		n.PowerOff()
	}
	s.Net.Blocked = nil
	s.startAllBut()
	s.rejoin(nil)
	if m, err := s.lookup(s.home, "last"); err != nil || m.Status != request.Inconclusive || len(m.Verdicts) != 3 {
		t.Errorf("the key is %+v (%v)", m, err)
	}
}

func TestALongKeyIsHandedOverWithoutReadingItsVerdictsForEachOffer(t *testing.T) {
	t.Parallel()
	s := recoverAcrossACut(t)
	for seq := range uint64(5000) {
		s.ack(s.home, ev("k", "c", "s", seq+2))
	}
	given := s.verdictsAt(s.home)
	s.rejoin(withoutOffers)
	home, offered := s.homeNow(), 0
	s.Net.Blocked, s.Net.Dropped = nil, func(_, _ *Node, message []byte) bool {
		if message[0] == peerproto.KindStrays {
			offered += len(message)
		}
		return false
	}
	before := home.disk.readBytes
	s.Run(markWithin)
	if read := home.disk.readBytes - before; read > 3*offered {
		t.Errorf("the home read %d bytes for offers of %d", read, offered)
	}
	s.wantHandedOver(given)
}

func TestAMarkThatOnlyTheOtherSideGaveStaysAsItIs(t *testing.T) {
	t.Parallel()
	s := recoverAcrossACut(t)
	for i := range 100 {
		key := fmt.Sprint("dropped", i)
		s.ack(s.home, event.Event{Entity: Entity, Key: key, ID: event.ID{Source: "t", Seq: 1}, Dropped: true})
		for seq := range uint64(6) { // so that an offer is full in the middle of a key
			s.ack(s.home, ev(key, "c", "s", seq+1))
		}
	}
	given := s.verdictsAt(s.home)
	s.rejoin(nil)
	s.ack(s.home, ev("dropped0", "c", "s", 1))
	s.wantHandedOver(given)
}

// returnAndLeave has a node of the other side come back alone, and leave before it has offered anything.
func returnAndLeave(t *testing.T) (s *stage, given []verdict.Verdict) {
	t.Helper()
	s = recoverAcrossACut(t)
	given = s.verdictsAt(s.home)
	destroy(s.backup)
	destroy(s.spares[1])
	s.AddNode(true)
	s.Net.Blocked = withoutOffers
	s.home.joinLate(s.recovered)
	s.Run(10 * time.Second)
	s.home.Leave()
	s.Run(10 * time.Second)
	if s.home.Core == nil {
		t.Fatal("the node has left with verdicts that no other has")
	}
	return s, given
}

func TestALeavingNodeFirstHandsOverWhatARecoverGaveUp(t *testing.T) {
	t.Parallel()
	s, given := returnAndLeave(t)
	s.Net.Blocked = nil
	s.await(10*time.Second, "the node has left", func() bool { return s.home.Core == nil })
	s.wantHandedOver(given)
}

func TestALeavingNodeWhoseOffersAreNotTakenSaysSo(t *testing.T) {
	t.Parallel()
	s, _ := returnAndLeave(t)
	c := s.home.Core
	s.await(time.Minute, "the node has given up", func() bool { return s.home.Core == nil })
	if h := c.Handover(); h.Err == nil || h.Shards != 1 {
		t.Errorf("its handover is %+v", h)
	}
}

func TestANodeWithNoViewDoesNotFreeItsStrays(t *testing.T) {
	t.Parallel()
	s, _ := returnAndLeave(t)
	s.home.Kill()
	s.home.Start()
	s.home.Core.Control().Leave()
	if h := s.home.Core.Handover(); h.Over && h.Err == nil {
		t.Errorf("its handover is %+v", h)
	}
}

// skippedAfterARecover returns the verdicts that a reader from the other side of a cut never gets. The home logs those
// of an event, and perhaps of a timeout, while it is cut off, and the recover commits them. The other side has other entries at those indexes.
func skippedAfterARecover(t *testing.T, recoverHome func(*stage)) []verdict.Verdict {
	t.Helper()
	s := newStage(t, 5, 1)
	r := s.NewReader(verdict.AllOutcomes, false)
	s.ack(s.home, ev("gap", "c", "s", 2))
	s.Run(s.Pending - 100*ms)
	s.After(ms, func() { s.submit(s.home, ev("undecided", "c", "s", 1)) })
	s.cutOff(s.home, s.backup)
	s.Run(s.Pending + markWithin)
	for i := range 20 {
		s.ack(s.witness, ev(fmt.Sprint("far", i), "c", "s", 1))
	}
	r.Connect(s.witness)
	s.Run(clientTimeout)
	seen := r.Verdicts
	recoverHome(s)
	s.rejoin(nil)
	s.readOn(r)
	seen = append(seen, r.Verdicts...)
	all, err := s.ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	return slices.DeleteFunc(all, func(v verdict.Verdict) bool {
		return slices.ContainsFunc(seen, func(other verdict.Verdict) bool { return instanceOf(other) == instanceOf(v) })
	})
}

func TestACursorFromTheOtherSideSkipsNothingThatTheRecoverCommitted(t *testing.T) {
	t.Parallel()
	if skipped := skippedAfterARecover(t, func(s *stage) { s.recoverAt(s.home) }); len(skipped) > 0 {
		t.Errorf("the reader has skipped %+v", skipped)
	}
}

func TestACursorSkipsNothingIfAHomeRestartsInTheMiddleOfARecover(t *testing.T) {
	t.Parallel()
	skipped := skippedAfterARecover(t, func(s *stage) {
		shard := func() *cluster.Shard { return &s.home.Core.Control().View().Shards[0] }
		word := func() { s.home.Do(func(c *core.Core) { c.Control().Recover(func(error) {}) }) }
		word()
		s.await(time.Minute, "the shard is lost", func() bool { return shard().Lost })
		word()
		s.await(time.Minute, "the shard is reset", func() bool { return shard().Resets > 0 })
		s.home.Kill()
		s.backup.Kill()
		s.home.Start()
		s.backup.Start()
		s.Run(3 * time.Second)
		s.recoverAt(s.home)
	})
	if len(skipped) > 0 {
		t.Errorf("the reader has skipped %+v", skipped)
	}
}

func TestTheMarkOfALongKeyIsHandedOverAsItIs(t *testing.T) {
	t.Parallel()
	for _, before := range []uint64{0, 300, 690} {
		s := recoverAcrossACut(t)
		for seq := range uint64(700) {
			if seq == before {
				s.ack(s.home, event.Event{Entity: Entity, Key: "k", ID: event.ID{Source: "t", Seq: 1}, Dropped: true})
			}
			s.ack(s.home, ev("k", "c", "s", seq+2))
		}
		given := s.verdictsAt(s.home)
		s.rejoin(nil)
		s.wantHandedOver(given)
	}
}

// A node sets its shards aside one by one, as their leaders reach it.
func TestANodeLogsTheEndOfItsHandoverOnlyWhenNothingIsLeft(t *testing.T) {
	t.Parallel()
	var log strings.Builder
	s := stageOn(t, New(Options{Seed: 1, Nodes: 5, Shards: 12, Timeouts: Timeouts, Log: &log}))
	far, few := s.Nodes[:3], s.Nodes[3:]
	s.cutOff(few...)
	s.Run(time.Minute)
	for i := range 100 {
		s.ack(far[0], ev(fmt.Sprint("far", i), "c", "s", 1))
	}
	given := s.verdictsAt(far[0])
	s.recoverAt(few[0])
	s.rejoin(nil)
	s.Run(markWithin)
	s.wantHandedOver(given)
	for _, n := range far {
		if lines := strings.Count(log.String(), `gone on without" at=`+n.Name); lines != 1 {
			t.Errorf("%s has logged the end of its handover %d times", n.Name, lines)
		}
	}
}

// The three nodes of the other side get the shard's seats again, and are cut off and given up once more, before any offer has crossed the network.
// A home takes its own offers, and has room again. So it loses its disk when the three stop, which leaves the two others.
func TestVerdictsOutliveASecondRecoverBeforeTheFirstHandover(t *testing.T) {
	t.Parallel()
	for _, handedOver := range []bool{true, false} {
		s := recoverAcrossACut(t)
		s.Run(time.Minute) // until all three keep the shard
		first := s.verdictsAt(s.home)
		s.drop(func(_, _ *Node, kind peerproto.Kind) bool { return !handedOver && kind == peerproto.KindStrays })
		s.rejoin(nil)
		s.cutOff(s.witness)
		s.Run(time.Minute)
		s.cutOff(s.witness, s.spares[0])
		s.Run(time.Minute)
		s.ack(s.home, ev("second", "c", "s", 1))
		second := slices.DeleteFunc(s.verdictsAt(s.home), func(v verdict.Verdict) bool { return v.Key != "second" || isMark(v) })
		if len(second) == 0 {
			t.Fatal("the second key has no verdicts")
		}
		home := s.Node(s.home.Core.View().Shards[0].Home())
		for _, n := range []*Node{s.home, s.backup, s.spares[1]} {
			n.PowerOff()
		}
		destroy(home)
		s.recoverAt(s.witness)
		s.Net.Blocked = nil
		s.startAllBut()
		s.rejoin(nil)
		s.Net.Dropped = nil
		s.Run(markWithin)
		s.wantHandedOver(first)
		s.wantHandedOver(second)
	}
}

// The key has ended, and only its open instance keeps its monitor.
func TestAMonitorWithADeadlineIsHandedOverPastItsRetention(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	if err := s.PutRules(longWithin); err != nil {
		t.Fatal(err)
	}
	s.cutOff(s.witness, s.spares[0])
	s.ack(s.home, ev("k", "held", "s", 1), ev("k", "closed", "s", 2))
	given := s.verdictsAt(s.home)
	s.recoverAt(s.witness)
	s.rejoin(withoutOffers)
	s.JumpClocks(s.RetainIdle + time.Minute)
	s.Run(time.Minute)
	s.rejoin(nil)
	s.wantHandedOver(given)
}
