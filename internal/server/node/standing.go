package node

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/server/httpapi"
)

// settleTime is how long a new process waits for every shard to be in order before it says that it is ready anyway.
const settleTime = 3 * time.Second

// Standing implements httpapi.Backend.
func (n *node) Standing() *httpapi.Standing { return n.standing.Load() }

// publishStanding runs on the core's goroutine.
func (n *node) publishStanding() {
	control, last := n.core.Peek().Control(), n.Standing()
	s := httpapi.Standing{Self: control.Self(), View: n.core.Peek().View(), Leader: control.Leader(), Why: control.Why()}
	if s.View != nil {
		if n.admitted.IsZero() {
			n.admitted = time.Now()
		}
		s.Rules = n.core.Peek().Rules()
		s.Ready = last.Ready || time.Since(n.admitted) > settleTime ||
			!slices.ContainsFunc(s.View.Shards, func(s cluster.Shard) bool { return s.Mode != cluster.Normal })
		if s.View != last.View {
			n.warm(s.View, last.View)
		}
	}
	switch {
	case n.closing.Load():
		s.Ready, s.Why = false, "this node is shutting down"
	case !s.Ready && s.Why == "":
		s.Why = "this node is catching up"
	}
	if s != *last {
		fresh := s
		n.standing.Store(&fresh)
	}
}

// warm connects to the working nodes, so that no event waits for a handshake.
func (n *node) warm(view, last *cluster.View) {
	if last != nil && slices.Equal(view.Nodes, last.Nodes) {
		return
	}
	var addrs []string
	for _, peer := range view.Nodes {
		if peer.Working() {
			addrs = append(addrs, peer.Addr)
		}
	}
	n.peers.Warm(addrs)
}
