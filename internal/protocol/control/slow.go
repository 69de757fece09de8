package control

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/roster"
	"rove.example/rove/internal/protocol/control/state"
)

const (
	// A round is bad for a node whose longest wait is slowFactor times the usual one, and longer by slowMargin.
	slowFactor, slowMargin = 3, 15 * ms
	// A bad round adds badRound to a node's score, and a good one takes 1 off. So one bad round alone does not make it unwell.
	badRound, unwellScore, slowScore = 2, 3, 10
	// A node is starved in a round if it loses slowFactor times the time that the median holder does, and starvedMargin more. Two such rounds make it slow.
	starvedMargin, starvedRound = slowRound / 5, slowScore / 2
	// slowShare means that at most one holder in so many is slow at a time, or one in a smaller cluster, and as many other nodes.
	// More may be starved, since each of those would hold the whole cluster up. With yet more, the others would starve of their work.
	slowShare, starvedShare = 8, 4
	// maxRelapses is how often the time to recover doubles.
	maxRelapses = 5
)

// record is what the leader remembers of a node's rounds.
type record struct {
	score     int
	wait      time.Duration // the longest of the last bad round
	cause     cluster.Slowness
	starved   bool // in the last bad round
	slowSince time.Duration
	unwellAt  time.Duration
	relapses  int
	earlier   waits // what it reported for the round before
}

// secondLongest keeps the two longest of some waits, since one node's word is not enough.
type secondLongest struct{ first, second time.Duration }

func (s secondLongest) with(wait time.Duration) secondLongest {
	return secondLongest{max(s.first, wait), max(s.second, min(s.first, wait))}
}

// testimony is the waits that others report of one node.
type testimony struct {
	longest time.Duration // in this round
	lately  secondLongest // each witness's longest in this round and the one before
}

func (t testimony) with(present, earlier time.Duration) testimony {
	return testimony{max(t.longest, present), t.lately.with(max(present, earlier))}
}

// wait is the longest of this round that a second witness bears out. That may have been in
// the round before, since a lossy link strikes each of a node's few leaders only now and then.
func (t testimony) wait() time.Duration { return min(t.longest, t.lately.second) }

// judgeRound scores every node against the others. If all are slow, as under overload, none is.
func (l *leader) judgeRound() {
	seen, accused := map[cluster.NodeID]testimony{}, map[cluster.NodeID]testimony{}
	var judged []*cluster.Node
	for i := range l.state.Nodes {
		n := &l.state.Nodes[i]
		if !n.Working() {
			continue
		}
		judged = append(judged, n)
		p := l.peer(n)
		for _, id := range named(&p.waits, &p.earlier) {
			present, earlier := p.waits.of(id), p.earlier.of(id)
			seen[id] = seen[id].with(present, earlier)
			accused[id] = accused[id].with(p.waits.accusation(present), p.earlier.accusation(earlier))
		}
		p.earlier = p.waits
	}
	var all, lost []time.Duration
	for _, n := range judged {
		if w := &l.peer(n).waits; n.Stores() { // the others are sent no entries, so they would always seem quicker
			all, lost = append(all, max(w.Sync, w.Tick, seen[n.ID].wait())), append(lost, w.Lost)
		}
	}
	if len(all) < minVoters {
		return
	}
	slices.Sort(all)
	slices.Sort(lost)
	usual, usualLost, receiving := all[(len(all)-1)*3/4], lost[len(lost)/2], catchingUp(&l.state.View)
	large := len(all) >= 2*starvedShare // among fewer holders, the others could not bear a starved one's work
	for _, n := range judged {
		p, answers := l.peer(n), accused[n.ID].wait()
		if n.Avoided { // few send it entries
			answers = max(answers, p.roundTrip)
		}
		wait, cause := blame(&p.waits, answers)
		p.roundTrip = 0
		switch bad := wait > max(slowFactor*usual, usual+slowMargin); {
		case large && p.waits.Lost > max(slowFactor*usualLost, usualLost+starvedMargin):
			p.score, p.wait, p.cause, p.starved = min(p.score+starvedRound, slowScore), p.waits.Lost, cluster.SlowProcess, true
		case !bad:
			p.score = max(0, p.score-1)
		case !receiving[n.ID]:
			p.score, p.wait, p.cause, p.starved = min(p.score+badRound, slowScore), wait, cause, false
		}
		if p.score >= unwellScore || p.unwellAt == 0 {
			p.unwellAt = l.now
		}
	}
}

