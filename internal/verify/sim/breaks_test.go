package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

const paidFirst = "entity: " + Entity + `
settle: 1s
rules:
  - {name: paid-first, when: captured, require: paid}
`

var paidSlot = rulebook.Connector{Name: rulebook.SlotPrefix + "erp", Log: "erp.0123abcd/", Unnamed: []rulebook.Unnamed{{Entity: Entity, Type: "paid"}}}

// A connector returns, finds that its log has lost rows, has its cursor say so, and only then answers the roll.
// Some nodes get the view with that cursor late. With no break, the same doubts must settle.
func TestRandomLaggingViewsSettleNoDoubtAcrossABreak(t *testing.T) {
	eachSeed(t, max(2, *seeds/15), func(seed uint64) error {
		const gate, keys = "the gate", 8
		w := New(Options{Seed: seed, Nodes: 5 + int(seed%3), Shards: 8, Timeouts: Timeouts, Log: seedLog()})
		slot := rulebook.Connector{Name: rulebook.SlotPrefix + "erp", Log: "erp.0123abcd/", Unnamed: []rulebook.Unnamed{{Entity: Entity, Type: "paid"}}}
		if err := w.Found(paidFirst); err != nil || !w.announce(slot) {
			return errors.Join(err, errors.New("the slot is not listed"))
		}
		w.Run(3 * time.Second)
		shop := w.NewSender("shop", w.AnyReady())
		for key := range keys {
			shop.Emit(ev(fmt.Sprint(key), "captured", "shop", 1))
		}
		w.Run(w.Between(time.Second, 3*time.Second))

		cursor, want := cluster.Cursor{Connector: slot.Name, Version: 1, Text: "past the rows", Gate: gate}, verdict.Inconclusive
		if seed%4 == 0 {
			cursor.Gate, want = "", verdict.Violated
		}
		nodes, until := slices.Clone(w.Nodes), w.Now+w.Between(0, 4*time.Second)
		w.Rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		nodes = slices.DeleteFunc(nodes, func(n *Node) bool { return n.Core.Control().Leader() == n.Core.Control().Self() })
		lagging, storing := nodes[:2], nodes[2]
		w.Net.Blocked = func(_, to *Node, frame []byte) bool {
			return w.Now < until && slices.Contains(lagging, to) && frame[0] == peerproto.Control && bytes.Contains(frame, []byte(cursor.Text))
		}
		storing.Do(func(c *core.Core) {
			c.Control().StoreCursors([]cluster.Cursor{cursor}, func(err error) {
				if err != nil {
					w.Failf("the cursor is not stored: %v", err)
				}
				w.After(ms, func() { w.NewSender(slot.Store(), w.AnyReady()) })
			})
		})
		w.Run(10 * time.Second)

		all, err := w.ReadAll()
		if len(all) != keys {
			w.Failf("%d keys have %d verdicts (%v)", keys, len(all), err)
		}
		for _, v := range all {
			if v.Outcome != want {
				w.Failf("key %s is %v, not %v: %s", v.Key, v.Outcome, want, v.Message)
			}
		}
		return w.Err()
	})
}

// putPaidFirst returns once every shard has those rules.
func (s *stage) putPaidFirst() {
	put := false
	s.home.Do(func(c *core.Core) { c.PutRules(paidFirst, func(_ uint64, err error) { put = err == nil }) })
	s.await(time.Minute, "the rules are put", func() bool { return put })
}

// awaitUnsure returns the time until a reader has its one verdict.
func (s *stage) awaitUnsure(reader *Reader) time.Duration {
	s.t.Helper()
	began := s.Now
	s.await(2*Timeouts.Pending, "the doubt ends", func() bool { return len(reader.Verdicts) > 0 })
	if v := reader.Verdicts[0]; len(reader.Verdicts) > 1 || v.Outcome != verdict.Inconclusive || v.Reason != verdict.Unsure {
		s.t.Errorf("the doubt has ended in %+v", reader.Verdicts)
	}
	return s.Now - began
}

// A new slot begins with a break. The node that gets its answer has heard of neither, and the home only of the slot.
func TestANodeThatLacksALogAndItsBreakProvesNothing(t *testing.T) {
	t.Parallel()
	s := newStage(t, 7, 1)
	leads := func(n *Node) bool { return n.Core.Control().Leader() == n.Core.Control().Self() }
	for draw := uint64(1); leads(s.home) || leads(s.outsider()); draw++ { // a leader's view can't lag
		s = drawnStage(t, draw, 7, 1)
	}
	s.putPaidFirst()
	reader, asked, leader := s.follow(s.home), s.outsider(), s.Node(s.home.Core.Control().Leader())
	cursor := cluster.Cursor{Connector: paidSlot.Name, Version: 1, Text: "past the rows", Gate: "the gate"}
	s.Net.Blocked = func(_, to *Node, frame []byte) bool {
		has := func(text string) bool { return frame[0] == peerproto.Control && bytes.Contains(frame, []byte(text)) }
		return to == asked && has(paidSlot.Name) || to == s.home && has(cursor.Text)
	}
	leader.Do(func(c *core.Core) { c.Announce(paidSlot, func(error) {}) })
	s.Run(200 * ms)
	s.ack(s.home, ev("k", "captured", "shop", 1))
	leader.Do(func(c *core.Core) { c.Control().StoreCursors([]cluster.Cursor{cursor}, func(error) {}) })
	s.await(time.Second, "the break is stored", func() bool { return len(leader.Core.View().Cursors) > 0 })
	connector := s.NewSender(paidSlot.Store(), asked)
	s.Run(3 * time.Second)
	if home := s.home.Core.View(); connector.Rolls == 0 || len(asked.Core.View().Connectors) > 0 || len(home.Connectors) == 0 || len(home.Cursors) > 0 {
		t.Fatal("no roll was answered while the views lagged")
	}
	s.Net.Blocked = nil
	s.awaitUnsure(reader)
}

// The connector answers every roll, but no node can confirm its view.
func TestDoubtBesideALogEndsInTimeWithNoLeader(t *testing.T) {
	t.Parallel()
	for name, depose := range map[string]func(*stage){
		"the voters hear nothing": func(s *stage) {
			s.Net.Blocked = func(_, _ *Node, frame []byte) bool { return frame[0] == peerproto.Control }
		},
		"three voters of five die": func(s *stage) {
			s.witness.Kill()
			s.Run(time.Second) // the shard needs a view to go on without it
			s.others[0].Kill()
			s.others[1].Kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := threeStoringOfFive(t)
			s.await(20*time.Second, "all five vote", func() bool { return s.votes(s.others[0]) && s.votes(s.others[1]) })
			if s.putPaidFirst(); !s.announce(paidSlot) {
				t.Fatal("the slot is not listed")
			}
			reader := s.follow(s.home)
			s.NewSender(paidSlot.Store(), s.home)
			depose(s)
			s.Run(5 * time.Second)
			s.ack(s.home, ev("k", "captured", "shop", 1))
			if late := s.awaitUnsure(reader) - Timeouts.Pending; late < -time.Second || late > 10*time.Second {
				t.Errorf("the doubt ends %v after the pending timeout", late)
			}
		})
	}
}
