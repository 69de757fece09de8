package control

import (
	"fmt"
	"math"

	"rove.example/rove/internal/base/protostruct"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/state"
)

// A finalized node ends one of the release before only if its own side is the one that is to go on. As between nodes that can talk,
// that is the side with the later restore, and then the one with the later recovery.
// Against a later restore, only a leader's confirmation after the message counts. Against a later recovery, this node ends itself.

// Unfinalized reports whether this node was finalized, and has since taken a state that is not. Its side has then not gone on.
// The format of a saved state does not show that, since the disk is marked before the state is saved.
func (c *Control) Unfinalized() bool { return c.unfinalized }

// noteFormat is due with each new state. A node that is to yield does so at once, before the cluster comes to count on it.
func (c *Control) noteFormat(old, next *state.State) {
	otherSide := lineOf(next) != lineOf(old) || recoveredSince(old.Index, next.Index)
	c.unfinalized = next.Format < cluster.Format && (c.unfinalized || old.Format == cluster.Format || c.cfg.Finalized && otherSide)
	if !c.unfinalized || !c.cfg.Keeps {
		return
	}
	for _, n := range next.Nodes {
		if n.Working() && !n.Presumed && n.Format < cluster.Format && n.Name != c.cfg.Name {
			c.yield(n.Addr)
			return
		}
	}
}

func recoveredSince(index, later uint64) bool { return later/recoveryIndexes > index/recoveryIndexes }

func (c *Control) yield(addr string) {
	c.fail(fmt.Errorf("this data directory is from after `rove upgrade finalize`, but its cluster was recovered or restored without that, and runs the release before at %s: "+
		"upgrade the nodes that run, and then start this one again", addr))
}

// AnswerOlder calls done with what to tell such a node, or nil. msg is nil before the node has said anything.
// called means that the node has dialled this one. One that has not may be the original of a copy that is being tried out here.
func (c *Control) AnswerOlder(msg []byte, called bool, done func([]byte)) {
	m, err := openMessage(msg)
	sameLine := m.Line == lineOf(c.state)
	switch {
	case c.state.Index == 0, c.fatal != nil:
		done(nil)
	case msg == nil && !called:
		done(c.questionForOlder())
	case err != nil, m.Cluster != c.cluster, m.Index == 0:
		done(nil)
	case sameLine && !c.restore.Pending && (c.unfinalized || recoveredSince(c.state.Index, m.Index)):
		c.yield(m.From)
		done(nil)
	case c.unfinalized:
		done(nil)
	case sameLine:
		done(c.dismissal())
	case !called, m.Kind == kindChanges: // which answers the question, though perhaps on a new connection
		done(nil)
	case !m.Line.Apart && c.line().after(m.Line):
		done(c.dismissal())
	case !c.led():
		done(nil)
	default:
		c.Confirm(func(err error) {
			if err != nil {
				done(nil)
				return
			}
			done(c.dismissal())
		})
	}
}

// questionForOlder makes a node show its line. It is in a line that no node has, so that none takes an index or a time from it.
func (c *Control) questionForOlder() []byte {
	return seal(cluster.OldestFormat, &message{Kind: kindFetch, Cluster: c.cluster, Index: 1, Line: line{Declared: 1}, From: c.cfg.Addr})
}

// dismissal returns the message at which a node of the release before ends, and asks to be upgraded. No other may get it.
// It has the smallest state that passes on to checkFormat. It names no index, so that no history is compared and no empty node joins.
func (c *Control) dismissal() []byte {
	whole := state.Delta{
		To: math.MaxUint64, Cluster: c.cluster, ShardCount: 1, Nodes: []cluster.Node{{ID: 1}}, Voters: []state.Voter{{ID: 1, Node: 1}},
		Settings: &cluster.Settings{Format: cluster.Format},
	}
	body := protostruct.Append(nil, changeList{Changes: []state.Change{whole.Encode()}})
	return seal(cluster.OldestFormat, &message{Kind: kindChanges, Cluster: c.cluster, From: c.cfg.Addr, Body: body})
}
