package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/verify/known"
)

func TestRandomFaultsWithAdoptions(t *testing.T) {
	eachSeed(t, max(1, *seeds/6), func(seed uint64) error { return runRules(amendedRules(), seed, seedLog()) })
}

func TestRandomFaultsWithAdoptionsByCrowdedKeys(t *testing.T) {
	eachSeed(t, max(1, *seeds/20), func(seed uint64) error {
		return playCrowds(amendedRules(), Options{Seed: seed, Sizes: env.Sizes{Encoding: monitor.Pieces + monitor.Encoding(seed%2)}})
	})
}

// startPut begins a put of one rule for existing keys.
func (s *stage) startPut(c *core.Core, rule string, done func(uint64, error)) {
	newest := uint64(len(c.View().Rules))
	text := fmt.Appendf(nil, "entity: %s\nrules: [%s]\n", Entity, rule)
	book, err := rulebook.Book{}.With(rulebook.Default, text, rulebook.Revision{Version: newest + 1, ExistingKeys: true}, []string{Entity})
	if err != nil {
		s.t.Fatal(err)
	}
	c.PutRules(string(book.Encode()), done)
}

func (s *stage) putForExistingKeys(rule string) {
	s.t.Helper()
	stored := false
	s.witness.Do(func(c *core.Core) { s.startPut(c, rule, func(_ uint64, err error) { stored = err == nil }) })
	s.await(clientTimeout, "the rules are stored", func() bool { return stored })
}

// keepInTheDark holds the views on their way to a node.
func (s *stage) keepInTheDark(n *Node) (release func()) {
	return s.hold(func(_, to *Node, frame []byte) bool { return to == n && frame[0] == peerproto.Control })
}

var bank = rulebook.Connector{Name: "bank", Unnamed: []rulebook.Unnamed{{Entity: Entity, Type: "paid"}}}

func TestANodeWithAnOldViewJudgesByNoReplacedRule(t *testing.T) {
	t.Parallel()
	const before = "{name: r, when: t, require: paid}"
	for name, c := range map[string]struct {
		change func(*stage)
		event  string
		want   []string
	}{
		"changed": {func(s *stage) { s.putForExistingKeys("{name: r, when: t, forbid: paid}") }, "t", []string{"k r satisfied"}},
		"added":   {func(s *stage) { s.putForExistingKeys(before + ", {name: n, never: u}") }, "u", []string{"k n violated"}},
		"removed": {func(s *stage) { s.putForExistingKeys("") }, "t", nil},
		"announced": {func(s *stage) {
			done := false
			s.witness.Do(func(c *core.Core) { c.Announce(bank, func(err error) { done = err == nil }) })
			s.await(clientTimeout, "the connector is known", func() bool { return done })
		}, "t", []string{"k r inconclusive unsure"}},
	} {
		for _, leads := range []bool{false, true} {
			t.Run(fmt.Sprint(name, leads), func(t *testing.T) {
				s := newStage(t, 5, 1)
				s.putForExistingKeys(before)
				s.ack(s.backup, ev("k", "opened", "a", 1))
				release := s.keepInTheDark(s.backup)
				if c.change(s); leads {
					s.home.PowerOff()
					s.backup.Campaign(0)
					s.Run(100 * ms)
				}
				a := s.submit(s.backup, ev("k", c.event, "a", 2))
				s.Run(300 * ms)
				release()
				s.expect(a, request.Acked)
				s.wantVerdicts(c.want...)
			})
		}
	}
}

func TestADeadlineFiresByNoReplacedRule(t *testing.T) {
	t.Parallel()
	const waits = "{name: %s, when: asked, expect: told, within: %s},"
	s := newStage(t, 3, 1)
	s.putForExistingKeys(fmt.Sprintf(waits+waits, "longer", "3s", "removed", "3s"))
	s.ack(s.backup, ev("answered", "asked", "a", 1), ev("not", "asked", "a", 1))
	s.putForExistingKeys(fmt.Sprintf(waits, "longer", "10s"))
	s.Run(6 * time.Second)
	s.wantVerdicts()
	s.ack(s.backup, ev("answered", "told", "a", 2))
	s.Run(6 * time.Second)
	s.wantVerdicts("answered longer satisfied", "not longer inconclusive overdue")
}

