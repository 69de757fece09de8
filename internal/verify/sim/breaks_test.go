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
