package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control"
	"rove.example/rove/internal/protocol/core"
)

// stopOnPlan ends the process as soon as it may, and starts the next one after a while.
func (n *Node) stopOnPlan(begin func(*control.Control), away time.Duration) {
	n.Do(func(c *core.Core) { begin(c.Control()) })
	var poll func()
	poll = func() {
		over := false
		if n.Do(func(c *core.Core) { over = c.Handover().Over }); !over {
			n.world.After(20*ms, poll)
			return
		}
		n.Do((*core.Core).Farewell)
		n.Part()
		n.world.After(away, n.Start)
	}
	poll()
}

// endSendersAmidPlans has senders end just before their nodes restart, leave together or sleep. No machine fails, so the outcome is exact:
// a ring that is lost gets one verdict, and stores that finish cost no doubt.
func endSendersAmidPlans(seed uint64) error {
	timeouts := Timeouts
	timeouts.Pending = 2 * briefPending
	w := New(Options{Seed: seed, Nodes: 3, Shards: 2, Timeouts: timeouts, Log: seedLog()})
	if err := w.Found(raceRules); err != nil {
		return err
	}
	for range 4 {
		w.AddNode(false)
	}
	lossy, gateways := seed%2 == 0, w.Nodes[3:]
	settle := func() {
		w.RunUntil(time.Minute, func() bool {
			return w.Healthy() && !slices.ContainsFunc(gateways, func(n *Node) bool { return !n.Ready() })
		})
	}
	var lost []*Sender
	var asked []*asking
	for i := range 4 {
		settle()
		order := shuffled(w.Rand, slices.Clone(gateways))
		n, name := order[0], fmt.Sprint("?spool ", i%2)
		if lossy {
			name = fmt.Sprint("shop.", i)
		}
		sender := w.NewSender(name, n)
		sender.Bound = n
		w.Run(w.Between(time.Second, 2*time.Second))
		for _, other := range order[1:][:w.Rand.IntN(4)] { // others stand in for its heirs meanwhile
			other.stopOnPlan((*control.Control).Restart, w.Between(0, 2*time.Second))
			w.Run(3 * time.Second)
			settle()
		}
		sleeps := lossy && w.chance(0.3)
		if n.Pause(sleeps); lossy {
			sender.Kill()
			lost = append(lost, sender)
		} else {
			sender.Finish()
		}
		w.Run(w.Between(0, pick(w.Rand, 50*ms, time.Second)))
		switch {
		case sleeps:
			w.Run(2 * timeouts.Pending)
			n.Pause(false)
		case w.chance(0.3):
			n.stopOnPlan((*control.Control).Restart, w.Between(0, 2*time.Second))
		default:
			for _, leaver := range slices.Backward(order[:1+w.Rand.IntN(len(order))]) {
				leaver.stopOnPlan((*control.Control).Leave, time.Hour)
				w.Run(w.Between(0, 40*ms))
			}
		}
		for range 12 {
			asked = append(asked, w.askAll(w.Nodes[0], func(*asking) {}))
			w.Run(time.Second)
		}
		for k, gone := range gateways {
			if gone.Core == nil {
				gateways = slices.Clone(gateways)
				gateways[k] = w.AddNode(false)
			}
		}
	}
	for range 40 { // a stand-in keeps its copy for half a minute
		asked = append(asked, w.askAll(w.Nodes[0], func(*asking) {}))
		w.Run(time.Second)
	}
	w.Run(timeouts.Pending)
	for _, sender := range lost {
		if got := w.lossesOf(sender.Name); len(got) != 1 {
			w.Failf("%s has %d verdicts for one loss: %+v", sender.Name, len(got), got)
		}
	}
	for _, a := range asked {
		if !lossy && a.hearing != cluster.AllHeard {
			w.Failf("no sender was lost, and yet the hearing of %v is %v", a.began, a.hearing)
		}
	}
	return w.Err()
}

func TestRandomPlansForgetNoSenderAndReviveNone(t *testing.T) {
	eachSeed(t, max(2, *seeds/40), endSendersAmidPlans)
}

func TestAnEndAtOneNodeDoesNotExcuseALaterLossAtAnother(t *testing.T) {
	s := raceStage(t)
	first := s.NewSender("?spool", s.home)
	s.emitAndWait(first)
	first.Finish()
	s.Run(2 * time.Second)
	second := s.NewSender("?spool", s.followingSpare())
	s.Run(2 * time.Second)
	second.Kill()
	s.wantHearing(cluster.NeverHeard, Timeouts.Pending+5*time.Second)
}

func TestAnAnswerThatAStoppingNodeHasRefusedHoldsItsKeyForTheWholeLease(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{500 * ms, time.Hour} {
		t.Run(fmt.Sprint("away for ", away), func(t *testing.T) {
			s := raceStage(t)
			n := s.followingSpare()
			s.putRules("{entity: " + Entity + ", rules: [{name: answered, when: ask, expect: answer, within: 300ms}]}")
			s.handOver(n, (*control.Control).Restart)
			s.ack(s.home, askEvent)
			n.Refuse(0, answerEvent)
			n.Do((*core.Core).Farewell)
			n.Kill()
			s.After(away, n.Start)
			s.Run(5 * time.Second)
			s.ack(s.home, answerEvent)
			if err := s.noneOverdue(t); err != nil {
				t.Error(err)
			}
		})
	}
}
