package shard

import (
	"time"

	"rove.example/rove/internal/protocol/replication"
)

// kept describes the entries that a log keeps for its keepers.
type kept struct {
	trimmed uint64
	since   time.Duration // when the log was last trimmed, or had nothing to trim
	expiry  uint64        // the index of the last monitor's expiry
}

func (st *seat) noteTrimmed() {
	if st.log.State() == replication.Leading && st.log.Trimmed() < st.log.Applied() {
		for m := range st.log.Members() {
			st.log.StaysPartial(m.Node, m.Level < m.Role && !st.set.env.View.Node(m.Node).TakesCopies())
		}
	}
	if k, trimmed := &st.kept, st.log.Trimmed(); trimmed != k.trimmed || trimmed >= st.log.Applied() || k.since == 0 {
		k.trimmed, k.since = trimmed, st.set.env.Now
	}
}

// keepsTooMuch reports whether the log that is kept for a keeper is too long, or may hold the data of a monitor that has expired.
func (st *seat) keepsTooMuch(m replication.Member) bool {
	env, has := st.set.env, max(m.Synced, st.log.Trimmed())
	return st.log.Applied() > has+maxLag ||
		st.kept.expiry > has && !env.View.Node(m.Node).Working() && env.Now-st.kept.since >= env.View.ShortestRetention()
}
