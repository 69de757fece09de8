package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

// asking is a time for which some node wants everybody heard.
type asking struct {
	at, began time.Duration // in cluster time, and in the world's
	hearing   cluster.Hearing
	endedAt   time.Duration
}

// askAll has a node ask again and again whether all have been heard past now, until it knows. A nil node stands for any.
func (w *World) askAll(n *Node, done func(*asking)) *asking {
	a := &asking{at: never, began: w.Now}
	var look func()
	look = func() {
		if a.hearing != cluster.Unheard {
			return
		}
		w.After(100*ms, look)
		asked := n
		if asked == nil {
			asked = w.AnyReady()
		}
		if asked == nil || !asked.Ready() {
			return
		}
		asked.Do(func(c *core.Core) {
			if a.at == never {
				a.at, a.began = asked.clusterTime(), w.Now
			}
			if hearing := c.Hearing(Entity, "k", a.at); a.hearing == cluster.Unheard && hearing != cluster.Unheard {
				a.hearing, a.endedAt = hearing, w.Now
				done(a)
			}
		})
	}
	look()
	return a
}

// troubledSender emits, and is cut off, moved, killed or finished at random.
type troubledSender struct {
	*Sender
	emitted []time.Duration
	died    bool
}

func (s *troubledSender) act(w *World, until time.Duration, mayDie bool) {
	if w.Now > until || s.ended {
		s.Cut = false
		return
	}
	switch roll := w.Rand.IntN(100); {
	case roll < 6:
		s.Cut = !s.Cut
	case roll < 10 && !s.Cut && s.Bound == nil:
		s.Move(w.AnyReady())
	case roll < 14 && !s.Cut:
		s.Leave()
	case roll < 15 && mayDie:
		s.Kill()
		s.died = true
		return
	case roll < 17 && !s.Cut && s.Holds() == 0 && s.Node() != nil && s.Node().Ready():
		s.Finish()
		return
	default:
		s.emitted = append(s.emitted, w.Now)
		s.Emit(ev(s.Name, "x", "s", uint64(len(s.emitted))))
	}
	w.After(w.Between(0, 400*ms), func() { s.act(w, until, mayDie) })
}

// callRolls has senders and nodes fail, and checks that whenever all are said to be heard past a time, no sender holds or has lost an earlier event.
func callRolls(seed uint64) error {
	random := rand.New(rand.NewPCG(seed, 3))
	w := New(Options{Seed: seed, Nodes: pick(random, 3, 3, 4, 5, 8, 20), Shards: pick(random, 1, 4), Timeouts: Timeouts, Log: seedLog()})
	if err := w.Found(raceRules); err != nil {
		return err
	}
	var senders []*troubledSender
	for i := range 8 {
		s := &troubledSender{Sender: w.NewSender(fmt.Sprint("s", i), w.AnyReady())}
		if senders = append(senders, s); i%2 == 0 {
			s.Bound = s.Node()
		}
	}
	w.Run(time.Second)
	for _, s := range senders {
		s.act(w, w.Now+faultSpan, seed%2 == 0)
	}
	check := func(a *asking) {
		for _, s := range senders {
			if a.hearing == cluster.AllHeard && s.Holds() > 0 && s.emitted[s.held[0].number] < a.began {
				w.Failf("all are heard past %v, while %s has an event from %v", a.began, s.Name, s.emitted[s.held[0].number])
			}
		}
	}
	var asked []*asking
	for range 40 {
		w.After(w.Between(0, faultSpan), func() { asked = append(asked, w.askAll(nil, check)) })
	}
	(&storm{world: w, keepsDisks: true}).blow()
	if !w.RunUntil(3*Timeouts.Pending, func() bool { return !slices.ContainsFunc(asked, func(a *asking) bool { return a.endedAt == 0 }) }) {
		w.Failf("some time is neither heard nor given up: %s", w.describe())
	}
	w.Run(Timeouts.Pending + 2*time.Second)
	last := w.askAll(nil, func(*asking) {})
	if w.Run(Timeouts.Pending + 5*time.Second); last.hearing == cluster.NeverHeard { // a silent stream is given up only after a roll
		last = w.askAll(nil, func(*asking) {})
		w.Run(5 * time.Second)
	}
	if last.hearing != cluster.AllHeard {
		w.Failf("a later time is %v", last.hearing)
	}
	return w.Err()
}

