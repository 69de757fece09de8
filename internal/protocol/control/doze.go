package control

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// nextBeat is the first multiple of beat in cluster time after a process time. All heartbeats fall on those, so that they share frames and wake-ups.
func (c *Control) nextBeat(after time.Duration) time.Duration {
	return after + beat - c.Now(after)%beat
}

// Rests reports whether the control group has nothing to do at this node but the next heartbeat, since all that it listens for has come.
func (c *Control) Rests() bool {
	f := &c.follower
	every, _ := c.circle().pace()
	silent := func(x watch) bool { return c.now-x.answered > every+tickEvery || x.refused }
	switch {
	case !c.admitted || c.leaving || c.restarting || c.diskStalled || c.recovery != nil || c.voter.rejoin != nil || c.voter.lagging != 0:
		return false
	case f.news || f.aheadIndex > c.state.Index || len(c.caller.calls)+len(c.caller.reports) > 0 || slices.ContainsFunc(c.observer.watches, silent):
		return false
	case c.leader != nil:
		return c.leader.rests()
	}
	return c.led() && f.doubted == 0 && c.now-f.heard <= c.leaderTimeout()-electionTimeout+beat+tickEvery
}

// rests is false in a large cluster, whose pings are spread over all ticks.
func (l *leader) rests() bool {
	return len(l.state.Nodes) <= smallCluster && !l.urgent && !l.changed && len(l.reports)+len(l.copied.reports)+len(l.joiners) == 0 &&
		!slices.ContainsFunc(l.state.Nodes, func(n cluster.Node) bool {
			p := l.peers[n.ID]
			return n.State != cluster.Left && (n.State != cluster.Up || p == nil || p.stuckAt != 0 || p.deadline != 0 && (p.thirds > 0 || l.now-p.askedAt > tickEvery))
		})
}

// ExpectTick says that the next tick is not late until a time.
func (c *Control) ExpectTick(at time.Duration) { c.stopwatch.expected = at }
