package cluster

import (
	"cmp"
	"slices"
	"time"
)

// History begins whenever shards go on from disks that may be old: after a power cut or a restore, which look
// alike. Histories are numbered from 1, in the order of View.Histories, and a cluster is founded in history 0.
// A restore takes the view back too, so a number can come again, but then with another ID.
type History struct {
	ID uint64        `proto:"1"` // drawn at random
	At time.Duration `proto:"2"` // cluster time
	// Extent is the sum of the log indexes at which shards left the earlier histories. Only nodes of format 5 read it.
	Extent uint64 `proto:"3"`
	// Lossy means that shards may be reset as they enter it.
	Lossy bool `proto:"9"`
	// Restored means that an operator declared a restore. A shard that was in an earlier history is reset when it leaves that.
	Restored bool `proto:"4"`
	// Twin names a second cluster, or the other side of a fork, if it was that and no operator that caused the declaration.
	Twin uint64 `proto:"40"`
	// Only nodes of format 5 read these: the index of the last view before the declaration, and a number that grows with each.
	From     uint64 `proto:"5"`
	Declared uint64 `proto:"41"`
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
	return slices.ContainsFunc(v.Shards, func(s Shard) bool { return v.awaitsReset(&s) })
}

func (v *View) awaitsReset(s *Shard) bool {
	return s.Mode == Force || s.Comparing() && v.OwesReset(s) || v.StartsWithReset(s)
}

// Losses is a number that changes with each restore that is declared and each loss that is accepted, and not as their resets follow. It is never 0.
func (v *View) Losses() uint64 {
	losses := v.LastRestore() + v.RefoundedIn
	for i := range v.Shards {
		if losses += v.Shards[i].Resets; v.awaitsReset(&v.Shards[i]) {
			losses++
		}
	}
	return max(losses+1, 1)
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

// MarksNewKeys reports whether a key that the shard doesn't know may be one that it lost in a reset. Only an operator ends that.
func (v *View) MarksNewKeys(s *Shard) bool {
	return s.Resets > 0 && s.ResetAt > max(v.MarkingStoppedAt, v.LapsedResetAt)
}

// KeepMarkingEnded is for a view that has just been migrated. Formats 1 and 2 ended a marking once the longest retention had passed, and noted
// neither that nor a reset's epoch. Format 1 stored no retention, so the flag's stands in.
func (v *View) KeepMarkingEnded(now, retainIdle time.Duration) {
	var last time.Duration
	for i := range v.Shards {
		if v.Shards[i].ResetEpoch != 0 {
			return
		}
		last = max(last, v.Shards[i].ResetAt)
	}
	if now-last >= cmp.Or(v.LongestTimeouts().RetainIdle, retainIdle) {
		v.LapsedResetAt = max(v.LapsedResetAt, last)
	}
}

// DoubtsDeadlines reports whether a timed instance of the shard may have been overdue in a history that was lost.
func (v *View) DoubtsDeadlines(s *Shard) bool { return v.MarksNewKeys(s) || v.OwesReset(s) }

// Marking counts the shards that mark new keys.
func (v *View) Marking() (shards int) {
	for i := range v.Shards {
		if v.MarksNewKeys(&v.Shards[i]) {
			shards++
		}
	}
	return shards
}

// RepeatsAfterResetUntil returns until when senders may repeat the events of a key that its shard's last reset has lost.
func (v *View) RepeatsAfterResetUntil(key string) time.Duration {
	return v.Shards[v.ShardOf(key)].ResetAt + v.TimeoutsOfKey(key).Retain
}
