package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/verify/known"
)

// outcomesOf returns those of a key's verdicts under a rule.
func (s *stage) outcomesOf(key, rule string) (outcomes []verdict.Outcome) {
	s.t.Helper()
	all, err := s.ReadAll()
	if err != nil {
		s.t.Fatal(err)
	}
	for _, v := range all {
		if v.Key == key && v.Rule == rule {
			outcomes = append(outcomes, v.Outcome)
		}
	}
	return outcomes
}

func differs(got, want any) error {
	if fmt.Sprint(got) != fmt.Sprint(want) {
		return fmt.Errorf("got %v, want %v", got, want)
	}
	return nil
}

func TestARestoreOfOlderRulesTurnsNoViolationIntoAPass(t *testing.T) {
	t.Parallel()
	const limit = "entity: %s\nrules: [{name: r, when: a as p, assert: p.n <= %d}]\n"
	s := newStage(t, 3, 1)
	s.putRules(fmt.Sprintf(limit, Entity, 1))
	backup := s.snapshots()
	s.putRules(fmt.Sprintf(limit, Entity, 0))
	s.ack(s.home, ev("k", "a", "s", 1))
	first := s.outcomesOf("k", "r")
	s.LeavesRulesUnconfirmed = true
	s.restartAll(backup, true)
	s.restartAll(nil, false)
	acked := false
	s.Send(s.home, ev("k", "a", "s", 1), func(request.Result) { acked = true })
	if s.Run(10 * time.Second); acked {
		t.Fatal("the event is judged by rules that nobody has confirmed")
	}
	s.putRules(fmt.Sprintf(limit, Entity, 0))
	s.LeavesRulesUnconfirmed = false
	s.await(time.Minute, "the event is acknowledged", func() bool { return acked })
	if err := differs(s.outcomesOf("k", "r"), first); err != nil {
		t.Error(err)
	}
}

func TestARemovedEntitysRetentionShortensNoRestartsGrace(t *testing.T) {
	t.Parallel()
	keepsSeat := func(removed ...cluster.Retention) error {
		timeouts := Timeouts
		timeouts.Retain = 20 * time.Second
		s := stageOn(t, New(Options{Seed: 1, Nodes: 4, Shards: 1, Timeouts: timeouts}))
		const text = "entity: " + Entity + "\nends: [end]\nrules: [{name: r, when: a, require: b}]\n"
		s.putRules(text+"---\nentity: probe\nrules: []\n", removed...)
		s.putRules(text)
		load := func(seconds int) {
			for range seconds {
				s.ack(s.home, ev(fmt.Sprint(s.Now), "end", "s", 1))
				s.Run(time.Second)
			}
		}
		load(27)
		s.stopForRestart(s.backup)
		if load(15); !s.keeps(s.backup) {
			return errors.New("the node has lost its seat")
		}
		return nil
	}
	if err := keepsSeat(); err != nil {
		t.Fatal(err)
	}
	if err := keepsSeat(cluster.Retention{Entity: "probe", Retain: time.Second}); err != nil {
		t.Fatal(err)
	}
}

// A member that is not the home does not learn whose verdicts an entry sheds.
func TestARemovedEntitysRetentionShortensNoGraceAtANewHome(t *testing.T) {
	t.Parallel()
	keepsSeat := func(removed ...cluster.Retention) error {
		timeouts := Timeouts
		timeouts.Retain = 20 * time.Second
		sizes := env.Sizes{Cuts: monitor.CutSizes{Recent: 8, Idle: 1, Facts: 100, Open: 100}}
		k := &endlessKey{stage: stageOn(t, New(Options{Seed: 1, Nodes: 4, Shards: 1, Timeouts: timeouts, Sizes: sizes}))}
		k.putRules(Rules+"---\nentity: probe\nrules: []\n", removed...)
		k.putRules(Rules)
		load := func(seconds int) {
			for range seconds {
				k.goOn(3)
				k.Run(time.Second)
			}
		}
		load(40)
		k.stopForRestart(k.witness)
		if load(12); !k.keeps(k.witness) {
			t.Fatal("the node has lost its seat under the first home")
		}
		k.suspend(k.home, 1500*ms)
		if k.Run(2 * time.Second); !k.keeps(k.witness) {
			return errors.New("the node has lost its seat")
		}
		return nil
	}
	if err := keepsSeat(); err != nil {
		t.Fatal(err)
	}
	known.Bug(t, keepsSeat(cluster.Retention{Entity: "probe", Retain: time.Second}), "has lost its seat")
}

func TestAHomeThatWasPausedCountsNoVerdictTwice(t *testing.T) {
	t.Parallel()
	var broken error
	for after := time.Duration(0); after < 20*ms && broken == nil; after += ms / 4 {
		s := newStage(t, 3, 1)
		acked := s.insist([]*Node{s.backup}, ev("k", "c", "s", 1))
		s.Run(after)
		s.suspend(s.home, 1500*ms)
		s.await(time.Minute, "the event is acknowledged", acked)
		s.Run(3 * time.Second)
		var counted uint64
		for _, n := range s.Nodes {
			n.Do(func(c *core.Core) {
				for _, count := range c.Stats().Verdicts {
					counted += count
				}
			})
		}
		s.Run(100 * ms)
		broken = differs(counted, 2)
	}
	known.Bug(t, broken, "got 4, want 2")
}
