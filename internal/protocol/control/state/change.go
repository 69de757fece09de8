package state

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/dropfilter"
)

// ErrOtherBase reports a change that was made from another state than the one at hand.
var ErrOtherBase = errors.New("the change does not follow this state")

// Change is the encoded difference between two states.
type Change []byte

// Span returns the indexes of the states before and after. A whole state starts from 0.
func (c Change) Span() (from, to uint64) {
	r := codec.NewReader(c)
	return r.Uint(), r.Uint()
}

// Whole encodes the state as a change from nothing.
func (s *State) Whole() Change { return Diff(&State{}, s) }

// Diff encodes what turns old into next.
func Diff(old, next *State) Change {
	b := codec.Uint(codec.Uint(nil, old.Index), next.Index)
	b = codec.Uint(codec.Uint(codec.Fixed64(b, next.Cluster), next.Mark.Term), next.Mark.Index)
	b = appendNodes(b, old, next)
	b = codec.Uint(b, len(next.Shards))
	b = codec.AppendList(b, changedShards(old, next), func(b []byte, i int) []byte {
		return appendShard(codec.Uint(b, i), &next.Shards[i], next.Index)
	})
	b = codec.AppendList(b, next.Rules[len(old.Rules):], codec.Bytes)
	b = codec.AppendList(b, old.Unseen(next.Seen), codec.Bytes)
	b = codec.AppendList(b, next.Drops, func(b []byte, d cluster.Drops) []byte {
		if old.filter(d.ID) != nil {
			d.Filter = nil
		}
		return codec.Bytes(codec.Uint(codec.Uint(b, d.ID), d.Until), d.Filter)
	})
	if b = codec.Bool(b, !slices.Equal(old.Voters, next.Voters)); b[len(b)-1] != 0 {
		b = codec.AppendList(b, next.Voters, func(b []byte, v Voter) []byte {
			return codec.Fixed64(codec.Uint(codec.Uint(b, v.ID), v.Node), v.Incarnation)
		})
	}
	if b = codec.Bool(b, !slices.Equal(old.Puts, next.Puts)); b[len(b)-1] != 0 {
		b = codec.AppendList(b, next.Puts, func(b []byte, p Put) []byte { return codec.Uint(codec.Fixed64(b, p.Request), p.Version) })
	}
	return b
}

// Apply returns the state after the change. It keeps nothing that aliases c.
func (s *State) Apply(c Change) (*State, error) {
	r := codec.NewReader(c)
	switch r.Uint() {
	case 0:
		s = &State{}
	case s.Index:
	default:
		return nil, ErrOtherBase
	}
	next := *s
	next.Index, next.Cluster = r.Uint(), r.Fixed64()
	next.Mark.Term, next.Mark.Index = r.Uint(), r.Uint()
	next.readNodes(&r)
	next.readShards(&r)
	next.Rules = append(slices.Clip(s.Rules), codec.ReadList(&r, (*codec.Reader).Text)...)
	next.AddSeen(codec.ReadList(&r, (*codec.Reader).Text))
	next.Drops = codec.ReadList(&r, s.readDrops)
	if r.Bool() {
		next.Voters = codec.ReadList(&r, func(r *codec.Reader) Voter {
			return Voter{ID: r.Uint(), Node: ReadNodeID(r), Incarnation: r.Fixed64()}
		})
	}
	if r.Bool() {
		next.Puts = codec.ReadList(&r, func(r *codec.Reader) Put { return Put{Request: r.Fixed64(), Version: r.Uint()} })
	}
	strayVoter := slices.ContainsFunc(next.Voters, func(v Voter) bool { return v.ID == 0 || next.Node(v.Node) == nil })
	if r.Err() != nil || r.Len() > 0 || next.Index <= s.Index || len(next.Voters) == 0 || len(next.Shards) == 0 || strayVoter {
		return nil, codec.ErrMalformed
	}
	return &next, nil
}

// ReadNodeID reads an id that codec.Uint wrote.
func ReadNodeID(r *codec.Reader) cluster.NodeID { return cluster.NodeID(r.Below(math.MaxInt32)) }

