// Package state holds what the control group replicates, and its one encoding:
// the change from an earlier state, or from nothing.
package state

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/consensus"
)

// Voter is a node's place in the Raft group.
type Voter struct {
	// ID is the Raft id. No two appointments share one.
	ID   uint64         `proto:"1"`
	Node cluster.NodeID `proto:"2"`
	// Incarnation is the process that was appointed. Any other must compare disks before it votes.
	// Once a process has the log on its disk, this is the complement of its incarnation.
	Incarnation uint64 `proto:"3"`
	// During a joint change, a voter may be one that Goes or Comes: see Electorates.
	Goes  bool `proto:"4"`
	Comes bool `proto:"5"`
}

// Synced returns the voter as it is recorded once the node's process has the log on its disk.
func (v Voter) Synced(n *cluster.Node) Voter {
	v.Incarnation = ^n.Incarnation
	return v
}

// Put remembers a request that stored rules, so that a late copy of it cannot undo a newer one.
type Put struct {
	Request uint64 `proto:"1"`
	Version uint64 `proto:"2"`
}

// State is a view, with what only the control group needs. It is never changed once it is shared.
type State struct {
	cluster.View
	Mark   consensus.Mark // the log entry that made it
	Voters []Voter
	// Seen is the event types that an earlier release has noted. They stay until the shards have them.
	Seen     []string
	Puts     []Put
	LastNode cluster.NodeID // the highest id ever given
}

// Draft returns a copy with the next index. Its lists may be edited, except for
// Rules, Seen, Cursors and what shards, drops and settings point to, which must be replaced.
func (s *State) Draft() *State {
	d := *s
	d.Index++
	d.Nodes, d.Shards, d.Drops = slices.Clone(s.Nodes), slices.Clone(s.Shards), slices.Clone(s.Drops)
	d.Voters, d.Puts, d.Rules = slices.Clone(s.Voters), slices.Clone(s.Puts), slices.Clip(s.Rules)
	return &d
}

// Same reports whether the two states differ in nothing but their position.
func (s *State) Same(o *State) bool {
	return slices.Equal(s.Nodes, o.Nodes) && slices.Equal(s.Voters, o.Voters) && slices.Equal(s.Puts, o.Puts) &&
		slices.Equal(s.Rules, o.Rules) && len(s.Seen) == len(o.Seen) &&
		len(s.Drops) == len(o.Drops) && slices.Equal(s.Cursors, o.Cursors) &&
		reflect.DeepEqual(s.Settings, o.Settings) && len(changedShards(s, o)) == 0
}

// Named returns the node with this name, or nil.
func (s *State) Named(name string) *cluster.Node {
	for i := range s.Nodes {
		if s.Nodes[i].Name == name {
			return &s.Nodes[i]
		}
	}
	return nil
}

// VoterOf returns the node's place in the group. Its ID is 0 if it has none.
func (s *State) VoterOf(node cluster.NodeID) Voter {
	for _, v := range s.Voters {
		if v.Node == node {
			return v
		}
	}
	return Voter{}
}

// VoterIDs lists the group's Raft ids.
func (s *State) VoterIDs() (ids consensus.Voters) {
	for i, voters := range s.Electorates() {
		list := []*[]uint64{&ids.IDs, &ids.Before}[i]
		for _, v := range voters {
			*list = append(*list, v.ID)
		}
	}
	return ids
}

// IsJoint reports whether a change of several voters has begun, and has yet to end.
func (s *State) IsJoint() bool {
	return slices.ContainsFunc(s.Voters, func(v Voter) bool { return v.Goes || v.Comes })
}

// Electorates returns the voters. While it IsJoint, it returns those after that and those before (Raft's joint consensus).
func (s *State) Electorates() [][]Voter {
	if !s.IsJoint() {
		return [][]Voter{s.Voters}
	}
	return [][]Voter{
		slices.DeleteFunc(slices.Clone(s.Voters), func(v Voter) bool { return v.Goes }),
		slices.DeleteFunc(slices.Clone(s.Voters), func(v Voter) bool { return v.Comes }),
	}
}

// IsQuorum reports whether the voters that count are a majority of each electorate.
func (s *State) IsQuorum(counts func(Voter) bool) bool {
	is := true
	for _, voters := range s.Electorates() {
		counted := 0
		for _, v := range voters {
			if counts(v) {
				counted++
			}
		}
		is = is && counted > len(voters)/2
	}
	return is
}

// Newcomer reports whether the voter was appointed in the node's present process, and has not synced the log yet.
func (v Voter) Newcomer(n *cluster.Node) bool { return v.Incarnation == n.Incarnation }

// MinVoters is the smallest group that outlives a voter.
const MinVoters = 3

// CountVotersBehind completes the view of a state that is not shared yet. One newcomer leaves a group that
// was large enough no weaker, and neither does one of five that is down and has no successor.
func (s *State) CountVotersBehind() {
	spare := len(s.Voters) > MinVoters
	s.VotersBehind = max(0, MinVoters-len(s.Voters))
	for _, v := range s.Voters {
		switch n := s.Node(v.Node); {
		case v.Goes:
			s.VotersBehind++
		case n.Working() && v == v.Synced(n):
		case n.Working() && v.Newcomer(n) && spare:
			spare = false
		case n.State == cluster.Down && n.Lasts() && s.keepsAPlace():
		default:
			s.VotersBehind++
		}
	}
}

// SetVoters replaces a draft's voters.
func (s *State) SetVoters(voters []Voter) {
	s.Voters = voters
	for i := range s.Nodes {
		s.Nodes[i].Voter = s.VoterOf(s.Nodes[i].ID).ID != 0
	}
}

// PutNode adds a node to a draft, or replaces the one with its id.
func (s *State) PutNode(n cluster.Node) {
	i, found := slices.BinarySearchFunc(s.Nodes, n.ID, func(m cluster.Node, id cluster.NodeID) int { return cmp.Compare(m.ID, id) })
	if found {
		s.Nodes[i] = n
	} else {
		s.Nodes = slices.Insert(s.Nodes, i, n)
	}
	s.LastNode = max(s.LastNode, n.ID)
}

// maxGaps is how many a view remembers.
const maxGaps = 32

// AddGap notes that a draft's index has jumped, from that of the last state known.
func (s *State) AddGap(after uint64, now time.Duration) {
	s.Gaps = append(slices.Clone(s.Gaps[max(0, len(s.Gaps)+1-maxGaps):]), cluster.Gap{After: after, Before: s.Index, At: now})
}

func changedShards(old, next *State) (changed []int) {
	for i := range next.Shards {
		a, b := &cluster.Shard{}, &next.Shards[i]
		if i < len(old.Shards) {
			a = &old.Shards[i]
		}
		if a.Epoch != b.Epoch || a.History != b.History ||
			a.Mode != b.Mode || a.Lost != b.Lost || a.LossAccepted != b.LossAccepted || a.Resets != b.Resets || a.ResetAt != b.ResetAt ||
			a.ResetEpoch != b.ResetEpoch || a.OneCopy != b.OneCopy || a.Interim != b.Interim || a.Seal != b.Seal || a.Resumed != b.Resumed || !slices.EqualFunc(a.Past, b.Past, cluster.Epoch.Equal) || !slices.Equal(a.Members, b.Members) || !slices.Equal(a.Former, b.Former) {
			changed = append(changed, i)
		}
	}
	return changed
}
