package cluster

import "slices"

// Branch begins whenever the control group goes on under a leader that has just started, and so perhaps from old disks.
// An index can come again after that, but never in the same branch, so the two together name one view.
type Branch struct {
	ID     uint64 `proto:"1"` // that leader's incarnation
	Parent uint64 `proto:"2"`
	From   uint64 `proto:"3"` // the index of the parent's last view
}

// maxBranches is how many a view remembers. It takes any view from before those for one of its own.
const maxBranches = 256

// Branch returns the one that the view is in. A cluster is founded in the zero one, and earlier releases knew no other.
func (v *View) Branch() Branch {
	if len(v.Branches) == 0 {
		return Branch{}
	}
	return v.Branches[len(v.Branches)-1]
}

// BeginBranch is for a draft that follows the view with an index.
func (v *View) BeginBranch(id, from uint64) {
	kept := v.Branches[max(0, len(v.Branches)+1-maxBranches):]
	v.Branches = append(slices.Clone(kept), Branch{id, v.Branch().ID, from})
}

// Succeeds reports whether the view is the one with a branch and an index, has come from that, or has knowingly gone on without it.
// Two views of which neither succeeds the other have forked.
func (v *View) Succeeds(branch Branch, index uint64) bool {
	if index > v.Index {
		return false
	}
	next := slices.IndexFunc(v.Branches, func(b Branch) bool { return index <= b.From })
	own := v.Branch().ID
	if next >= 0 {
		own = v.Branches[next].Parent
	}
	return branch.ID == own || v.GaveUp(index) || next == 0 && len(v.Branches) == maxBranches
}

// FrameID is what the shards' frames bear. Two histories of a cluster can have the same epochs, so its lower half names the branch.
func (v *View) FrameID() uint64 { return v.Cluster ^ v.Branch().ID>>32 }

// Recognizes says whose a FrameID is.
func (v *View) Recognizes(id uint64) (sameCluster, sameBranch bool) {
	return (id^v.Cluster)>>32 == 0, id == v.FrameID()
}
