package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

const lifeRules = "entity: " + Entity + `
ends: [end]
rules:
  - {name: bad, when: t, require: x}
  - {name: good, when: t, require: t0}
  - {name: soon, when: s, expect: never-comes, within: 8s}
  - {name: late, when: l, expect: never-comes, within: 2000h}
`

func (s *stage) putRules(text string, entities ...cluster.Retention) {
	s.t.Helper()
	stored := false
	s.AnyReady().Do(func(c *core.Core) { c.PutRules(text, func(_ uint64, err error) { stored = err == nil }, entities...) })
	s.await(clientTimeout, "the rules are stored", func() bool { return stored })
}

func (s *stage) withdraw(n *Node, rule string) {
	s.t.Helper()
	done := false
	n.Do(func(c *core.Core) {
		c.Withdraw(cluster.Withdrawal{Entity: Entity, Rule: rule}, func(_ uint64, err error) { done = err == nil })
	})
	s.await(clientTimeout, "the rule is withdrawn", func() bool { return done })
}

func (s *stage) wantGone(key string) {
	s.t.Helper()
	if m, err := s.lookup(s.AnyReady(), key); !errors.Is(err, request.ErrNotFound) {
		s.t.Fatalf("at %v: %s is still %+v (%v)", s.Now, key, m, err)
	}
}

func TestWithdrawnRuleStopsInEveryVersionAndComesBackOnlyForNewKeys(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.putRules(lifeRules)
	s.ack(s.home, ev("old", "t", "a", 1), ev("old", "s", "a", 2), ev("idle", "l", "a", 1))
	s.putRules("# changed\n" + lifeRules)
	for _, rule := range []string{"bad", "soon", "late", "bad"} {
		s.withdraw(s.witness, rule)
	}
	s.ack(s.backup, ev("between", "t", "a", 1))
	s.putRules("# changed\n" + lifeRules)
	s.ack(s.backup, ev("old", "t", "a", 3), ev("between", "t", "a", 2), ev("new", "t", "a", 1))
	s.Run(20 * time.Second)
	s.wantVerdicts("old bad violated", "old good violated", "old good violated",
		"between good violated", "between good violated", "new bad violated", "new good violated")

	s.Run(2 * s.RetainIdle)
	s.wantGone("idle") // its open instance does not keep it
}

func TestHomeDropsAWithdrawnVerdictThatWasOnItsWay(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.putRules(lifeRules)
	s.ack(s.backup, ev("k", "t0", "a", 1))
	release := s.holdKind(peerproto.KindCommit)
	a := s.submit(s.backup, ev("k", "t", "a", 2))
	s.Run(20 * ms)
	s.withdraw(s.witness, "bad")
	release()
	s.expect(a, request.Acked)
	s.wantVerdicts("k good satisfied")
}

// takeOverUnaware withdraws a rule, and then has the backup lead although it has not heard of that. release tells it.
func (s *stage) takeOverUnaware(rule string) (release func()) {
	s.t.Helper()
	release = s.hold(func(_, to *Node, frame []byte) bool { return to == s.backup && frame[0] == peerproto.Control })
	s.withdraw(s.witness, rule)
	s.home.PowerOff()
	s.backup.Campaign(0)
	s.Run(100 * ms)
	if c := s.backup.Core; len(c.View().Rules) != 2 || c.Stats().Homes != 1 {
		s.t.Fatalf("the backup has version %d of the rules, and leads %d shards", len(c.View().Rules), c.Stats().Homes)
	}
	return release
}

func TestLeaderWithAnOldViewCommitsNoWithdrawnVerdict(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.putRules(lifeRules)
	s.ack(s.backup, ev("k", "t0", "a", 1))
	release := s.takeOverUnaware("bad")
	a := s.submit(s.backup, ev("k", "t", "a", 2))
	s.Run(300 * ms)
	release()
	s.expect(a, request.Acked)
	s.wantVerdicts("k good satisfied")
}

func TestLeaderWithAnOldViewFiresNoWithdrawnDeadline(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.putRules(strings.Replace(lifeRules, "8s", "1s", 1))
	s.ack(s.backup, ev("k", "s", "a", 1))
	release := s.takeOverUnaware("soon")
	s.Run(3 * time.Second) // past the grace of a new leader
	release()
	s.Run(5 * time.Second)
	s.wantVerdicts()
}

