package cluster

import (
	"slices"
	"time"
)

// History begins whenever shards go on from disks that may be old: after a power cut or a restore, which look
// alike. Histories are numbered from 1, in the order of View.Histories, and a cluster is founded in history 0.
// A restore takes the view back too, so a number can come again, but then with another ID.
type History struct {
	ID uint64        `proto:"1"` // drawn at random
	At time.Duration `proto:"2"` // cluster time
	// Extent is the sum of the log indexes at which shards left the earlier histories. Of two histories with one parent, it tells which left later.
	Extent uint64 `proto:"3"`
	// Lossy means that shards may be reset as they enter it. Some may then go far back, whatever Extent says.
	Lossy bool `proto:"9"`
	// Restored means that an operator declared a restore. A shard that was in an earlier history is reset when it leaves that.
	Restored bool `proto:"4"`
	// From is the index of the last view before that declaration, or 0 if an earlier release made it. Any later one that lacks this history was given up.
	From uint64 `proto:"5"`
	// Twin is a second cluster with the same seeds, if it was that and no operator that caused the declaration.
	Twin uint64 `proto:"40"`
	// Declared orders restores that know nothing of each other. It is the Unix time of the declaration in milliseconds,
	// but later than that of the view's last one. It is 0 if an earlier release made it.
	Declared uint64 `proto:"41"`
	// Absorbs means that the cluster declared it on finding a shorter history of its own, whose nodes are to hand their shards over and join.
	Absorbs bool `proto:"42"`
}

// LastRestore is the ID of the history that the last declared restore began, or 0.
func (v *View) LastRestore() uint64 { return v.RestoredHistory().ID }

// RestoredHistory is that history, or the zero one.
func (v *View) RestoredHistory() History {
	for _, h := range slices.Backward(v.Histories) {
		if h.Restored {
			return h
		}
	}
	return History{}
}

// Absorbs reports whether the restore that gave another view up takes in the nodes that have it.
func (v *View) Absorbs(other *View) bool {
	var line uint64
	for _, h := range v.Histories {
		if !h.Restored {
			continue
		}
		if line == other.LastRestore() {
			return h.Absorbs
		}
		line = h.ID
	}
	return false
}

// Continues reports whether the view has come from another, which lacks a restore that it has. If not, a restore gave the other up.
func (v *View) Continues(old *View) bool {
	n := len(old.Histories)
	if v.Index <= old.Index || !v.hasHistoriesOf(old) || !v.Succeeds(old.Branch(), old.Index) {
		return false
	}
	return !slices.ContainsFunc(v.Histories[n:], func(h History) bool { return h.From != 0 && h.From < old.Index })
}

func (v *View) hasHistoriesOf(old *View) bool {
	n := len(old.Histories)
	return n == 0 || n <= len(v.Histories) && old.Histories[n-1].ID == v.Histories[n-1].ID
}

// GaveUp reports whether the control group has gone on without the view that had an index.
func (v *View) GaveUp(index uint64) bool {
	_, found := v.GapAt(index)
	return found
}

// GapAt returns the gap in which it did so.
func (v *View) GapAt(index uint64) (gap Gap, found bool) {
	for _, g := range v.Gaps {
		if g.After < index && index < g.Before {
			return g, true
		}
	}
	return Gap{}, false
}

// RestoredSince reports whether a restore was declared after the history with this number began.
func (v *View) RestoredSince(number uint64) bool {
	for _, h := range v.Histories[min(number, uint64(len(v.Histories))):] {
		if h.Restored {
			return true
		}
	}
	return false
}

// OwesReset reports whether an operator's word calls for a reset of the shard, even if it can end its comparison with an election.
func (v *View) OwesReset(s *Shard) bool {
	return v.RestoredSince(s.History) || s.ResetEpoch < v.RefoundedIn
}

// AwaitsReset reports whether a shard is yet to be reset for a restore that was declared, or a loss that was accepted.
func (v *View) AwaitsReset() bool {
	return slices.ContainsFunc(v.Shards, func(s Shard) bool {
		return s.Mode == Force || s.Comparing() && v.OwesReset(&s) || v.StartsWithReset(&s)
	})
}

// StartsWithReset reports whether a shard that has yet to start may have done so, and taken events, in a history that was given up.
func (v *View) StartsWithReset(s *Shard) bool { return s.Mode == Fresh && v.OwesReset(s) }

// Comparing reports whether the shard has yet to go on from disks that may be old: a quorum has restarted, or an operator has accepted a loss.
func (s *Shard) Comparing() bool {
	for _, e := range s.Past {
		restarted := 0
		for _, a := range e.Acceptors {
			if a.Restarted {
				restarted++
			}
		}
		if restarted >= e.Quorum {
			return true
		}
	}
	return s.Mode == Force
}

// MarksNewKeys reports whether a key that the shard doesn't know may be one that it lost in a reset. That does not end during an outage.
func (v *View) MarksNewKeys(s *Shard, now time.Duration) bool {
	if s.Resets == 0 || s.ResetAt <= v.MarkingStoppedAt {
		return false
	}
	if s.ResetEpoch != 0 {
		now = min(now, s.ServedThrough)
	}
	unsure := !v.KnowsWithins && s.ResetEpoch != 0 // a reset by an earlier release may be years old
	return s.ResetAt > v.LapsedResetAt && (unsure || now-s.ResetAt < v.Memory()) ||
		slices.ContainsFunc(v.Gaps, func(g Gap) bool { return v.MarkingStoppedAt < g.At && g.At <= s.ResetAt && max(0, now-g.At) < g.Memory })
}

// LacksMemory reports whether the view has this gap with a shorter Memory.
func (v *View) LacksMemory(gap Gap) bool {
	known, found := v.GapAt(gap.Before - 1)
	return found && known.Memory < gap.Memory
}

// NoteMemory gives one of a draft's gaps its Memory.
func (v *View) NoteMemory(gap Gap) {
	if known, found := v.GapAt(gap.Before - 1); found {
		v.Gaps = slices.Clone(v.Gaps)
		v.Gaps[slices.Index(v.Gaps, known)].Memory = max(known.Memory, gap.Memory)
	}
}

// LapsedReset is the time of the last reset, once no key is marked for it any more, and otherwise 0.
// The leader then ends the marking, or else a longer retention would begin it again.
func (v *View) LapsedReset(now time.Duration) (last time.Duration) {
	for i := range v.Shards {
		last = max(last, v.Shards[i].ResetAt)
	}
	if v.Timeouts.RetainIdle == 0 || now-last < v.Memory() || v.Marking(now) > 0 { // a view of format 1 has no retentions
		return 0
	}
	return last
}

// Marking counts the shards that mark new keys.
func (v *View) Marking(now time.Duration) (shards int) {
	for i := range v.Shards {
		if v.MarksNewKeys(&v.Shards[i], now) {
			shards++
		}
	}
	return shards
}

// RepeatsAfterResetUntil returns until when senders may repeat the events of a key that its shard's last reset has lost.
func (v *View) RepeatsAfterResetUntil(key string) time.Duration {
	return v.Shards[v.ShardOf(key)].ResetAt + v.TimeoutsOfKey(key).Retain
}
