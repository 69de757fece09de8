package control

import (
	"slices"
	"time"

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
	rival   string
	rivalAt time.Duration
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

// aloof is a message in a line that no node has, so that none takes an index or a time from it. One with no cluster still learns that this one lives.
func (c *Control) aloof(k kind, body []byte) message {
	return message{Kind: k, Cluster: c.cluster, Index: roster.FoundingIndex + 1, Time: c.agreedTime(c.now), Line: line{Declared: 1}, From: c.cfg.Addr, Body: body}
}
