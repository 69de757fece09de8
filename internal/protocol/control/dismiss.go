package control

import (
	"fmt"
	"math"

	"rove.example/rove/internal/base/protostruct"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/roster"
	"rove.example/rove/internal/protocol/control/state"
)

// A finalized node ends one of the release before only if its own side is the one that is to go on. As between nodes that can talk,
// that is the side with the later restore, and then the one with the later recovery.
// Against a later restore, only a leader's confirmation after the message counts. Against a later recovery, this node ends itself,
// unless that was left unfinished.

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
	sameLine, recovered := m.Line == lineOf(c.state), recoveredSince(c.state.Index, m.Index)
	switch {
	case c.state.Index == 0, c.fatal != nil:
		done(nil)
	case msg == nil && !called:
		done(c.diskQuestionForOlder())
	case err != nil, m.Cluster != c.cluster, m.Index == 0:
		done(nil)
	case sameLine && !c.restore.Pending && (c.unfinalized || recovered && !c.mayBeUnfinished(&m)):
		c.yield(m.From)
		done(nil)
	case c.unfinalized:
		done(nil)
	case sameLine && !c.restore.Pending && recovered:
		done(c.answerUnledRecovery(&m))
	case sameLine && c.isAnswered(&m):
		done(c.dismissal())
	case sameLine: // the message may have waited for a connection since before a recovery
		done(c.diskQuestionForOlder())
	case c.awaitsRestoredSide(&m):
		c.yield(m.From)
		done(nil)
	case !called, m.Kind == kindChanges, m.Kind == kindDisk: // which answer questions, though perhaps on a new connection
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

// awaitsRestoredSide reports whether this process has found no leader of its own, and a machine of its cluster has one in a later restore.
// With its shards it could not join that one, even if they could talk.
func (c *Control) awaitsRestoredSide(m *message) bool {
	return c.cfg.Keeps && !c.restore.Pending && c.follower.leaderKnownAt == 0 && c.now-c.started >= groupLost &&
		m.Led && !m.Line.Apart && m.Line.after(c.line()) && c.knowsAddr(m.From)
}

// answerUnledRecovery judges a process that has started with a later recovery and found no leader by its whole state.
func (c *Control) answerUnledRecovery(m *message) []byte {
	if m.Kind != kindChanges {
		return c.questionForOlder(kindFetch, nil)
	}
	list, _ := protostruct.Read[changeList](m.Body)
	switch s := outline(list); {
	case s == nil:
	case !isUnfinishedSince(s, c.state.Index):
		c.yield(m.From)
	case c.led():
		return c.dismissal()
	}
	return nil
}

// questionForOlder is in a line that no node has, so that none takes an index or a time from it. One with no cluster still learns that this one lives.
func (c *Control) questionForOlder(k kind, body []byte) []byte {
	return seal(cluster.OldestFormat, &message{
		Kind: k, Cluster: c.cluster, Index: roster.FoundingIndex + 1, Time: c.agreedTime(c.now), Line: line{Declared: 1}, From: c.cfg.Addr, Body: body,
	})
}

// diskQuestionForOlder makes a node show its present line and index.
func (c *Control) diskQuestionForOlder() []byte {
	return c.questionForOlder(kindCompare, protostruct.Append(nil, diskQuestion{Asker: c.incarnation}))
}

func (c *Control) isAnswered(m *message) bool {
	if m.Kind != kindDisk {
		return false
	}
	a, err := protostruct.Read[diskAnswer](m.Body)
	return err == nil && a.Asker == c.incarnation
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