func TestRandomFaultsLeaveNoEventBehindARollCall(t *testing.T) {
	eachSeed(t, max(1, *seeds/10), callRolls)
}

func (w *World) announce(connector rulebook.Connector) bool {
	stored := false
	w.AnyReady().Do(func(c *core.Core) { c.Control().Announce(connector, func(_ uint64, err error) { stored = err == nil }) })
	return w.RunUntil(time.Minute, func() bool { return stored })
}

// The store goes on filling while its sender is away, which is mostly for longer than any node waits for a sender.
func TestRandomFaultsLeaveNoEventInAListedStore(t *testing.T) {
	eachSeed(t, max(1, *seeds/30), func(seed uint64) error {
		w := New(Options{Seed: seed, Nodes: 3 + int(seed%3), Shards: 4, Timeouts: Timeouts, Log: seedLog()})
		database := rulebook.Connector{Name: "db.0123abcd", Outbox: true}
		if err := w.Found(raceRules); err != nil || !w.announce(database) {
			return errors.Join(err, errors.New("the database is not listed"))
		}
		s := &troubledSender{Sender: w.NewSender(database.Store(), w.AnyReady())}
		ask := func() *asking {
			return w.askAll(nil, func(a *asking) {
				if a.hearing == cluster.AllHeard && s.Holds() > 0 && s.emitted[s.held[0].number] < a.began {
					w.Failf("all are heard past %v, while the store has an event from %v", a.began, s.emitted[s.held[0].number])
				}
			})
		}
		w.Run(time.Second)
		s.Leave()
		s.Cut = true
		away := w.Between(Timeouts.Pending/2, 2*Timeouts.Pending)
		for range 20 {
			w.After(w.Between(0, away), func() {
				s.emitted = append(s.emitted, w.Now)
				s.Emit(ev("k", "x", "s", uint64(len(s.emitted))))
				w.After(ms, func() { ask() })
			})
		}
		w.After(away, func() { s.Cut = false })
		w.Run(max(away-w.Between(0, faultSpan), 0))
		(&storm{world: w, keepsDisks: true}).blow()
		w.Run(Timeouts.Pending + faultSpan)
		if seed%2 == 0 { // it is gone for good, and the operator says so
			s.Kill()
			w.Run(Timeouts.Pending + 5*time.Second)
			w.announce(rulebook.Connector{Name: database.Name})
		}
		last := ask()
		if w.Run(5 * time.Second); last.hearing != cluster.AllHeard {
			w.Failf("a later time is %v", last.hearing)
		}
		return w.Err()
	})
}

// rollStage has a sender at a node with no shard.
func rollStage(t *testing.T) (*stage, *Sender) {
	t.Helper()
	s := raceStage(t)
	sender := s.NewSender("shop.1", s.followingSpare())
	s.Run(time.Second)
	return s, sender
}

// wantHearing asks the home, and waits for so long at most.
func (s *stage) wantHearing(want cluster.Hearing, within time.Duration) {
	s.t.Helper()
	s.awaitHearing(s.askAll(s.home, func(*asking) {}), want, within)
}

func (s *stage) awaitHearing(a *asking, want cluster.Hearing, within time.Duration) {
	s.t.Helper()
	if s.RunUntil(within, func() bool { return a.hearing != cluster.Unheard }); a.hearing != want {
		s.t.Fatalf("after %v the hearing is %v, not %v", s.Now-a.began, a.hearing, want)
	}
}

func TestARollCallCostsNothingUntilItIsWanted(t *testing.T) {
	s, sender := rollStage(t)
	if s.Run(time.Minute); sender.Rolls != 0 {
		t.Fatalf("an idle sender has had %d rolls", sender.Rolls)
	}
	s.wantHearing(cluster.AllHeard, 1500*ms)
	sent := s.count(peerproto.KindWatermark)
	for range 1000 {
		s.askAll(s.home, func(*asking) {})
		s.Run(10 * ms)
	}
	s.Run(2 * time.Second)
	rolls := sender.Rolls
	if s.Run(10 * time.Second); rolls > 2*13 || sender.Rolls != rolls || *sent > 22*2*2*len(s.Nodes) {
		t.Errorf("1,000 doubts in 10 s took %d rolls and %d words, and %d rolls followed", rolls, *sent, sender.Rolls-rolls)
	}
}