func TestAReplacedRuleEndsMoreInstancesThanOneCommitHolds(t *testing.T) {
	t.Parallel()
	const triggers = 700
	s := newStage(t, 3, 1)
	s.putForExistingKeys("{name: r, when: asked, expect: told, within: 1h}")
	for seq := range uint64(triggers) {
		s.ack(s.backup, ev("k", "asked", strings.Repeat("s", 8000), seq+1))
	}
	s.putForExistingKeys("{name: r, when: asked, expect: said, within: 1h}")
	s.ack(s.backup, ev("k", "asked", "b", 1), ev("k", "said", "b", 2))
	s.wantVerdicts(append(slices.Repeat([]string{"k r inconclusive no_start"}, triggers), "k r satisfied")...)
}

func TestAnAnnouncementOvertakesAPutThatNamesItsVersion(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	var results []error
	s.Node(s.home.Core.Control().Leader()).Do(func(c *core.Core) {
		c.Announce(bank, func(error) {})
		s.startPut(c, "{name: n, never: u}", func(_ uint64, err error) { results = append(results, err) })
	})
	if s.await(clientTimeout, "the put ends", func() bool { return results != nil }); !errors.Is(results[0], request.ErrOvertaken) {
		t.Errorf("the put ended with %v", results[0])
	}
}

// A verdict names only the latest version of its edition, so its explanation needs the key's base.
func TestAKeyKeepsTheBaseOfItsEdition(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.ack(s.backup, ev("k", "a", "a", 1))
	s.putForExistingKeys("{name: n, never: u}")
	s.ack(s.backup, ev("k", "b", "a", 2))
	if m, err := s.lookup(s.home, "k"); err != nil || m.Edition != rulebook.Edition(1, 2) {
		t.Errorf("the key has edition %x (%v)", m.Edition, err)
	}
}

func TestAKeyIsLiveAgainOnceItsEndIsNone(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.ack(s.backup, ev("k", "end", "a", 1))
	s.putForExistingKeys("{name: n, never: u}")
	s.ack(s.backup, ev("k", "b", "a", 2))
	s.JumpClocks(s.Retain * 3 / 2)
	s.Run(time.Minute)
	s.wantMonitor(s.home, "k", request.Live, 2)
}

func TestAShortenedWithinMovesTheDeadlineOfAnIdleKey(t *testing.T) {
	t.Parallel()
	const waits = "{name: r, when: asked, expect: told, within: %s}"
	s := newStage(t, 3, 1)
	s.putForExistingKeys(fmt.Sprintf(waits, "1h"))
	s.ack(s.backup, ev("k", "asked", "a", 1))
	s.putForExistingKeys(fmt.Sprintf(waits, "1s"))
	s.Run(30 * time.Second)
	if s.countOf("r", verdict.Inconclusive) == 0 {
		t.Error("the instance is not overdue")
	}
	s.ack(s.backup, ev("k", "other", "a", 2))
	if s.Run(5 * time.Second); s.countOf("r", verdict.Inconclusive) != 1 {
		t.Error("the key's next event has not moved the deadline either")
	}
}

func TestARuleIsNotCreditedWithTheVerdictsOfARemovedNamesake(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.putForExistingKeys("{name: n, never: u}")
	s.ack(s.backup, ev("k", "u", "a", 1))
	s.putForExistingKeys("")
	s.putForExistingKeys("{name: n, never: v}")
	var err error
	if n := s.countOf("n", verdict.Violated); n > 0 {
		err = fmt.Errorf("the new rule has %d violations", n)
	}
	known.Bug(t, err, "has 1 violations")
}

// countOf is what `rove rules` shows for a rule.
func (s *stage) countOf(rule string, outcome verdict.Outcome) uint64 {
	s.t.Helper()
	var got *request.Survey
	s.home.Do(func(c *core.Core) {
		c.Calls().Survey(request.Filter{Outcomes: verdict.AllOutcomes}, 0, func(survey request.Survey) { got = &survey })
	})
	s.await(clientTimeout, "every shard has counted", func() bool { return got != nil && got.Missing == 0 })
	return got.Counts[request.RuleOutcome{Entity: Entity, Rule: rule, Outcome: outcome}]
}
