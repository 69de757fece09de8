package control

import (
	"slices"

	"rove.example/rove/internal/base/protostruct"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/state"
)

// mayBeUnfinished reports whether a message is from a process that has started with a later recovery, and has found no leader.
func (c *Control) mayBeUnfinished(m *message) bool {
	return recoveredSince(c.state.Index, m.Index) && !m.Led && m.Standing == starting
}

// isUnfinishedSince reports whether a state has had one recovery since an index, it has only the node that made it, and no shard has served under it.
// Of an earlier recovery the state does not show whether it has served.
func isUnfinishedSince(s *state.State, index uint64) bool {
	if len(s.Voters) != 1 {
		return false
	}
	founder := s.Voters[0] // whose id is the recovery's first index
	isFirst := func(g cluster.Gap) bool {
		return g.Before == founder.ID && recoveredSince(g.After, g.Before) && !recoveredSince(index, g.After)
	}
	return slices.ContainsFunc(s.Gaps, isFirst) &&
		!slices.ContainsFunc(s.Nodes, func(n cluster.Node) bool { return n.Working() && n.ID != founder.Node }) &&
		!slices.ContainsFunc(s.Shards, func(sh cluster.Shard) bool { return sh.ResetEpoch >= founder.ID && !sh.OneCopy })
}

// outline returns the whole state that a list holds, or nil. It has no rules, since this node may lack their texts.
func outline(list changeList) *state.State {
	if len(list.Changes) != 1 {
		return nil
	}
	d, err := protostruct.Read[state.Delta](list.Changes[0])
	if err != nil || d.From != 0 {
		return nil
	}
	d.RulePages = nil
	s, _ := new(state.State).Apply(d.Encode())
	return s
}
