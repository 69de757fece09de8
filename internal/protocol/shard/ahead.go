package shard

import (
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/forecast"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// maxAhead is the size from which a state is too costly to send on a guess.
const maxAhead = 1 << 10

// sendAhead follows an accepted commit. It sends a copy of the new state to the earlier host that will probably want it next.
func (h *home) sendAhead(c *peerproto.Commit, host cluster.NodeID, old *replica.Header) {
	if c.Keep+len(c.Data) >= maxAhead {
		return
	}
	next := h.env.Returns.Observe(&forecast.Step{
		Key: c.Key, Type: forecast.Type(c.LastType), Host: host, LastHost: old.Host, Soon: h.env.Now-old.Touched < followsSoon,
		Decided: len(c.Verdicts) > 0, Ended: c.Flags&peerproto.Ended != 0, Guessed: c.Guessed,
	})
	if next != 0 && h.env.View.Node(next).Prompt() {
		rec := h.replica.Latest(c.Key)
		g := peerproto.Grant{Key: c.Key, Version: rec.Version, Rules: rec.Rules, Data: rec.State, Ahead: true}
		h.env.SendBy(c.Ferried, next, g.Append(h.env.Out.Scratch()))
	}
}
