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
	// Strays is as in Node. Format 4 does not note them, so there any holder may have some until it has left.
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
		needs[n.ID] = DiskNeed{shards[n.ID], n.Voter, n.Strays || n.Holds && v.Format < FifthFormat && (n.State == Leaving || v.failedAfterReset(&n))}
	}
	return needs
}

// failedAfterReset reports whether a node has gone down while it may have been handing over what a reset went on without.
func (v *View) failedAfterReset(n *Node) bool { return n.State == Down && v.followsReset(n.GoneAt) }

// ExpectsStrays reports whether a node that joins with tables counts as having strays, until it says otherwise.
func (v *View) ExpectsStrays(now time.Duration) bool {
	return v.Format >= FifthFormat && (v.followsReset(now) || v.AwaitsReset())
}

func (v *View) followsReset(at time.Duration) bool {
	return slices.ContainsFunc(v.Shards, func(s Shard) bool { return s.Resets > 0 && at > s.ResetAt && at-s.ResetAt < v.Memory() })
}

// Finalize gives a draft its CommonFormat. Each holder that may have strays which were not noted then has some, until it says otherwise.
func (v *View) Finalize(now time.Duration) {
	format := v.CommonFormat()
	if v.Format < FifthFormat && format >= FifthFormat {
		needs, lately := v.DiskNeeds(), v.followsReset(now)
		for i := range v.Nodes {
			n := &v.Nodes[i]
			n.Strays = needs[n.ID].Strays || lately && n.Holds && n.State != Left && n.GoneAt == 0 // it may have only just died
		}
	}
	v.Format = format
}

func (v *View) expectedHolders() (holders int) {
	for i := range v.Nodes {
		if n := &v.Nodes[i]; n.Holds && (n.State == Up || n.State == Down && !n.Removed) {
			holders++
		}
	}
	return holders
}
