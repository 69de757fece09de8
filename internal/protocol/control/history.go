package control

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/placement"
)

// DeclareRestore is an operator's word that several disks were put back from a backup. Every shard compares
// its disks and is reset. That is left out if another restore has been declared since the known one.
func (c *Control) DeclareRestore(known uint64, done func(error)) {
	c.ask(request{Op: opRestored, Known: known}, done)
}

// declare is DeclareRestore for what this process has found out. It does nothing while it waits for an earlier answer.
func (c *Control) declare(r request) {
	if !c.restore.declaring {
		r.Op, c.restore.declaring = opRestored, true
		c.ask(r, func(error) { c.restore.declaring = false })
	}
}

// LastRestore names the last declared restore that this node knows of, even before it is admitted.
func (c *Control) LastRestore() uint64 { return c.state.LastRestore() }

// StopMarking is an operator's word that no key which a reset may have lost will get another event.
func (c *Control) StopMarking(done func(error)) {
	c.ask(request{Op: opStopMarking}, done)
}

// ClockLag is how far the cluster time that a node has saved may be behind its last commit.
const ClockLag = 2500 * ms

// resetsTooSoon reports whether a report would reset its shard while cluster time may still be behind the last commits before a power
// cut. Their monitors would pass for ones that were written since, and get no mark. The report comes again.
func (l *leader) resetsTooSoon(r cluster.Report) bool {
	s := &l.state.Shards[r.Shard]
	return l.now-l.elected < ClockLag && endsComparison(r) && (s.Mode == cluster.Force || l.state.OwesReset(s))
}

func endsComparison(r cluster.Report) bool {
	return r.Kind == cluster.Newest || r.Kind == cluster.Started || r.Kind == cluster.Resumed
}

// updateHistories takes the declared restores into a draft, and moves the shards that have ended a comparison to a new history.
func (l *leader) updateHistories(old, next *cluster.View, now time.Duration) {
	next.Histories = slices.Clone(next.Histories)
	l.updateLongestWithin(next)
	next.CursorSecret = cmp.Or(next.CursorSecret, l.signing)
	next.LapsedResetAt = max(next.LapsedResetAt, old.LapsedReset(now))
	if next.MarkingMemory = 0; old.Marking(now) > 0 || old.AwaitsReset() {
		next.MarkingMemory = old.Memory() // a shorter retention would not have made the cluster forget the lost keys at once
	}
	for _, r := range l.reports {
		if !endsComparison(r) || !placement.Current(old, r) {
			continue
		}
		was, s := &old.Shards[r.Shard], &next.Shards[r.Shard]
		if !was.Comparing() && !old.StartsWithReset(was) || s.Comparing() || s.History != was.History {
			continue
		}
		if s.Resets == was.Resets && next.OwesReset(s) {
			placement.NoteReset(s, r.Epoch, now)
		}
		l.enterHistory(next, s, r.End, now)
	}
	if r, found := l.declaration(); l.restore.Pending || found {
		h, cause := cluster.History{At: now, Restored: true, From: old.Index}, "an operator has declared a restore"
		h.Declared = old.RestoredHistory().Declared + 1
		if l.cfg.Wall != nil {
			h.Declared = max(h.Declared, uint64(max(0, l.cfg.Wall().UnixMilli())))
		}
		switch {
		case r.Twin != 0:
			h.Twin, cause = r.Twin, "a second cluster has had the same seeds"
		case r.Absorbs != 0:
			h.Absorbs, cause = true, "machines from a backup have run apart from this cluster"
		}
		l.log.Warn(cause + ": every shard marks the monitors that may have lost events")
		l.beginHistory(next, h)
		placement.Restored(next)
		if l.restore.Apart {
			presumeNodes(old, next)
		}
	}
}

// presumeNodes marks the entries that the first change after a restore takes over from the backup.
func presumeNodes(backup, next *cluster.View) {
	for i := range next.Nodes {
		n := &next.Nodes[i]
		was := backup.Node(n.ID)
		n.Presumed = was != nil && was.Incarnation == n.Incarnation
	}
}

// declaration finds a request that declares a restore in the present line.
func (l *leader) declaration() (r request, found bool) {
	for _, r := range l.requests {
		if r.Op == opRestored && r.Known == l.state.LastRestore() {
			return r, true
		}
	}
	return request{}, false
}

// enterHistory lets the shards that restart together share one history, which keeps cursors short.
// It never reuses one that another leader began, since the view may have been restored since.
func (l *leader) enterHistory(v *cluster.View, s *cluster.Shard, end uint64, now time.Duration) {
	lossy := s.Resets > 0 && s.ResetAt == now
	if n := len(v.Histories); n == 0 || v.Histories[n-1].ID != l.history || s.History == uint64(n) || lossy && !v.Histories[n-1].Lossy {
		l.beginHistory(v, cluster.History{At: now, Lossy: lossy})
	}
	for ; s.History < uint64(len(v.Histories)); s.History++ {
		v.Histories[s.History].Extent += end
	}
}

func (l *leader) beginHistory(v *cluster.View, h cluster.History) {
	h.Lossy = h.Lossy || h.Restored
	h.ID = l.cfg.Rand.Uint64() ^ l.incarnation
	v.Histories, l.history = append(v.Histories, h), h.ID
}