func TestWhoeverIsAwayIsAwaitedForThePendingTimeout(t *testing.T) {
	t.Parallel()
	restart := func(n *Node) func() {
		n.Kill()
		return n.Start
	}
	for name, fault := range map[string]func(*Sender) (end func()){
		"a sender is cut off": func(s *Sender) func() {
			s.Cut = true
			return func() { s.Cut = false }
		},
		"its machine is cut off": func(s *Sender) func() {
			n := s.Node()
			n.Cut(true, true)
			s.Bound = n
			return func() { n.Cut(false, false) }
		},
		"its node is down": func(s *Sender) func() {
			s.Bound = s.Node()
			return restart(s.Node())
		},
		"its node restarts while it is cut off": func(s *Sender) func() {
			s.Cut = true
			restart(s.Node())()
			return func() { s.Cut = false }
		},
		"its node leaves while it is cut off": func(s *Sender) func() {
			s.Cut = true
			s.Node().Leave()
			return func() { s.Cut = false }
		},
	} {
		for _, lasts := range []time.Duration{Timeouts.Pending - 5*time.Second, 2 * Timeouts.Pending} {
			t.Run(fmt.Sprint(name, " for ", lasts), func(t *testing.T) {
				s, sender := rollStage(t)
				end := fault(sender)
				sender.Emit(causeEvent)
				a, began := s.askAll(s.home, func(*asking) {}), s.Now
				if lasts > Timeouts.Pending {
					s.awaitHearing(a, cluster.NeverHeard, Timeouts.Pending+5*time.Second)
					s.Run(time.Second)
					s.wantHearing(cluster.AllHeard, 2*time.Second)
					s.Run(began + lasts - s.Now)
					end()
					s.await(10*time.Second, "the event is stored", func() bool { return sender.Holds() == 0 })
					s.wantHearing(cluster.AllHeard, 10*time.Second)
					if s.home.Core.Hearing(Entity, "k", a.at) != cluster.NeverHeard {
						t.Error("the time that was given up is forgotten")
					}
					return
				}
				s.awaitHearing(a, cluster.Unheard, lasts)
				end()
				if s.awaitHearing(a, cluster.AllHeard, 10*time.Second); sender.Holds() > 0 || len(s.Vanished) > 0 {
					t.Errorf("the sender holds %d events, and %q have vanished", sender.Holds(), s.Vanished)
				}
			})
		}
	}
}

func TestASenderThatMovesOrFinishesIsNotAwaited(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*stage, *Sender){
		"it finishes":                 func(_ *stage, s *Sender) { s.Finish() },
		"it leaves a silent stream":   func(st *stage, s *Sender) { s.Move(st.witness) },
		"it ends its stream":          func(st *stage, s *Sender) { s.Leave(); s.Move(st.witness) },
		"it finishes at another node": func(st *stage, s *Sender) { s.Move(st.witness); s.Finish() },
		"its node leaves":             func(_ *stage, s *Sender) { s.Node().Leave() },
		"a repeat of it ends after it has finished": func(st *stage, s *Sender) {
			n := s.Node()
			s.Finish()
			st.NewSender(s.Name, n).Kill()
		},
		"it finishes while its node is down": func(st *stage, s *Sender) {
			n := s.Node()
			n.Kill()
			s.Move(st.witness)
			s.Finish()
			st.Run(2 * time.Second)
			n.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, sender := rollStage(t)
			change(s, sender)
			s.wantHearing(cluster.AllHeard, 8*time.Second)
			s.Run(2 * Timeouts.Pending)
			if s.wantHearing(cluster.AllHeard, 1500*ms); len(s.Vanished) > 0 {
				t.Errorf("%q have vanished", s.Vanished)
			}
		})
	}
}

// Its new node can't take it over, since it answers no roll while an event waits.
func TestASenderThatHasMovedIsNotGivenUpWhileItsEventsWait(t *testing.T) {
	s, sender := rollStage(t)
	stalled := true
	s.drop(func(_, _ *Node, kind peerproto.Kind) bool { return stalled && kind == peerproto.KindCommit })
	sender.Leave()
	sender.Bound = s.witness
	sender.Move(s.witness)
	sender.Emit(askEvent)
	at := s.home.clusterTime()
	s.Run(2 * Timeouts.Pending)
	stalled = false
	if s.wantHearing(cluster.AllHeard, 10*time.Second); len(s.Vanished) > 0 || s.home.Core.Hearing(Entity, "k", at) != cluster.AllHeard {
		t.Errorf("%q have vanished, and the hearing is %v", s.Vanished, s.home.Core.Hearing(Entity, "k", at))
	}
}

