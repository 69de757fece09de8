package sim

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// timeoutSlack is how much sooner than a timeout an event must be answered for its absence to be no cause.
const timeoutSlack = time.Second

// awaitedBy has the types that each rule with a "within" waits for.
var awaitedBy = map[string][]string{"answered": {"end"}, "chosen": {"end"}, "stated": {"end"}, "paired": {"b"}, "complete": {"b", "end"}}

// heldUp reports whether a verdict's timeout may rightly have run out, since an event that it waited for was answered too late.
func (l *Workload) heldUp(k *key, v verdict.Verdict) bool {
	// What a "within" waits for is judged once its own past has come.
	timeout, awaited := min(l.world.Pending, within), map[event.ID]bool{}
	switch {
	case v.Reason == verdict.MissingEvent:
		k.addPast(v.Trigger, awaited)
	case v.Reason == verdict.Overdue, v.Reason == verdict.NoStart && v.Rule == "paired": // only "order: any" times out that way
		for _, e := range k.events {
			if slices.Contains(awaitedBy[v.Rule], e.Type) {
				k.addPast(e.ID, awaited)
			}
		}
	default:
		return false
	}
	began := k.first // of a verdict with no trigger
	if sent, ok := k.sent[v.Trigger]; ok {
		began = sent
	}
	for id, at := range k.answered {
		if (awaited[id] || isMark(v)) && at-began > timeout-timeoutSlack {
			return true
		}
	}
	return false
}

// addPast adds an event and all that it follows to a set.
func (k *key) addPast(id event.ID, past map[event.ID]bool) {
	if id.Seq == 0 || past[id] {
		return
	}
	past[id] = true
	k.addPast(event.ID{Source: id.Source, Seq: id.Seq - 1}, past)
	for _, e := range k.events {
		if e.ID == id {
			for _, before := range e.After {
				k.addPast(before, past)
			}
		}
	}
}

// noticeWithin is how long the control group may take to notice lost machines.
const noticeWithin = 2 * time.Second

// expectLoss notes the fate of each key, just before these machines lose their disks.
func (l *Workload) expectLoss(machines []*Node) {
	w, view := l.world, l.world.View()
	lost := func(id cluster.NodeID) bool { return slices.Contains(machines, w.Node(id)) }
	var voters []cluster.NodeID
	for _, n := range view.Nodes {
		if n.Voter {
			voters = append(voters, n.ID)
		}
	}
	mostOf := func(ids []cluster.NodeID) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(ids), lost)) <= len(ids)
	}
	w.After(noticeWithin, func() { // a move may seat one of them before its loss is known
		now := w.View()
		if now == nil {
			return
		}
		hasLostMost := func(e cluster.Epoch) bool {
			left := slices.DeleteFunc(slices.Clone(e.Acceptors), func(a cluster.Acceptor) bool { // one that was seated after its return has lost nothing
				return lost(a.Node) && (a.Restarted || now.Node(a.Node).Incarnation == view.Node(a.Node).Incarnation)
			})
			return 2*len(left) <= len(e.Acceptors)
		}
		for _, k := range l.keys {
			if s := &now.Shards[w.ShardOf(k.name)]; slices.ContainsFunc(s.Past[s.Seal.Epochs:], hasLostMost) || hasLostMost(s.Present()) {
				k.fate = forsaken
			}
		}
	})
	for _, k := range l.keys {
		s := view.Shards[w.ShardOf(k.name)]
		held := slices.ContainsFunc(s.Members, func(m cluster.Member) bool { return m.Has == cluster.States && !lost(m.Node) })
		if mostOf(voters) && len(s.Acceptors())-len(slices.DeleteFunc(s.Acceptors(), lost)) >= cluster.MinQuorum {
			k.undecidedFrom = max(w.Now-time.Second, 1)
		}
		switch {
		case mostOf(s.Acceptors()):
			k.fate = forsaken
		case !held, mostOf(voters): // without the voters, nobody knows whether the shard had other members in the end
			k.fate = max(k.fate, mayLose)
		}
	}
}
