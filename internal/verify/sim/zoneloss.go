package sim

import (
	"slices"
	"time"
)

// ZoneLoss cuts one of three zones off a second into a trial's load. The zone's services move to other machines just before.
type ZoneLoss struct {
	Over       time.Duration // the cut takes to reach all its machines
	BothEnds   bool          // in that time it reaches those of the other zones too, and a link is cut while either end is
	For        time.Duration // each of them; 0 for no loss
	WithLeader bool          // the zone has the control group's leader
}

// Second is what happened in one second of a trial's load.
type Second struct {
	Latencies []time.Duration // of the verdicts that became decidable, sorted
	Down      int             // nodes, at its end
	Views     uint64
	Epochs    int // that shards began
	Frames    uint64
}

const servicesMoveIn = 200 * time.Millisecond

// doomedZone is "" if there is none.
func (t *trial) doomedZone() string {
	w := t.world
	leader := w.Node(w.Nodes[0].Core.Control().Leader())
	for _, n := range w.Nodes {
		if t.ZoneLoss.For > 0 && (n.Zone == leader.Zone) == t.ZoneLoss.WithLeader {
			return n.Zone
		}
	}
	return ""
}

func (t *trial) loseZone(zone string) {
	w, cut := t.world, map[*Node]bool{}
	rest := slices.DeleteFunc(slices.Clone(w.Nodes), func(n *Node) bool { return n.Zone == zone })
	w.Net.Cut = func(from, to *Node) bool {
		return (from.Zone == zone) != (to.Zone == zone) && (cut[from] || cut[to])
	}
	for _, n := range w.Nodes {
		if n.Zone != zone && !t.ZoneLoss.BothEnds {
			continue
		}
		at := time.Second + w.Between(0, t.ZoneLoss.Over)
		if moveAt := at; n.Zone == zone {
			if t.ZoneLoss.BothEnds {
				moveAt = time.Second
			}
			w.After(moveAt-servicesMoveIn, func() { t.movedTo[n] = pick(w.Rand, rest...) })
		}
		w.After(at, func() { cut[n] = true })
		w.After(at+t.ZoneLoss.For, func() { cut[n] = false })
	}
}

// runSeconds lets the load's time pass, and fills in all of Seconds but the latencies.
func (t *trial) runSeconds() {
	w := t.world
	seen, frames := w.View(), uint64(0)
	for end := w.Now + t.For; w.Now < end && w.Err() == nil; {
		var s Second
		w.RunUntil(min(time.Second, end-w.Now), func() bool {
			if view := w.View(); view.Index > seen.Index {
				for i := range view.Shards {
					if view.Shards[i].Epoch != seen.Shards[i].Epoch {
						s.Epochs++
					}
				}
				s.Views, seen = s.Views+view.Index-seen.Index, view
			}
			return false
		})
		for _, n := range w.Nodes {
			s.Frames += n.Frames
			if n.Core == nil || !seen.Node(n.Core.Control().Self()).Working() {
				s.Down++
			}
		}
		s.Frames, frames = s.Frames-frames, s.Frames
		t.Seconds = append(t.Seconds, s)
	}
}
