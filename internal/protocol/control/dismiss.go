package control

import (
	"math"

	"rove.example/rove/internal/base/protostruct"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/state"
)

// A finalized node ends one of the release before only if its own side is the one that is to go on. As between any two lines,
// that is the side with the later restore. Against a later one, only a leader's confirmation after the message counts.

// AnswerOlder calls done with what to tell such a node, or nil. msg is nil before the node has said anything.
// called means that the node has dialled this one. One that has not may be the original of a copy that is being tried out here.
func (c *Control) AnswerOlder(msg []byte, called bool, done func([]byte)) {
	m, err := openMessage(msg)
	switch {
	case c.state.Index == 0:
		done(nil)
	case msg == nil && !called:
		done(c.questionForOlder())
	case err != nil, m.Cluster != c.cluster, m.Index == 0:
		done(nil)
	case m.Line == lineOf(c.state):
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