func TestCensusOfVersionsSurvivesFailoverAndRestart(t *testing.T) {
	t.Parallel()
	s := newStage(t, 4, 4)
	s.putRules(lifeRules)
	for i := range 30 {
		s.ack(s.home, ev(fmt.Sprint("old", i), "t0", "a", 1))
	}
	s.putRules("# changed\n" + lifeRules)
	s.ack(s.home, ev("new", "t0", "a", 1), ev("old0", "end", "a", 2))
	check := func() {
		t.Helper()
		var got *request.Survey
		s.AnyReady().Do(func(c *core.Core) { c.Calls().Census(func(survey request.Survey) { got = &survey }) })
		s.await(clientTimeout, "the census ends", func() bool { return got != nil })
		if want := fmt.Sprintf("0 map[{%s 2}:29 {%[1]s 3}:1]", Entity); fmt.Sprint(got.Missing, got.Monitors) != want {
			t.Fatalf("got %+v, want %s", got, want)
		}
	}
	check()
	s.home.PowerOff()
	s.Run(10 * time.Second)
	check()
	for _, n := range s.Nodes {
		n.PowerOff()
	}
	for _, n := range s.Nodes {
		n.Start()
	}
	s.Run(20 * time.Second)
	check()
}

func TestEntityKeepsItsOwnRetention(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.putRules(lifeRules+"---\nentity: kept\nrules: []\n---\nentity: plain\nrules: []\n",
		cluster.Retention{Entity: Entity, Retain: 4 * time.Second, RetainIdle: 20 * time.Second}, cluster.Retention{Entity: "kept", Retain: 3 * s.RetainIdle})
	kept, plain := ev("k", "x", "a", 1), ev("k", "x", "a", 1)
	kept.Entity, plain.Entity = "kept", "plain"
	s.ack(s.home, ev("ended", "end", "a", 1), ev("idle", "x", "a", 1), kept, plain)
	exists := func(entity string) (found bool) {
		answered := false
		s.home.Lookup(entity, "k", func(_ request.Monitor, err error) { found, answered = err == nil, true })
		s.await(clientTimeout, "a lookup is answered", func() bool { return answered })
		return found
	}

	s.Run(8 * time.Second)
	s.wantGone("ended")
	s.wantMonitor(s.home, "idle", request.Live, 1)
	s.Run(16 * time.Second)
	s.wantGone("idle")
	s.Run(10 * time.Second) // only the second tombstone is left
	s.ack(s.home, ev("ended", "x", "b", 1), ev("idle", "x", "b", 1))
	s.wantVerdicts("idle * inconclusive expired")
	if !exists("plain") {
		t.Error("another entity's retention was applied")
	}

	s.putRules(lifeRules, cluster.Retention{Entity: Entity})
	s.Run(2 * s.RetainIdle)
	if exists("plain") || !exists("kept") {
		t.Errorf("after the cluster's retention, plain exists: %v, and kept: %v", exists("plain"), exists("kept"))
	}
}

// Users write the longest time that parses to mean for ever.
func TestTheLongestRetentionLeavesATombstone(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.putRules(lifeRules, cluster.Retention{Entity: Entity, Retain: 4 * time.Second, RetainIdle: 2562047 * time.Hour})
	s.ack(s.home, ev("k", "end", "a", 1))
	s.Run(8 * time.Second)
	s.wantGone("k")
	s.ack(s.home, ev("k", "t", "a", 1))
	s.wantVerdicts("k * inconclusive expired")
}

// A home gives birth itself to a key that only a drop filter knows, and to one that comes again after its expiry.
func TestLeaderWithAnOldViewGivesNoBirthOfItsOwn(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.putRules(lifeRules)
	s.ack(s.home, ev("expired", "t0", "a", 1))
	s.expire()
	keys := []string{"dropped", "expired"}
	s.report(dropfilter.SplitReport(Entity, dropfilter.Of(Entity, keys...)))
	s.follow(s.backup) // so its lookups turn to the new leader at once
	release := s.takeOverUnaware("bad")
	for _, key := range keys {
		s.backup.Lookup(Entity, key, func(request.Monitor, error) {})
	}
	s.Run(100 * ms)
	release()
	for _, key := range keys {
		if m, err := s.lookup(s.backup, key); err != nil || m.Status != request.Inconclusive || m.RulesVersion != 3 {
			t.Errorf("%s is %s under version %d of the rules (%v)", key, m.Status, m.RulesVersion, err)
		}
	}
}
