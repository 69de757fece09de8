package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
)

// Three or four holders and a few voters keep failing and returning, so that two often publish alone, with a leader or without. The ledger judges that.
func TestRandomPairs(t *testing.T) {
	eachSeed(t, max(1, *seeds/10), func(seed uint64) error {
		w := New(Options{Seed: seed, Nodes: 3 + int(seed%4/3), Shards: 2, Timeouts: Timeouts, Log: seedLog()})
		for range seed % 3 {
			w.AddVoter()
		}
		if err := w.Found(Rules); err != nil {
			return err
		}
		w.Run(3 * time.Second)
		w.WatchDisks()
		cut, readers := links{}, map[*Node]*Reader{}
		w.Net.Blocked = func(from, to *Node, _ []byte) bool { return cut.has(from, to) }
		for step := range 600 {
			if n := pick(w.Rand, w.Nodes...); w.chance(0.04) && n.Core != nil && !n.paused {
				w.After(w.Between(200*ms, 4*time.Second), briefFault(n, cut))
			}
			if n := pick(w.Rand, w.Nodes...); n.Ready() {
				if readers[n] == nil || w.chance(0.05) {
					readers[n] = w.NewReader(verdict.AllOutcomes, true)
					readers[n].Connect(n)
				}
				n.Submit(ev(fmt.Sprint(step), "c", "s", 1), func(request.Result) {})
			}
			w.Run(50 * ms)
		}
		return w.Err()
	})
}

// briefFault kills, pauses or cuts off a running machine, or cuts one of its links.
func briefFault(n *Node, cut links) (end func()) {
	switch w := n.world; w.Rand.IntN(4) {
	case 0:
		n.Kill()
		return n.Start
	case 1:
		n.Pause(true)
		return func() { n.Pause(false) }
	case 2:
		n.Cut(true, true)
		return func() { n.Cut(false, false) }
	default:
		link := [2]*Node{n, pick(w.Rand, w.Nodes...)}
		w.Notef("the link between %s and %s is cut", n.Name, link[1].Name)
		cut[link] = true
		return func() { delete(cut, link) }
	}
}
