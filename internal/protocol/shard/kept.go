package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replication"
)

// kept describes the entries that a log keeps for its keepers.
type kept struct {
	trimmed  uint64
	since    time.Duration // when the log was last trimmed, or had nothing to trim
	expiries []lastExpiry
}

// lastExpiry is the index of the last entry that deleted data of an entity. That is empty if it is not known.
type lastExpiry struct {
	entity string
	index  uint64
}

// noteExpiry is due when an entry is applied that deletes a monitor or some of its verdicts. Only the home knows whose verdicts they are.
func (st *seat) noteExpiry(key string, index uint64) {
	if key == "" && st.home != nil {
		key = st.home.catalog.DeletedAt(index)
	}
	var entity string
	if key != "" {
		entity, _ = cluster.SplitKey(key)
	}
	k := &st.kept
	if i := slices.IndexFunc(k.expiries, func(x lastExpiry) bool { return x.entity == entity }); i >= 0 {
		k.expiries[i].index = index
	} else {
		k.expiries = append(k.expiries, lastExpiry{own(entity), index})
	}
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
		!env.View.Node(m.Node).Working() && slices.ContainsFunc(st.kept.expiries, func(x lastExpiry) bool {
			return x.index > has && env.Now-st.kept.since >= st.retentionOf(x.entity)
		})
}

// retentionOf is how long a log may keep the expired data of an entity.
func (st *seat) retentionOf(entity string) time.Duration {
	view := st.set.env.View
	if entity == "" {
		return view.ShortestRetention()
	}
	return min(view.SendersRetention(), view.TimeoutsOf(entity).Retain)
}
