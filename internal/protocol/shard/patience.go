package shard

import (
	"time"

	"rove.example/rove/internal/protocol/replica"
)

// A quiet home would spend four frames and three syncs on each commit. So the entry of a commit that nobody waits for
// stays in the open bundles, and leaves with the next that is in a hurry. See journal/patient-commits.md.
const (
	// gatherFor is how long the first such entry waits. The next turn sends it, which a tick brings at the latest.
	// After 40 ms, TCP would acknowledge the commit in a packet of its own.
	gatherFor = 30 * time.Millisecond
	// maxGathered keeps the bundles from filling.
	maxGathered = replica.MaxBundled / 2
)

// gathering is the patient entries of all of a node's homes.
type gathering struct {
	entries int
	since   time.Duration
	fresh   int  // of this turn
	hurried bool // in this turn
}

func (g *gathering) add(now time.Duration) {
	if g.entries == 0 {
		g.since = now
	}
	g.entries++
	g.fresh++
}

// Hurry has all entries sent and synced at the end of this turn.
func (s *Set) Hurry() { s.gathering.hurried = true }

// EndTurn sends the bundles, unless they may wait for more entries. It calls startSync first, unless
// those that wait are all of the records that the node has journaled in this turn.
func (s *Set) EndTurn(records int, startSync func()) {
	g := &s.gathering
	if g.entries == 0 || g.hurried || g.entries >= maxGathered || s.env.Now-g.since >= gatherFor {
		startSync()
		s.sendBundles()
		*g = gathering{}
		return
	}
	if records > g.fresh {
		startSync()
	}
	g.fresh = 0
}