func TestASenderThatDiesIsReportedThoughNothingIsInDoubt(t *testing.T) {
	s, sender := rollStage(t)
	sender.Kill()
	if s.Run(Timeouts.Pending - time.Second); len(s.Vanished) > 0 {
		t.Fatal("it is given up early")
	}
	at := s.home.clusterTime()
	if s.Run(Timeouts.Pending); !slices.Equal(s.Vanished, []string{sender.Name}) {
		t.Errorf("%q have vanished", s.Vanished)
	}
	for _, n := range s.Nodes {
		n.PowerOff()
		n.Start()
	}
	s.await(time.Minute, "the cluster is healthy", s.Healthy)
	if s.wantHearing(cluster.AllHeard, 10*time.Second); s.home.Core.Hearing(Entity, "k", at) != cluster.NeverHeard {
		t.Error("a restart has ended the doubt")
	}
}

// It dies with an event while every node is down. If it began in that time, it has never reached one.
func TestASenderThatDiesDuringAnOutageIsMissed(t *testing.T) {
	t.Parallel()
	knownOnlyWith(t, "all are heard", func(t *testing.T, beganInIt bool) error {
		s := raceStage(t)
		var sender *Sender
		if !beganInIt {
			sender = s.NewSender("shop.1", s.witness)
		}
		s.Run(time.Second)
		for _, n := range s.Nodes {
			n.PowerOff()
		}
		if s.Run(time.Second); beganInIt {
			sender = s.NewSender("shop.1", s.AnyReady())
		}
		sender.Emit(causeEvent)
		s.Run(time.Second)
		sender.Kill()
		for _, n := range s.Nodes {
			n.Start()
		}
		s.await(time.Minute, "the cluster is healthy", s.Healthy)
		if (sender.knownAt == never) != beganInIt {
			t.Errorf("it first reached a node at %v", sender.knownAt)
		}
		a, limit := s.askAll(s.home, func(*asking) {}), Timeouts.Pending+5*time.Second
		if s.RunUntil(limit, func() bool { return a.hearing != cluster.Unheard }); a.hearing == cluster.AllHeard {
			return errors.New("all are heard, so doubt settles without its event")
		}
		s.awaitHearing(a, cluster.NeverHeard, 0)
		return nil
	})
}

// Each lives for less than a round, and none ever answers a roll.
func TestShortLivedSendersDoNotKeepAllFromBeingHeard(t *testing.T) {
	s := raceStage(t)
	for i := range 200 {
		s.After(time.Duration(i)*20*ms, func() { s.After(45*ms, s.NewSender(fmt.Sprint("job.", i), s.witness).Finish) })
	}
	s.Run(time.Second)
	s.wantHearing(cluster.AllHeard, 1500*ms)
}

func TestARollThatASenderPassesOverIsRepeated(t *testing.T) {
	s, sender := rollStage(t)
	sender.Cut = true
	a := s.askAll(s.home, func(*asking) {})
	s.Run(2 * time.Second)
	sender.Cut, sender.stream.roll = false, 0
	s.awaitHearing(a, cluster.AllHeard, 3*time.Second)
}

// Only the lost disk had the senders' names. One of them lives, and goes to another node.
func TestASenderThatIsLostWithItsNodeIsReported(t *testing.T) {
	t.Parallel()
	for name, returns := range map[string]bool{"the node stays away": false, "it returns with an empty disk": true} {
		t.Run(name, func(t *testing.T) {
			s, sender := rollStage(t)
			n := sender.Node()
			survivor := s.NewSender("shop.2", n)
			s.Run(2 * time.Second)
			n.PowerOff()
			sender.Kill()
			if survivor.Move(s.witness); returns {
				n.Disk = Image{}
				n.Start()
			}
			if s.Run(Timeouts.Pending - time.Second); len(s.Vanished) > 0 {
				t.Fatal("it is given up early")
			}
			if s.Run(2 * Timeouts.Pending); !slices.Equal(slices.Compact(s.Vanished), []string{sender.Name}) {
				t.Errorf("%q have vanished", s.Vanished)
			}
		})
	}
}

