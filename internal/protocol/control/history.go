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
	if !c.declaring {
		r.Op, c.declaring = opRestored, true
		c.ask(r, func(error) { c.declaring = false })
	}
}

// LastRestore names the last declared restore that this node knows of, even before it is admitted.
func (c *Control) LastRestore() uint64 { return c.state.LastRestore() }

// Losses is that of the newest view that this node knows of.
func (c *Control) Losses() uint64 { return c.state.Losses() }

// predatesLoss reports whether a request is an operator's word about the losses until then, and a view has another. The release before names none.
func (r *request) predatesLoss(v *cluster.View) bool {
	return (r.Op == opStopMarking || r.Op == opConfirmRules) && r.Known != 0 && r.Known != v.Losses()
}

// StopMarking is an operator's word that no key which a reset may have lost will get another event.
// It fails with ErrOvertaken if Losses changes on its way, and so does ConfirmRules.
func (c *Control) StopMarking(done func(error)) {
	c.ask(request{Op: opStopMarking, Known: c.Losses()}, done)
}

// ConfirmRules is an operator's word that a rule set is the right one after a founding. The name "" stands for all.
func (c *Control) ConfirmRules(set string, done func(error)) {
	c.ask(request{Op: opConfirmRules, Entity: set, Known: c.Losses()}, done)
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
	next.CursorSecret = cmp.Or(next.CursorSecret, l.signing)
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
	for _, r := range l.requests {
		if r.Op == opRestored && r.Known == old.LastRestore() {
			l.declareIn(next, r.Twin, now)
			if l.history = next.LastRestore(); r.Twin == 0 && next.CanDoubtRules() {
				next.DoubtRules(l.history, now)
			}
			return
		}
	}
}

// declareIn has every shard of a draft compare its disks and be reset, for a twin or else for a restore.
func (c *Control) declareIn(v *cluster.View, twin uint64, now time.Duration) {
	cause := "an operator has declared a restore"
	if twin != 0 {
		cause = "a second cluster, or a second history of this one, may have taken events"
	}
	c.log.Warn(cause + ": every shard marks the monitors that may have lost events")
	c.beginHistory(v, cluster.History{At: now, Restored: true, Twin: twin, From: c.state.Index, Declared: v.RestoredHistory().Declared + 1})
	placement.Restored(v)
}

// enterHistory lets the shards that restart together share one history, which keeps cursors short.
// It never reuses one that another leader began, since the view may have been restored since.
func (l *leader) enterHistory(v *cluster.View, s *cluster.Shard, end uint64, now time.Duration) {
	lossy := s.Resets > 0 && s.ResetAt == now
	if n := len(v.Histories); n == 0 || v.Histories[n-1].ID != l.history || s.History == uint64(n) || lossy && !v.Histories[n-1].Lossy {
		l.history = l.beginHistory(v, cluster.History{At: now, Lossy: lossy})
	}
	for ; s.History < uint64(len(v.Histories)); s.History++ {
		v.Histories[s.History].Extent += end
	}
}

func (c *Control) beginHistory(v *cluster.View, h cluster.History) (id uint64) {
	h.Lossy = h.Lossy || h.Restored
	h.ID = c.cfg.Rand.Uint64() ^ c.incarnation
	v.Histories = append(slices.Clip(v.Histories), h)
	return h.ID
}
