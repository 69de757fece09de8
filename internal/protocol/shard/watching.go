package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// watching is the nodes whose feeds follow shards that this node may come to lead.
// A feed asks nothing while it waits, so only a word from the new leader makes it turn there at once.
type watching struct {
	nodes []watchingNode
	told  []toldHolder
}

type watchingNode struct {
	node  cluster.NodeID
	until time.Duration
}

// toldHolder is a holder that has lately been told of a node.
type toldHolder struct {
	holder, node cluster.NodeID
	until        time.Duration
}

func (w *watching) note(node cluster.NodeID, now time.Duration) {
	w.nodes = slices.DeleteFunc(w.nodes, func(n watchingNode) bool { return n.node == node || n.until < now })
	w.nodes = append(w.nodes, watchingNode{node, now + watchLease})
}

func (w *watching) each(now time.Duration, visit func(cluster.NodeID)) {
	for _, n := range w.nodes {
		if n.until >= now {
			visit(n.node)
		}
	}
}

// shareWatcher tells the shard's holders, this one too, that a node follows its verdicts.
func (h *home) shareWatcher(node cluster.NodeID) {
	w, now := &h.set.watching, h.env.Now
	w.told = slices.DeleteFunc(w.told, func(t toldHolder) bool { return t.until < now })
	for _, m := range h.placement.Members {
		told := func(t toldHolder) bool { return t.holder == m.Node && t.node == node }
		if m.Wants == cluster.States && !m.Away && !slices.ContainsFunc(w.told, told) {
			w.told = append(w.told, toldHolder{m.Node, node, now + watchLease/4})
			news := peerproto.Watching{Node: node}
			h.env.Out.Send(m.Node, news.Append(h.env.Out.Scratch()))
		}
	}
}
