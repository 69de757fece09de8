package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/short"
)

// The event of these tests passes the first rules, and violates the second, which the loss takes away.
var (
	laxRules    = fmt.Sprintf(limitRules, Entity, 1)
	strictRules = fmt.Sprintf(limitRules, Entity, 0)
)

const limitRules = "entity: %s\nrules: [{name: r, when: a as p, assert: p.n <= %d}]\n"

// wantViolatedOnceConfirmed requires that a key gets no verdict until the strict rules are back, and then the one that it had.
func (s *stage) wantViolatedOnceConfirmed(n *Node, key string) {
	s.t.Helper()
	acked := false
	s.Send(n, ev(key, "a", "s", 1), func(request.Result) { acked = true })
	s.Run(30 * time.Second)
	if got := s.outcomesOf(key, "r"); acked || len(got) > 0 {
		s.t.Fatalf("rules that nobody has confirmed have given %v (acknowledged: %v)", got, acked)
	}
	s.putRules(strictRules)
	s.LeavesRulesUnconfirmed = false
	s.await(time.Minute, "the event is acknowledged", func() bool { return acked })
	if err := differs(s.outcomesOf(key, "r"), []verdict.Outcome{verdict.Violated}); err != nil {
		s.t.Error(err)
	}
}

// recoverAfterRefusing cuts two nodes off, has the first refuse an event some time later, and recovers them without the others.
func (s *stage) recoverAfterRefusing(rules string, wait time.Duration, survivors ...*Node) {
	s.t.Helper()
	s.putRules(rules)
	s.Net.Blocked = func(from, to *Node, _ []byte) bool {
		return slices.Contains(survivors, from) != slices.Contains(survivors, to)
	}
	s.Run(wait)
	s.expect(s.submit(survivors[0], ev("k", "a", "s", 1)), request.Retry)
	destroy(slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return slices.Contains(survivors, n) })...)
	s.LeavesRulesUnconfirmed = true
	s.recoverAt(survivors[0])
}

// A host keeps a copy of the event. A home could also have logged it.
func TestARefusedEventWaitsForTheRulesAfterARecovery(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]int{"the home survives": 0, "the home is lost": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 5, 1)
			n := s.members()[first]
			s.recoverAfterRefusing(laxRules, 3*time.Second, n, s.members()[first+1])
			s.wantViolatedOnceConfirmed(n, "k")
		})
	}
}

// The lost machines may have committed that entry, so it stays. They may also have judged its event by the strict rules.
func TestAnEventThatAHomeLoggedAsItWasCutOffDoesNotPass(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.recoverAfterRefusing(laxRules, 0, s.home, s.backup)
	for range 2 {
		s.Run(5 * time.Second)
		if err := differs(s.outcomesOf("k", "r"), []verdict.Outcome{verdict.Inconclusive}); err != nil {
			t.Fatal(err)
		}
		s.putRules(strictRules)
		s.LeavesRulesUnconfirmed = false
		acked := false
		s.Send(s.home, ev("k", "a", "s", 1), func(request.Result) { acked = true })
		s.await(time.Minute, "the event is acknowledged", func() bool { return acked })
	}
}

// The hosts still have a view from before the declaration, so only the home can stop them. Several make it fold their events itself.
func TestHostsThatHaveNotHeardOfARestoreGetNothingJudged(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, 3} {
		t.Run(fmt.Sprint(count, " hosts"), func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 12, 1)
			s.putRules(laxRules)
			s.ack(s.home, ev("k", "b", "s", 1))
			hosts := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return s.votes(n) || slices.Contains(s.members(), n) })[:count]
			s.hold(func(_, to *Node, frame []byte) bool {
				return slices.Contains(hosts, to) && frame[0] == peerproto.Control
			})
			s.LeavesRulesUnconfirmed = true
			s.home.Do(func(c *core.Core) { c.Control().DeclareRestore(0, func(error) {}) })
			s.awaitReset()
			for seq := range uint64(20) {
				for _, n := range hosts {
					s.submit(n, ev("k", "a", n.Name, seq+1))
				}
				s.Run(100 * ms)
			}
			if hosts[0].Core.View().AwaitsConfirmation() {
				t.Fatal("the hosts have heard of the restore")
			}
			s.Net.Blocked = nil
			s.Run(5 * time.Second)
			if got := s.outcomesOf("k", "r"); len(got) > 0 {
				t.Errorf("rules that nobody has confirmed have given %v", got)
			}
		})
	}
}

