package shard

import (
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/replica"
)

// A filter gets keys for days, so it can't show which of them are news to a monitor that is marked already. A home remembers
// the reports until a walk has reopened their monitors' "*" verdicts. If it takes over before that walk, all keys are news.

// newDrops is the reports that no walk has acted on, by filter.
type newDrops map[dropfilter.Name]reports

type reports struct {
	keys   dropfilter.Set
	all    bool          // of the filter's keys
	latest time.Duration // when the last came
}

// add keeps nothing that aliases keys.
func (d *newDrops) add(name dropfilter.Name, keys dropfilter.Filter, all bool, latest time.Duration) {
	if *d == nil {
		*d = newDrops{}
	}
	r := (*d)[name]
	r.keys.Add(keys)
	(*d)[name] = reports{r.keys, r.all || all, max(r.latest, latest)}
}

// latestOf returns when the last report came that may have a suspect, or 0.
func (d newDrops) latestOf(key string) (latest time.Duration) {
	entity, _ := cluster.SplitKey(key)
	for name, r := range d {
		if name.Covers(entity) && (r.all || r.keys.Has(dropfilter.MarkOfName(key))) {
			latest = max(latest, r.latest)
		}
	}
	return latest
}

// doubtWalks is due when a home opens.
func (h *home) doubtWalks() {
	if len(h.replica.Filters()) > 0 && len(h.replica.CatalogRecord(walkedKey)) == 0 || h.replica.TailHas(replica.Drops) {
		h.suspicion.unwalkedAt = max(h.env.Now, 1)
	}
}

// inheritDrops is due once all filters of earlier leaders are in the tables. The log never says that a kept one has been walked.
func (h *home) inheritDrops() {
	s := &h.suspicion
	for _, f := range h.replica.Filters() {
		if s.unwalkedAt != 0 && f.Form == dropfilter.Split {
			s.news.add(f.Name, nil, true, s.unwalkedAt)
		}
	}
	s.unwalkedAt = 0
}

// isNewSuspect reports whether a round has news for a monitor that is marked.
func (h *home) isNewSuspect(r *round, key string, header *replica.Header) bool {
	return len(r.news) > 0 && h.mayReopen(header) && h.suspects(key) && r.news.latestOf(key) != 0
}

func (h *home) reopenSuspect(r *round, key string) {
	switch rec := h.replica.Latest(key); {
	case !h.isNewSuspect(r, key, &rec.Header):
	case h.knowsMark(key, &rec):
		h.set.sweepBudget -= replica.LookupCost
		h.reopen(key, &rec, r.news.latestOf(key), verdict.Dropped, monitor.SuspectedMessage)
	default:
		r.owing = true
	}
}
