package host

import (
	"time"
)

const (
	// An iteration sends a packet to each peer, so the longest pace grows with the cluster, between these bounds.
	pacePerNode                = 400 * time.Microsecond
	fewNodesPace, anyNodesPace = 2500 * time.Microsecond, 20 * time.Millisecond
	// The pace grows by 1 for each slowness that the median commit takes beyond quickCommit.
	quickCommit = 5 * time.Millisecond
	slowness    = 6
	// A slow commit waits through about this many rests, on its host, its home and their members.
	restsInACommit = 10
)

// Pace is the least time that should pass between the iterations of a busy node. It is 0 while commits are quick. Where the
// network or the disks are slow, a rest adds little to a commit's time, and saves packets and syncs. Stalled keys barely move a median.
func (h *Host) Pace() time.Duration {
	longest := fewNodesPace
	if view := h.env.View; view != nil {
		longest = min(max(time.Duration(len(view.Nodes))*pacePerNode, fewNodesPace), anyNodesPace)
	}
	return min(max(0, h.commitTime()-quickCommit)/slowness, longest)
}

// commitTime is the median of late. Every timeout and rest of the host that depends on the cluster's speed follows it.
func (h *Host) commitTime() time.Duration { return h.lateness.median }

// resting is what long rests and gateways add to a slow commit. A lower limit would not shorten it.
func (h *Host) resting() time.Duration {
	return restsInACommit*max(0, h.Pace()-fewNodesPace) + 2*h.env.Leeway
}