func TestARestoreThatACursorShowsHasTheRulesConfirmedOnce(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 4)
	s.putRules(laxRules)
	backup := s.snapshots()
	s.putRules(strictRules)
	s.ack(s.home, ev("k", "a", "s", 1))
	cursor := s.cursorAtEnd()
	s.LeavesRulesUnconfirmed = true
	s.restartAll(backup, false)
	s.showCursor(cursor)
	s.wantViolatedOnceConfirmed(s.home, "k")

	s.LeavesRulesUnconfirmed = true
	s.restartAll(nil, false)
	s.showCursor(cursor)
	s.ack(s.home, ev("later", "a", "s", 1))
}

// The shard goes on from no tables, so the entry comes by a handover: from a machine that returns, or from a spare's log.
func TestAnUndecidedPassIsNotHandedOver(t *testing.T) {
	t.Parallel()
	for name, spareSurvives := range map[string]bool{"the home returns": false, "a spare survives": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := stageOfNine(t)
			s.putRules(laxRules)
			s.ack(s.home, ev("decided", "a", "s", 1))
			s.Run(2 * time.Second)
			apart := []*Node{s.home, s.spares[0]}
			s.Net.Blocked = func(from, to *Node, _ []byte) bool { return slices.Contains(apart, from) != slices.Contains(apart, to) }
			s.submit(s.home, ev("k", "a", "s", 1))
			s.Run(300 * ms)
			destroy(s.backup, s.witness, s.spares[1])
			if s.home.PowerOff(); !spareSurvives {
				destroy(s.spares[0])
			}
			s.Net.Blocked = nil
			s.Run(5 * time.Second)
			s.recoverAt(s.AnyReady())
			if !spareSurvives {
				s.home.Start()
				s.rejoin(nil) // the lost machines may have been most voters
			}
			s.Run(30 * time.Second)
			if got := s.outcomesOf("k", "r"); slices.Contains(got, verdict.Satisfied) {
				t.Errorf("the undecided entry has given %v", got)
			}
			if got := s.outcomesOf("decided", "r"); !spareSurvives && !slices.Contains(got, verdict.Satisfied) {
				t.Errorf("the decided entry has given %v", got)
			}
		})
	}
}

// A home logs timely answers behind a cut, while the others publish their timeouts. Those are then lost, in any number.
func TestRandomRecoveriesTurnNoTimeoutIntoAPass(t *testing.T) {
	t.Parallel()
	for seed := range max(1, *seeds/short.Or[uint64](60, 20)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := stageOn(t, New(Options{Seed: *firstSeed + seed, Nodes: 9, Shards: 1, Timeouts: Timeouts}))
			s.putRules(raceRules)
			const keys = 10
			for key := range keys {
				s.ack(s.home, ev(fmt.Sprint(key), "ask", "asker", 1))
			}
			apart := append([]*Node{s.home}, shuffled(s.Rand, slices.Concat(s.spares, s.others))[:1]...)
			s.Net.Blocked = func(from, to *Node, _ []byte) bool { return slices.Contains(apart, from) != slices.Contains(apart, to) }
			for key := range keys {
				s.After(s.Between(0, time.Second), func() { s.submit(pick(s.Rand, apart...), ev(fmt.Sprint(key), "answer", "asker", 2)) })
			}
			reader := s.follow(s.backup)
			s.await(time.Minute, "the timeouts are published", func() bool { return len(reader.Verdicts) == keys })

			view := s.backup.Core.View()
			for _, n := range s.Nodes {
				switch n.Exited = func(error) {}; {
				case slices.Contains(apart, n):
					if s.chance(0.5) {
						n.PowerOff()
						s.After(s.Between(0, []time.Duration{time.Second, 40 * time.Second}[seed%2]), n.Start)
					}
				case seed%2 == 0 || view.Shards[0].Member(n.Core.Control().Self()) != nil:
					destroy(n)
				}
			}
			s.Net.Blocked = nil
			s.Run(5 * time.Second)
			s.recoverAt(s.running()[0])
			all, err := s.ReadAll()
			if err != nil || slices.ContainsFunc(all, func(v verdict.Verdict) bool { return v.Outcome == verdict.Satisfied }) {
				t.Errorf("the verdicts are %v (%v)", all, err)
			}
		})
	}
}

// The host left them out of its pass, and the replica that retracts that has no rules.
func TestARetractedPassHasItsRulesAnnotations(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.recoverAfterRefusing(strings.Replace(laxRules, "name: r,", "name: r, annotations: {runbook: here},", 1), 0, s.home, s.backup)
	s.Run(5 * time.Second)
	all, err := s.ReadAll()
	i := slices.IndexFunc(all, func(v verdict.Verdict) bool { return v.Rule == "r" && v.Reason == verdict.StateLost })
	if err != nil || i < 0 {
		t.Fatalf("the verdicts are %v (%v)", all, err)
	}
	known.Bug(t, differs(all[i].Annotations.Map()["runbook"], "here"), "got , want")
}
