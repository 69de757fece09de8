package state

import (
	"errors"
	"reflect"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/protostruct"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/protocol/control/consensus"
)

// ErrOtherBase reports a change that was made from another state than the one at hand.
var ErrOtherBase = errors.New("the change does not follow this state")

// Delta is the difference between two states.
type Delta struct {
	From       uint64                `proto:"1"` // the index of the state before, or 0 for a whole state
	To         uint64                `proto:"2"`
	Cluster    uint64                `proto:"3"`
	Mark       consensus.Mark        `proto:"4"`
	LastNode   cluster.NodeID        `proto:"5"`
	Gone       []cluster.NodeID      `proto:"6"`
	Nodes      []cluster.Node        `proto:"7"` // those that are new or changed
	ShardCount uint16                `proto:"8"`
	Shards     []ChangedShard        `proto:"9"`
	NewRules   []string              `proto:"10"`
	NewSeen    []string              `proto:"11"`
	Drops      []cluster.StoredDrops `proto:"12"` // all, but without the filters that the state before has
	FreedRules []uint64              `proto:"25"` // versions that the state before has
	SeenMoved  bool                  `proto:"26"`
	Cursors    []cluster.Cursor      `proto:"169"` // those that have changed
	// RulePages takes the place of NewRules in a whole state, and Texts has some of what it names: see Texts.
	RulePages []Hash   `proto:"27"`
	Texts     []string `proto:"28"`
	// The rest are whole if they have changed, and otherwise empty.
	Voters   []Voter           `proto:"13"`
	Puts     []Put             `proto:"14"`
	Settings *cluster.Settings `proto:"15"`
}

// Change is an encoded Delta.
type Change []byte

// Encode returns the delta as it is stored and sent.
func (d *Delta) Encode() Change { return protostruct.Append(nil, d) }

// Span returns the delta's From and To, or zeros if it is malformed.
func (c Change) Span() (from, to uint64) {
	span, _ := protostruct.Read[struct {
		From uint64 `proto:"1"`
		To   uint64 `proto:"2"`
	}](c)
	return span.From, span.To
}

// Diff encodes what turns old into next.
func Diff(old, next *State) Change { return delta(old, next).Encode() }

func delta(old, next *State) *Delta {
	d := Delta{
		From: old.Index, To: next.Index, Cluster: next.Cluster, Mark: next.Mark, LastNode: next.LastNode,
		ShardCount: uint16(len(next.Shards)), NewRules: next.Rules[len(old.Rules):],
		SeenMoved: len(next.Seen) < len(old.Seen), Cursors: cluster.ChangedCursors(old.Cursors, next.Cursors),
	}
	if len(old.Seen) == 0 {
		d.NewSeen = next.Seen
	}
	for version := uint64(1); version <= uint64(len(old.Rules)); version++ {
		if next.RulesFreed(version) && !old.RulesFreed(version) {
			d.FreedRules = append(d.FreedRules, version)
		}
	}
	for _, n := range old.Nodes {
		if next.Node(n.ID) == nil {
			d.Gone = append(d.Gone, n.ID)
		}
	}
	for _, n := range next.Nodes {
		if was := old.Node(n.ID); was == nil || *was != n {
			d.Nodes = append(d.Nodes, n)
		}
	}
	changed := changedShards(old, next)
	d.Shards = make([]ChangedShard, len(changed))
	var packed []byte
	for i, number := range changed {
		packed, d.Shards[i] = pack(packed, number, next.Shards[number])
	}
	for _, drops := range next.Drops {
		if old.filter(drops.ID) != nil {
			drops.Filter = nil
		}
		d.Drops = append(d.Drops, drops)
	}
	if !slices.Equal(old.Voters, next.Voters) {
		d.Voters = next.Voters
	}
	if !slices.Equal(old.Puts, next.Puts) {
		d.Puts = next.Puts
	}
	if !reflect.DeepEqual(old.Settings, next.Settings) {
		d.Settings = &next.Settings
	}
	return &d
}

// Apply returns the state after a change that names no text. It keeps nothing that aliases c.
func (s *State) Apply(c Change) (*State, error) {
	d, err := protostruct.Read[Delta](c)
	if err != nil {
		return nil, err
	}
	return s.apply(&d)
}

func (s *State) apply(d *Delta) (*State, error) {
	switch {
	case len(d.RulePages) > 0:
		return nil, codec.ErrMalformed
	case d.From == 0:
		s = &State{}
	case d.From != s.Index:
		return nil, ErrOtherBase
	}
	next := *s
	next.Index, next.Cluster, next.Mark, next.LastNode = d.To, d.Cluster, d.Mark, d.LastNode
	next.Rules = append(slices.Clip(s.Rules), d.NewRules...)
	next.EraseRules(d.FreedRules)
	next.Seen = append(slices.Clip(s.Seen), d.NewSeen...)
	if d.SeenMoved {
		next.Seen = nil
	}
	next.Cursors = cluster.WithCursors(s.Cursors, d.Cursors)
	if d.Voters != nil {
		next.Voters = d.Voters
	}
	if d.Puts != nil {
		next.Puts = d.Puts
	}
	if d.Settings != nil {
		next.Settings = *d.Settings
	}
	valid := d.To > s.Index && next.applyNodes(d) && next.applyShards(d) && next.applyDrops(d) && next.votersAreValid()
	if !valid {
		return nil, codec.ErrMalformed
	}
	return &next, nil
}

func (s *State) applyNodes(d *Delta) (valid bool) {
	if len(d.Gone)+len(d.Nodes) > 0 {
		s.Nodes = slices.DeleteFunc(slices.Clone(s.Nodes), func(n cluster.Node) bool { return slices.Contains(d.Gone, n.ID) })
	}
	for _, n := range d.Nodes {
		if n.State > cluster.Left || n.Slow > cluster.SlowLink {
			return false
		}
		s.PutNode(n)
	}
	return true
}

func (s *State) applyShards(d *Delta) (valid bool) {
	if d.ShardCount == 0 || d.ShardCount > cluster.MaxShards {
		return false
	}
	if len(d.Shards) > 0 || int(d.ShardCount) != len(s.Shards) {
		old := s.Shards
		s.Shards = make([]cluster.Shard, d.ShardCount)
		copy(s.Shards, old)
	}
	invalid := func(m cluster.Member) bool { return m.Wants > cluster.States || m.Has > m.Wants }
	for _, c := range d.Shards {
		if err := c.unpack(); err != nil {
			return false
		}
		if c.Number >= d.ShardCount || c.Shard.Mode > cluster.Force || slices.ContainsFunc(c.Shard.Members, invalid) {
			return false
		}
		s.Shards[c.Number] = c.Shard
	}
	return true
}

func (s *State) applyDrops(d *Delta) (valid bool) {
	for i := range d.Drops {
		drops := &d.Drops[i]
		if len(drops.Filter) == 0 {
			drops.Filter = s.filter(drops.ID)
		} else if !drops.Filter.Valid() {
			return false
		}
		if drops.Filter == nil {
			return false
		}
	}
	s.Drops = d.Drops
	return true
}

func (s *State) votersAreValid() bool {
	return s.IsQuorum(func(Voter) bool { return true }) && !slices.ContainsFunc(s.Voters, func(v Voter) bool { return v.ID == 0 || s.Node(v.Node) == nil })
}

func (s *State) filter(id uint64) dropfilter.Whole {
	for _, d := range s.Drops {
		if d.ID == id {
			return d.Filter
		}
	}
	return nil
}
