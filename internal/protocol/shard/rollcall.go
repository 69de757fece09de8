package shard

import (
	"maps"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

const (
	// rollCallEvery lets a quick answer come within a deadline's slack.
	rollCallEvery = limits.DeadlineSlack - 2*limits.Tick
	// rollCallWait is the longest that a deadline waits for the answers. An event that has waited longer is refused, and reported as such.
	rollCallWait = limits.HostGiveUp
)

// rollCall asks the other nodes for their waiting events while a deadline is due. Their own reports
// are not enough, since over a slow or cut link a node's first word of an event comes after any slack.
type rollCall struct {
	wanted   bool // a deadline has come due since the last call
	calledAt time.Duration
	answers  map[cluster.NodeID]rollAnswer
}

// rollAnswer is a node's latest peerproto.Waiting.
type rollAnswer struct {
	at, through time.Duration
	since       map[uint64]time.Duration // by a key's digest
}

// awaited reports whether deadlines wait for a node's answer. In a large cluster, the calls of all homes would be an overload.
func (s *Set) awaited(n *cluster.Node) bool {
	return s.env.FewPeers() && n.Working() && n.ID != s.env.Self()
}

func (s *Set) callTheRoll() {
	c, now, view := &s.rollCall, s.env.Now, s.env.View
	if now-c.calledAt < rollCallEvery {
		return
	}
	maps.DeleteFunc(c.answers, func(_ cluster.NodeID, a rollAnswer) bool { return now-a.at > rollCallWait })
	if !c.wanted {
		return
	}
	c.wanted, c.calledAt = false, now.Truncate(time.Millisecond) // as a message has it
	m := peerproto.RollCall{At: c.calledAt}
	for i := range view.Nodes {
		if n := &view.Nodes[i]; s.awaited(n) {
			s.env.Out.Send(n.ID, m.Append(s.env.Out.Scratch()))
		}
	}
}

func (s *Set) heardWaiting(from cluster.NodeID, r *codec.Reader) error {
	var m peerproto.Waiting
	c := &s.rollCall
	if m.Read(r); r.Err() != nil || m.At > c.calledAt || m.At < c.answers[from].at {
		return r.Err()
	}
	a := rollAnswer{m.At, m.Through, make(map[uint64]time.Duration, len(m.Keys))}
	for _, k := range m.Keys {
		a.since[k.Digest] = k.Since
	}
	if c.answers == nil {
		c.answers = map[cluster.NodeID]rollAnswer{}
	}
	c.answers[from] = a
	return nil
}

// answeredThrough lowers the time up to which deadlines may fire to that which all nodes have answered for.
func (s *Set) answeredThrough(through time.Duration) time.Duration {
	for i := range s.env.View.Nodes {
		if n := &s.env.View.Nodes[i]; s.awaited(n) {
			through = min(through, max(s.rollCall.answers[n.ID].through, s.env.Now-rollCallWait))
		}
	}
	return through
}

// unawaitedThrough lowers it further, for a key that an answer names. The report of a refusal since that call may still be on its way.
func (s *Set) unawaitedThrough(key string, through time.Duration) time.Duration {
	digest := peerproto.KeyDigest(key)
	for id, a := range s.rollCall.answers {
		if since, named := a.since[digest]; named && s.env.View.Node(id).Working() {
			through = min(through, max(since, a.at-rollCallWait))
		}
	}
	return through
}
