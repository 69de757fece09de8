package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
)

// briefPending ends amid the faults of a storm.
const briefPending = 4 * time.Second

// lossesOf returns the verdicts that say that a process has vanished.
func (w *World) lossesOf(name string) []verdict.Verdict {
	all, _ := w.ReadAll() // the world has the error
	return slices.DeleteFunc(all, func(v verdict.Verdict) bool {
		return v.Entity != event.ProcessEntity || v.Key != name && !strings.HasPrefix(v.Key, name+"#")
	})
}

// loseSenders has senders come and die while nodes fail, leave and lose their disks, and while others are being given up.
func loseSenders(seed uint64) error {
	random, timeouts := rand.New(rand.NewPCG(seed, 5)), Timeouts
	timeouts.Pending = briefPending
	w := New(Options{Seed: seed, Nodes: pick(random, 3, 3, 4, 6), Zones: pick(random, 0, 3), Shards: 2, Timeouts: timeouts, Log: seedLog()})
	if err := w.Found(raceRules); err != nil {
		return err
	}
	for range random.IntN(3) {
		w.AddNode(false)
	}
	w.RunUntil(time.Minute, w.Healthy)
	var senders []*troubledSender
	until := w.Now + faultSpan
	for i := range 16 {
		w.After(w.Between(0, faultSpan), func() {
			s := &troubledSender{Sender: w.NewSender(fmt.Sprint("shop.", i), w.AnyReady())}
			if senders = append(senders, s); i%2 == 0 {
				s.Bound = s.Node()
			}
			s.act(w, until, true)
			w.After(w.Between(0, faultSpan), func() {
				if !s.ended && i%4 != 0 {
					s.Emit(ev(s.Name, "x", "last", 1))
					s.emitted, s.died = append(s.emitted, w.Now), true
					s.Kill()
				}
			})
		})
	}
	for range 40 {
		w.After(w.Between(0, faultSpan+briefPending), func() {
			awaited := slices.DeleteFunc(slices.Clone(senders), func(s *troubledSender) bool { return s.touchedAt == 0 || w.Now-s.touchedAt > briefPending/2 })
			asked := w.Now
			w.askAll(nil, func(a *asking) {
				for _, s := range awaited {
					if a.hearing == cluster.AllHeard && a.began == asked && s.Holds() > 0 && s.emitted[s.held[0].number] < asked {
						w.Failf("all are heard past %v, while %s has an event from %v", asked, s.Name, s.emitted[s.held[0].number])
					}
				}
			})
		})
	}
	(&storm{world: w}).blow()
	w.RunUntil(time.Minute, w.Healthy)
	w.Run(max(until+faultSpan-w.Now, 0))
	for _, s := range senders {
		if s.died {
			s.TimeOut()
		}
	}
	w.Run(3 * briefPending)
	for _, s := range senders {
		if s.died && s.touchedAt != 0 && !slices.ContainsFunc(w.lossesOf(s.Name), func(v verdict.Verdict) bool { return v.UnixMilli >= s.touchedAt.Milliseconds() }) {
			w.Failf("%s was in touch at %v, and has died with only the verdicts %+v", s.Name, s.touchedAt, w.lossesOf(s.Name))
		}
	}
	last := w.askAll(nil, func(*asking) {})
	if w.Run(briefPending + 3*time.Second); last.hearing == cluster.NeverHeard { // a silent stream is given up only after a roll
		last = w.askAll(nil, func(*asking) {})
		w.Run(3 * time.Second)
	}
	if last.hearing != cluster.AllHeard {
		w.Failf("a later time is %v", last.hearing)
	}
	return w.Err()
}

func TestRandomFaultsForgetNoSender(t *testing.T) { eachSeed(t, max(1, *seeds/20), loseSenders) }

func (s *stage) wantLosses(sender *Sender, want int) {
	s.t.Helper()
	if got := s.lossesOf(sender.Name); len(got) != want {
		s.t.Errorf("%s has %d verdicts, not %d: %+v", sender.Name, len(got), want, got)
	}
}

// emitAndWait returns at the moment of the acknowledgement.
func (s *stage) emitAndWait(sender *Sender) {
	s.t.Helper()
	sender.Emit(ev(sender.Name, "x", "s", uint64(sender.emits+1)))
	s.await(10*time.Second, "the event is acknowledged", func() bool { return sender.Holds() == 0 })
}

func TestASenderIsKnownElsewhereFromItsFirstAcknowledgement(t *testing.T) {
	s := raceStage(t)
	n, late := s.followingSpare(), true
	s.drop(func(_, _ *Node, kind peerproto.Kind) bool { return late && kind == peerproto.KindWatermark })
	s.After(time.Second, func() { late = false })
	sender := s.NewSender("shop.1", n)
	s.emitAndWait(sender)
	destroy(n)
	sender.Kill()
	s.Run(Timeouts.Pending + 10*time.Second)
	s.wantLosses(sender, 1)
}

