package cluster

import (
	"slices"
	"time"
)

// DiskNeed says why a node's disk may not be thrown away. Every tool and message that lets one go asks this.
type DiskNeed struct {
	// Shards counts those that have the node as a member, or have had it since they last had all their copies.
	// Those are two only if the operator has left no third node with shards, running or down.
	Shards int
	// Vote means that the control group counts on its log.
	Vote bool
	// Strays is as in Node.
	Strays bool
}

// Any reports whether there is a reason to keep the disk.
func (d DiskNeed) Any() bool { return d != DiskNeed{} }

// DiskNeeds returns that of each node.
func (v *View) DiskNeeds() map[NodeID]DiskNeed {
	shards, counted, shrunk := map[NodeID]int{}, map[NodeID]int{}, v.expectedHolders() < FullQuorum
	for i := range v.Shards {
		s := &v.Shards[i]
		involved := s.Acceptors()
		if !shrunk || v.WorkingHolders(s) < MinQuorum || v.FullyCopied(s) { // which its leader has yet to confirm
			involved = append(involved, s.Former...)
		}
		for _, m := range s.Members {
			involved = append(involved, m.Node)
		}
		for _, id := range involved {
			if counted[id] <= i {
				shards[id], counted[id] = shards[id]+1, i+1
			}
		}
	}
	needs := map[NodeID]DiskNeed{}
	for _, n := range v.Nodes {
		needs[n.ID] = DiskNeed{shards[n.ID], n.Voter, n.Strays}
	}
	return needs
}

// ExpectsStrays reports whether a node that joins with tables counts as having strays, until it says otherwise.
func (v *View) ExpectsStrays(now time.Duration) bool {
	return v.followsReset(now) || v.AwaitsReset()
}

func (v *View) followsReset(at time.Duration) bool {
	return slices.ContainsFunc(v.Shards, func(s Shard) bool { return s.Resets > 0 && at > s.ResetAt && at-s.ResetAt < v.Memory() })
}

func (v *View) expectedHolders() (holders int) {
	for i := range v.Nodes {
		if n := &v.Nodes[i]; n.Holds && (n.State == Up || n.State == Down && !n.Removed) {
			holders++
		}
	}
	return holders
}

// SuspectStrays is due as a draft leaves a format that noted none. Each holder that may have some then does, until it says otherwise.
func (v *View) SuspectStrays(now time.Duration) {
	for i := range v.Nodes {
		n := &v.Nodes[i]
		failedAfterReset := n.State == Down && v.followsReset(n.GoneAt)
		mayHaveJustDied := n.State != Left && n.GoneAt == 0 && v.followsReset(now)
		n.Strays = n.Holds && (n.State == Leaving || failedAfterReset || mayHaveJustDied)
	}
}