// blame returns a node's longest wait and its cause. A late process makes syncs seem late too, and either makes answers late.
func blame(own *waits, answers time.Duration) (time.Duration, cluster.Slowness) {
	wait := max(own.Tick, own.Sync, answers)
	switch {
	case 2*own.Tick >= wait:
		return wait, cluster.SlowProcess
	case 3*own.Sync >= wait: // an answer waits for the sync under way, and then for its own
		return wait, cluster.SlowDisk
	}
	return wait, cluster.SlowLink
}

// catchingUp returns the nodes that are being sent a copy or what they missed, which excuses them.
func catchingUp(v *cluster.View) map[cluster.NodeID]bool {
	nodes := map[cluster.NodeID]bool{}
	for i := range v.Shards {
		for _, m := range v.Shards[i].Members {
			if m.Stale || m.Has < m.Wants {
				nodes[m.Node] = true
			}
		}
	}
	return nodes
}

// updateSlow marks the nodes of a draft that have stayed slow, the worst first, and clears those that have stayed well.
func (l *leader) updateSlow(next *state.State) {
	var suspects, rested []*cluster.Node
	holders, slow := 0, map[bool]int{} // by whether they store
	for i := range next.Nodes {
		n := &next.Nodes[i]
		p := l.peers[n.ID]
		if !n.Working() || p == nil || p.incarnation != n.Incarnation {
			continue
		}
		if n.Stores() {
			holders++
		}
		if n.Slow != cluster.NotSlow {
			l.reviewSlow(n, &p.record)
			slow[n.Stores()]++
			if n.Stores() && n.Slow != cluster.NotSlow && p.score == 0 {
				rested = append(rested, n)
			}
		} else if p.score >= slowScore {
			suspects = append(suspects, n)
		}
	}
	slices.SortStableFunc(rested, func(a, b *cluster.Node) int { return cmp.Compare(l.peers[a.ID].unwellAt, l.peers[b.ID].unwellAt) })
	slices.SortStableFunc(suspects, func(a, b *cluster.Node) int { return cmp.Compare(l.peers[b.ID].wait, l.peers[a.ID].wait) })
	for _, n := range suspects {
		r, share := &l.peers[n.ID].record, slowShare
		if r.starved {
			share = starvedShare
		}
		switch {
		case slow[n.Stores()] < max(1, holders/share):
			slow[n.Stores()]++
		case r.starved && n.Stores() && len(rested) > 0: // starvation moves from machine to machine
			l.clearSlow(rested[0])
			rested = rested[1:]
		default:
			continue
		}
		if r.slowSince != 0 && l.now-r.slowSince < roster.ForgetAfter {
			r.relapses = min(r.relapses+1, maxRelapses)
		} else {
			r.relapses = 0
		}
		n.Slow, r.slowSince = r.cause, l.now
		l.log.Warn("a node is far slower than the others, so its homes move", "member", n.Name, "cause", n.Slow.String(), "wait", r.wait.String())
	}
}

func (l *leader) clearSlow(n *cluster.Node) {
	n.Slow, n.Avoided = cluster.NotSlow, false
	l.log.Info("a slow node is well again", "member", n.Name)
}

func (l *leader) reviewSlow(n *cluster.Node, r *record) {
	r.slowSince, r.unwellAt = cmp.Or(r.slowSince, l.now), cmp.Or(r.unwellAt, l.now)
	switch hold := max(slowHold, n.CopyTime); {
	case l.now-r.unwellAt >= hold<<r.relapses:
		l.clearSlow(n)
	case !n.Avoided && r.score >= slowScore && l.now-r.slowSince >= hold:
		n.Avoided = true
		l.log.Warn("a node stays slow, so its seats move", "member", n.Name, "cause", n.Slow.String())
	}
}