// The zone's nodes have ids in a row.
func TestTheLossOfAZoneHidesNoSender(t *testing.T) {
	t.Parallel()
	w := New(Options{Nodes: 3, Zones: 3, Shards: 1, Timeouts: Timeouts, Log: seedLog()})
	s := &stage{World: w, t: t}
	if err := w.Found(raceRules); err != nil {
		t.Fatal(err)
	}
	var senders []*Sender
	for i := range 3 {
		n := w.AddNode(false)
		n.Kill()
		n.Zone = "spot"
		n.Start()
		s.await(time.Minute, "the node has joined", func() bool { return n.Ready() && w.Healthy() })
		senders = append(senders, w.NewSender(fmt.Sprint("shop.", i), n))
	}
	for _, sender := range senders {
		s.emitAndWait(sender)
	}
	s.Run(2 * time.Second)
	destroy(w.Nodes[3:]...)
	for _, sender := range senders {
		sender.Kill()
	}
	s.Run(Timeouts.Pending + 10*time.Second)
	for _, sender := range senders {
		s.wantLosses(sender, 1)
	}
}

// Such a node goes from up to left in one change.
func TestDoubtWaitsForTheSenderOfANodeWithNoShardsThatLeaves(t *testing.T) {
	s := raceStage(t)
	n := s.AddNode(false)
	s.await(time.Minute, "the node has joined", func() bool { return n.Ready() && s.Healthy() })
	sender := s.NewSender("shop.1", n)
	s.emitAndWait(sender)
	sender.Cut = true
	sender.Emit(causeEvent)
	sender.Kill()
	n.Leave()
	s.await(time.Minute, "the node has left", func() bool { return n.Core == nil })
	s.wantHearing(cluster.NeverHeard, Timeouts.Pending+5*time.Second)
	s.Run(5 * time.Second)
	s.wantLosses(sender, 1)
}

// The disk is of the same process, so the view takes it for whole.
func TestANodeWithAnOldDiskGetsItsSendersBack(t *testing.T) {
	s := raceStage(t)
	n := s.followingSpare()
	s.Run(5 * time.Second)
	old := n.Snapshot()
	sender := s.NewSender("shop.1", n)
	s.emitAndWait(sender)
	n.PowerOff()
	sender.Emit(causeEvent)
	sender.Kill()
	n.Disk = old
	n.Start()
	s.wantHearing(cluster.NeverHeard, Timeouts.Pending+5*time.Second)
	s.Run(5 * time.Second)
	s.wantLosses(sender, 1)
}

func TestEachLossOfASenderGetsAVerdictOfItsOwn(t *testing.T) {
	s, sender := rollStage(t)
	for losses := 1; losses <= 3; losses++ {
		n := sender.Node()
		sender.Cut = true
		if sender.Leave(); losses == 2 { // both heirs report it, and the node still has it
			n.Kill()
			s.After(Timeouts.Pending+5*time.Second, n.Start)
		}
		s.Run(2*Timeouts.Pending + 10*time.Second)
		s.wantLosses(sender, losses)
		sender.Cut = false
		s.emitAndWait(sender)
	}
}

func TestASendersLossIsStoredThoughItsNodeRestartsFirst(t *testing.T) {
	s, sender := rollStage(t)
	n, stalled := sender.Node(), true
	s.drop(func(_, _ *Node, kind peerproto.Kind) bool { return stalled && kind == peerproto.KindCommit })
	sender.Kill()
	s.Run(Timeouts.Pending + 15*time.Second)
	n.Kill()
	n.Start()
	stalled = false
	s.Run(Timeouts.Pending + 10*time.Second)
	s.wantLosses(sender, 1)
}

// One sender lives, and another has finished in the disk's last moment.
func TestAnEmptiedDiskWithNoLostSenderCostsNoTime(t *testing.T) {
	t.Parallel()
	for _, senders := range []bool{false, true} {
		t.Run(fmt.Sprint("it has senders: ", senders), func(t *testing.T) {
			s := raceStage(t)
			n := s.followingSpare()
			if senders {
				s.NewSender("shop.1", n).Bound = n
				job := s.NewSender("job.1", n)
				s.Run(2 * time.Second)
				deaf := true
				s.drop(func(from, _ *Node, kind peerproto.Kind) bool {
					return deaf && from == n && kind == peerproto.KindWatermark
				})
				job.Finish()
				s.Run(200 * ms)
				deaf = false
			}
			var asked []*asking
			for i := range 50 {
				s.After(time.Duration(i)*time.Second, func() { asked = append(asked, s.askAll(s.home, func(*asking) {})) })
			}
			destroy(n)
			s.After(2*time.Second, n.Start)
			s.Run(time.Minute)
			for _, a := range asked {
				if a.hearing != cluster.AllHeard || a.endedAt-a.began > 10*time.Second || len(s.Vanished) > 0 {
					t.Fatalf("the hearing is %v after %v, and %q have vanished", a.hearing, a.endedAt-a.began, s.Vanished)
				}
			}
		})
	}
}