func appendNodes(b []byte, old, next *State) []byte {
	var gone []cluster.NodeID
	for _, n := range old.Nodes {
		if next.Node(n.ID) == nil {
			gone = append(gone, n.ID)
		}
	}
	var changed []cluster.Node
	for _, n := range next.Nodes {
		if was := old.Node(n.ID); was == nil || *was != n {
			changed = append(changed, n)
		}
	}
	b = codec.AppendList(codec.Uint(b, next.LastNode), gone, codec.Uint)
	return codec.AppendList(b, changed, func(b []byte, n cluster.Node) []byte {
		b = codec.Fixed64(codec.Bytes(codec.Bytes(codec.Uint(b, n.ID), n.Name), n.Addr), n.Incarnation)
		return codec.Bool(codec.Bool(codec.Uint(b, n.State), n.Holds), n.Voter)
	})
}

func (s *State) readNodes(r *codec.Reader) {
	s.LastNode = ReadNodeID(r)
	gone := codec.ReadList(r, ReadNodeID)
	changed := codec.ReadList(r, func(r *codec.Reader) cluster.Node {
		return cluster.Node{
			ID: ReadNodeID(r), Name: r.Text(), Addr: r.Text(), Incarnation: r.Fixed64(),
			State: cluster.NodeState(r.Below(int(cluster.Left) + 1)), Holds: r.Bool(), Voter: r.Bool(),
		}
	})
	if len(gone)+len(changed) == 0 {
		return
	}
	s.Nodes = slices.DeleteFunc(slices.Clone(s.Nodes), func(n cluster.Node) bool { return slices.Contains(gone, n.ID) })
	for _, n := range changed {
		s.PutNode(n)
	}
}

// appendShard writes the epoch as its distance from the state's index, which is mostly 0.
func appendShard(b []byte, s *cluster.Shard, index uint64) []byte {
	b = codec.Bool(codec.Uint(codec.Uint(b, index-s.Epoch), s.Mode), s.Lost)
	b = codec.AppendList(b, s.Members, func(b []byte, m cluster.Member) []byte {
		flags := byte(m.Wants) | byte(m.Has)<<2
		if m.Restarted {
			flags |= 1 << 4
		}
		return append(codec.Uint(b, m.Node), flags)
	})
	return codec.Uint(codec.Uint(codec.AppendList(b, s.Former, codec.Uint), s.Resets), s.ResetAt)
}

func (s *State) readShards(r *codec.Reader) {
	total, changed := r.Below(cluster.MaxShards+1), r.Count()
	if changed > 0 || total != len(s.Shards) {
		old := s.Shards
		s.Shards = make([]cluster.Shard, total)
		copy(s.Shards, old)
	}
	for range changed {
		i := r.Below(total)
		if r.Err() != nil {
			return
		}
		s.Shards[i] = cluster.Shard{
			Epoch: s.Index - r.Uint(), Mode: cluster.Mode(r.Below(int(cluster.Force) + 1)), Lost: r.Bool(),
			Members: codec.ReadList(r, readMember), Former: codec.ReadList(r, ReadNodeID),
			Resets: r.Uint(), ResetAt: time.Duration(r.Uint()),
		}
	}
}

func readMember(r *codec.Reader) cluster.Member {
	node, flags := ReadNodeID(r), r.Byte()
	m := cluster.Member{Node: node, Wants: cluster.Level(flags & 3), Has: cluster.Level(flags >> 2 & 3), Restarted: flags>>4 != 0}
	if m.Wants > cluster.States || m.Has > m.Wants {
		r.Fail()
	}
	return m
}

func (s *State) readDrops(r *codec.Reader) cluster.Drops {
	d := cluster.Drops{ID: r.Uint(), Until: time.Duration(r.Uint()), Filter: bytes.Clone(r.Bytes())}
	if len(d.Filter) == 0 {
		d.Filter = s.filter(d.ID)
	}
	if len(d.Filter) != dropfilter.Size {
		r.Fail()
	}
	return d
}

func (s *State) filter(id uint64) dropfilter.Filter {
	for _, d := range s.Drops {
		if d.ID == id {
			return d.Filter
		}
	}
	return nil
}
