package control

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/protostruct"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/roster"
	"rove.example/rove/internal/protocol/control/state"
)

// dormancy is that of a process which has started with an unfinished recovery on its disk. Its state would outrank that of
// the machines which it gave up, and can't lead them. So it only asks questions, and to the others it is as good as switched off.
// That ends with any newer state, or with an operator's next word.
type dormancy struct {
	on bool
	// rival is the address of a node that went on without that recovery, and heard a leader at rivalAt.
	rival      string
	rivalAt    time.Duration
	fetchTimer timer // see screenRecovery
}

const dormantAdvice = "`rove recover` did not finish on this node, and its cluster runs without it, at %s. To add this node again, use an empty data directory. " +
	"If that cluster needs this disk for a lost shard, stop its nodes, run `rove recover` against this one, and start them again"

// isUnfinishedRecovery reports whether a state has only the node that has founded it anew, and no shard has served under it.
func isUnfinishedRecovery(s *state.State) bool {
	if len(s.Voters) != 1 {
		return false
	}
	founder := s.Voters[0] // whose id is the recovery's first index
	return slices.ContainsFunc(s.Gaps, func(g cluster.Gap) bool { return g.Before == founder.ID && recoveredSince(g.After, g.Before) }) &&
		!slices.ContainsFunc(s.Nodes, func(n cluster.Node) bool { return n.Working() && n.ID != founder.Node }) &&
		!slices.ContainsFunc(s.Shards, func(sh cluster.Shard) bool { return sh.ResetEpoch >= founder.ID && !sh.OneCopy })
}

func (c *Control) startsDormant() bool {
	if c.appointment().ID == 0 || c.restore.Pending {
		return false
	}
	return !slices.ContainsFunc(roster.StatesAlong(c.state, c.ownLog()), func(s *state.State) bool { return !isUnfinishedRecovery(s) })
}

func (c *Control) noteRival(m *message) {
	if c.dormancy.on && m.Led && m.Index > 0 && m.Index < c.state.Voters[0].ID {
		c.dormancy.rival, c.dormancy.rivalAt = m.From, c.now
	}
}

func (c *Control) hearsRival() bool {
	return c.dormancy.rival != "" && c.now-c.dormancy.rivalAt < groupLost
}

// mayBeUnfinished reports whether a message is from a process that has started with a later recovery, and has found no leader.
func (c *Control) mayBeUnfinished(m *message) bool {
	return recoveredSince(c.state.Index, m.Index) && !m.Led && m.Standing == starting
}

// screenRecovery takes only the whole state of such a process, and no unfinished recovery, since release 4e200e32 is never dormant.
func (c *Control) screenRecovery(m *message) error {
	if m.Kind == kindChanges {
		list, err := protostruct.Read[changeList](m.Body)
		if s := outline(list); s == nil || isUnfinishedRecovery(s) {
			return err
		}
		if !c.sharesHistory(m) {
			return c.examineBranch(m, list)
		}
		c.hearTime(m)
		return c.onChanges(m, list)
	}
	if c.dormancy.fetchTimer.due(c.now, callRetry) {
		c.send(kindFetch, nil, m.From)
	}
	if m.Kind == kindCompare || m.Kind == kindTexts {
		return handlers[m.Kind](c, m)
	}
	return nil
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

// aloof is a message in a line that no node has, so that none takes an index or a time from it. One with no cluster still learns that this one lives.
func (c *Control) aloof(k kind, body []byte) message {
	return message{Kind: k, Cluster: c.cluster, Index: roster.FoundingIndex + 1, Time: c.agreedTime(c.now), Line: line{Declared: 1}, From: c.cfg.Addr, Body: body}
}