// The disk took the sender's name along. That must not end the wait which the sender would have had.
func TestNoDoubtSettlesPastACutOffSenderWhoseNodeHasLostItsDisk(t *testing.T) {
	s, sender := rollStage(t)
	n := sender.Node()
	s.Run(2 * time.Second)
	sender.Cut = true
	n.PowerOff()
	n.Disk = Image{}
	n.Start()
	s.Run(5 * time.Second)
	sender.Emit(causeEvent)
	s.wantHearing(cluster.NeverHeard, Timeouts.Pending+5*time.Second)
	s.Run(Timeouts.Pending)
	s.wantHearing(cluster.AllHeard, 2*time.Second)
}

// Most voters are lost or a restore is declared, and the operator takes long over each step. Some senders die meanwhile.
func TestSilenceCountsOnlyWhileASenderCouldBeHeard(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, random := newStage(t, 3+2*int(seed%2), 1), rand.New(rand.NewPCG(seed, 4))
			some := func() time.Duration { return time.Duration(random.Int64N(int64(2 * Timeouts.Pending))) }
			var living []*Sender
			var dead []string
			for i := range 2 * len(s.Nodes) {
				sender := s.NewSender(fmt.Sprint("shop.", i), s.Nodes[i/2])
				if i%2 == 1 && seed%4 < 2 {
					dead = append(dead, sender.Name)
					s.After(3*time.Second+some()/2, sender.Kill)
					continue
				}
				living = append(living, sender)
				s.After(3*time.Second+some(), func() { sender.Emit(ev(sender.Name, "x", "s", 1)) })
			}
			s.Run(2 * time.Second)
			if s.LeavesRulesUnconfirmed = true; seed < 4 {
				s.home.Do(func(c *core.Core) { c.Control().DeclareRestore(0, func(error) {}) })
			} else {
				destroy(s.Nodes[len(s.Nodes)/2:]...)
				s.Run(some())
				for _, n := range s.Nodes[len(s.Nodes)/2:] {
					n.Start()
				}
				s.recoverAt(s.Nodes[0])
			}
			s.Run(Timeouts.Pending + some())
			s.LeavesRulesUnconfirmed = false
			s.Run(2 * Timeouts.Pending)
			if slices.Sort(s.Vanished); !slices.Equal(slices.Compact(s.Vanished), dead) {
				t.Errorf("%q have vanished, and %q have died", s.Vanished, dead)
			}
			for _, sender := range living {
				if sender.Holds() > 0 {
					t.Errorf("%s still holds its event", sender.Name)
				}
			}
		})
	}
}

// It lives, and holds an event that the doubt depends on.
func TestDoubtWaitsForASenderThatIsRefusedUntilTheRulesAreConfirmed(t *testing.T) {
	s, sender := rollStage(t)
	s.LeavesRulesUnconfirmed = true
	s.home.Do(func(c *core.Core) { c.Control().DeclareRestore(0, func(error) {}) })
	s.awaitReset()
	s.Run(time.Second)
	sender.Emit(causeEvent)
	s.Run(2 * Timeouts.Pending)
	sender.Cut, s.LeavesRulesUnconfirmed = true, false
	a := s.askAll(s.home, func(*asking) {})
	s.awaitHearing(a, cluster.Unheard, Timeouts.Pending-5*time.Second)
	sender.Cut = false
	if s.awaitHearing(a, cluster.AllHeard, 5*time.Second); sender.Holds() > 0 {
		t.Error("all are heard, while the sender holds its event")
	}
}

func TestAProcessThatVanishesWhileShardsMarkKeepsItsServiceAndTime(t *testing.T) {
	s := raceStage(t)
	s.restoreInPlace()
	s.await(time.Minute, "the cluster is healthy", s.Healthy)
	notice := event.Vanished("shop.1", time.Unix(0, 0))
	s.home.Do(func(c *core.Core) {
		c.Submit(request.Batch{Events: []event.Event{notice}, Sink: eventSink{answer: func(request.Result) {}}})
	})
	s.Run(2 * Timeouts.Pending)
	all, err := s.ReadAll()
	if err != nil || len(all) != 1 || all[0].Reason != verdict.Dropped || !strings.Contains(all[0].Message, "shop, last heard at 1970") {
		t.Errorf("the verdicts are %+v (%v)", all, err)
	}
}
