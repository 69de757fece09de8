package host

import "time"

const (
	minPace = 250 * time.Microsecond
	// A turn sends a packet to each peer, so the longest pace grows with the cluster, between these bounds.
	pacePerNode                = 400 * time.Microsecond
	fewNodesPace, anyNodesPace = 2500 * time.Microsecond, 20 * time.Millisecond
	// The pace grows by 1 for each slowness that the median commit takes beyond quickCommit.
	quickCommit = 5 * time.Millisecond
	slowness    = 6
	// paceSteps sets how far one commit moves the pace: by this fraction of it.
	paceSteps = 64
	// A slow commit waits through about this many rests, on its host, its home and their members.
	restsInACommit = 10
)

// pace follows the median time of a commit. Where the network or the disks are slow, a longer rest between
// turns adds little to that time, and saves packets and syncs. Stalled keys barely move a median.
type pace struct{ aboveMin time.Duration }

func (p *pace) get() time.Duration { return minPace + p.aboveMin }

// delay is what long rests add to a slow commit. A smaller window would not shorten it.
func (p *pace) delay() time.Duration { return restsInACommit * max(0, p.get()-fewNodesPace) }

// answered notes how long a commit took, in a cluster of so many nodes.
func (p *pace) answered(took time.Duration, nodes int) {
	step := p.get() / paceSteps
	if took < quickCommit+slowness*p.aboveMin {
		step = -step
	}
	longest := min(max(time.Duration(nodes)*pacePerNode, fewNodesPace), anyNodesPace)
	p.aboveMin = min(max(p.aboveMin+step, 0), longest-minPace)
}

// Pace is the least time that should pass between the turns of a busy node.
func (h *Host) Pace() time.Duration { return h.pace.get() }
