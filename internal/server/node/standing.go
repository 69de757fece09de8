package node

import (
	"context"
	"slices"
	"time"

	"rove.example/rove/internal/base/alarm"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/server/httpapi"
	"rove.example/rove/internal/storage/tracelog"
)

// settleTime is how long a new process waits for every shard to be in order before it says that it is ready anyway.
const settleTime = 3 * time.Second

// Standing implements httpapi.Backend.
func (n *node) Standing() *httpapi.Standing {
	standing := n.standing.Load()
	stuck, stopping := n.stuck(), n.stopping.Load()
	if !stuck && !stopping {
		return standing
	}
	now := *standing
	if now.Stopping = stopping; stuck {
		now.Ready, now.Why = false, "its main loop is stuck"
	}
	return &now
}

// A loop is stuck once it has had no tick for stuckLooks. They are counted and not timed, since a pause of the process is no fault of the loop's.
const lookEvery, stuckLooks = 500 * time.Millisecond, 7

func (n *node) watchLoop(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(alarm.Together(lookEvery)) {
		n.unticked.Add(1)
	}
}

func (n *node) stuck() bool { return n.unticked.Load() >= stuckLooks }

// tickHealth runs on the core's goroutine.
func (n *node) tickHealth() {
	n.unticked.Store(0)
	if now := n.core.Peek().ProcessTime(); now-n.checkedAt >= roundEvery {
		n.checkedAt = max(n.checkedAt+roundEvery, now-limits.Heartbeat)
		n.checkHealth()
	}
}

func (n *node) checkHealth() {
	core, before := n.core.Enter(), n.health.trouble
	if core.View() == nil {
		return
	}
	if n.health.alone { // as of the last round, so the one that ends it counts too
		n.core.Enter().NoteUnready()
	}
	s := symptoms{view: core.View(), self: core.Control().Self(), syncWait: core.SyncWait(), acked: core.EventsAcked(), noRoom: n.store.WaitsForRoom()}
	for _, peer := range n.health.round(s) {
		if n.health.unanswered[peer] > 1 { // an idle node has no other cause to look for a detour
			n.core.Enter().Router().Missed(peer)
		}
		n.sendAsk(peer, ping, uint64(time.Since(n.admitted)), "", nil)
	}
	switch trouble := n.health.trouble; trouble {
	case before:
	case "":
		n.cfg.Log.Info("this node is ready again")
	default:
		n.cfg.Log.Warn("this node is not ready", "cause", trouble)
	}
}

// publishStanding runs on the core's goroutine.
func (n *node) publishStanding() {
	control, last := n.core.Peek().Control(), n.standing.Load()
	s := httpapi.Standing{Self: control.Self(), View: n.core.Peek().View(), Leader: control.Leader(), Why: control.Why(), LastNode: control.LastNode()}
	if s.View != nil {
		if n.admitted.IsZero() {
			n.admitted = time.Now()
			n.poller.Post(n.noteRefusals)
		}
		s.Rules, s.AnswerTypes = n.core.Peek().Rules(), n.core.Peek().AnswerTypes()
		n.settled = n.settled || time.Since(n.admitted) > settleTime ||
			!n.core.Peek().AwaitsRules() && !slices.ContainsFunc(s.View.Shards, func(s cluster.Shard) bool { return s.Mode != cluster.Normal })
		s.Ready, s.Trouble = n.settled, n.health.trouble
		if s.View != last.View {
			n.predial(s.View, last.View)
		}
		if self := s.View.Node(s.Self); self != nil && self.Removed {
			n.noteRemoval()
		}
	}
	s.Refusal = control.Refusal()
	switch {
	case n.closing.Load():
		s.Ready, s.Why = false, "this node is shutting down"
	case s.View == nil && n.peers.Mismatch() != "": // the control group would take that for lost machines
		s.Why = n.peers.Mismatch()
	case n.health.alone:
		s.Ready, s.Why, s.Alone = false, s.Trouble, true
	case !s.Ready && s.Why == "":
		s.Why = "this node is catching up"
	}
	if s.View != nil {
		n.publishClock(s.Ready)
	}
	if s != *last {
		fresh := s
		n.standing.Store(&fresh)
	}
}

// publishClock lets the trace log say when an event was folded, and how far deadlines had fired.
func (n *node) publishClock(ready bool) {
	core := n.core.Peek()
	clock := &tracelog.Clock{
		View: core.View(), Zero: n.began.Add(core.ProcessTime() - core.Now()), Watermark: core.Watermark(),
	}
	if ready && !core.Control().DoubtsTime() {
		clock.SureUntil = n.began.Add(core.ProcessTime() + 2*limits.Doze)
	}
	if holds := core.Holds(); holds != nil {
		clock.HeldSince = holds.Since
	}
	n.trace.SetClock(clock)
}

// predial connects hosts with the nodes that hold shards, so that no event waits for a handshake. Others connect when they first talk.
func (n *node) predial(view, last *cluster.View) {
	if last != nil && slices.Equal(view.Nodes, last.Nodes) {
		return
	}
	var addrs []string
	for _, peer := range view.Nodes {
		if peer.Working() && (peer.Lasts() || peer.Voter || !n.cfg.NoShards) {
			addrs = append(addrs, peer.Addr)
		}
	}
	n.peers.Predial(addrs)
}
