package shard

import (
	"bytes"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/replica"
)

const (
	// indexOverhead is what opening an index costs, in the unit of sweepPerTick.
	indexOverhead = 1000
	// indexChunk is how many monitors are taken from an index, or added to one, at a time.
	indexChunk = 1024
	// mostPrompts is how many monitors a review finds before it waits for their turn.
	mostPrompts = 4096
)

// review is a home's walk over its unfinished monitors. Only lost states, a reset or a time that went back call for one.
type review struct {
	walking bool
	rewinds bool
	cursor  unfinishedCursor
	causes  []byte // as it began, until the catalog has them
}

// reviewCauses names all that can have left monitors in doubt. It is nil if nothing has, or the catalog shows a review since.
func (h *home) reviewCauses() []byte {
	if h.replica.Origin() == 0 && h.placement.Resets == 0 && len(h.env.View.Gaps) == 0 {
		return nil
	}
	causes := codec.Uint(codec.Uint(codec.Uint(nil, h.replica.Origin()), h.placement.Resets), h.placement.ResetEpoch)
	for _, gap := range h.env.View.Gaps {
		causes = codec.Uint(causes, gap.Before)
	}
	if bytes.Equal(causes, h.replica.CatalogRecord(reviewedKey)) {
		return nil
	}
	return causes
}

// beginReview starts from the first monitor, if there is any cause.
func (h *home) beginReview() {
	v := review{causes: h.reviewCauses(), rewinds: h.timers.lead.fresh || h.replica.Touched()-h.env.Now > maxRecordLead}
	v.walking = v.rewinds || v.causes != nil
	h.timers.review = v
}

// reviewFirst is review, if verdicts wait for it.
func (h *home) reviewFirst() {
	if v := &h.timers.review; v.walking && (v.rewinds || h.replica.Origin() != 0) {
		h.review()
	}
}

func (h *home) review() {
	t, v := h.timers, &h.timers.review
	switch {
	case !v.walking && v.causes == nil, h.replica.Applied() < t.sweepAfter, !h.mayWalk():
	case v.walking && len(t.prompts) < mostPrompts:
		v.walking = h.set.walkUnfinished(&h.replica, &v.cursor, func(key string, rec *replica.Record) {
			h.attend(key, rec, &h.set.indexBudget)
		})
		h.expiry().ExpireOffered()
	case !v.walking && len(t.prompts) == 0:
		h.editCatalog(replica.Edits{}.Set(reviewedKey, v.causes))
		v.causes = nil
	}
}

// seeksMarks reports whether the home's review may yet find monitors that are owed one.
func (h *home) seeksMarks() bool { return h.timers.review.walking }

// unfinishedCursor is a place among the rows of an index, or else among the monitors themselves.
type unfinishedCursor struct {
	at      string
	inIndex bool
}

// walkUnfinished visits some unfinished monitors, as far as the budget goes, and reports whether more are left.
// It may miss one that is written meanwhile. visit must not change the replica.
func (s *Set) walkUnfinished(r *replica.Replica, c *unfinishedCursor, visit func(string, *replica.Record)) (more bool) {
	if c.at == "" {
		all, finished := replica.CountMonitors(r.Counts())
		c.inIndex = r.Indexed() && (all-finished)*replica.LookupCost < all
	}
	if c.inIndex {
		c.at = s.walkIndex(r, c.at, visit)
	} else {
		c.at = s.budget(&s.indexBudget).Scan(r.Monitors(c.at), 1, func(key string, rec *replica.Record) bool {
			if !rec.Finished() {
				visit(key, rec)
			}
			return true
		})
	}
	return c.at != ""
}

// walkIndex returns the row to go on from, or "" at the end.
func (s *Set) walkIndex(r *replica.Replica, from string, visit func(string, *replica.Record)) (next string) {
	var rows, keys []string
	for row, key := range r.Unfinished(from) {
		if row = own(row); len(keys) >= min(indexChunk, max(1, s.indexBudget/replica.LookupCost)) {
			next = row
			break
		}
		rows, keys = append(rows, row), append(keys, own(key))
	}
	s.indexBudget -= indexOverhead
	for i, key := range keys {
		if i > 0 && s.sliceOver() {
			return rows[i]
		}
		s.indexBudget -= replica.LookupCost
		visit(key, new(r.Committed(key)))
	}
	return next
}

// buildIndexes goes on with those of an earlier release's disk, the homes' first, and reports whether the slice is over.
func (s *Set) buildIndexes() (over bool) {
	for len(s.unindexed) > 0 && !over {
		i := max(0, slices.IndexFunc(s.unindexed, func(st *seat) bool { return st.home != nil }))
		st := s.unindexed[i]
		if !st.replica.Indexed() {
			st.replica.BuildIndex(indexChunk)
		}
		if st.replica.Indexed() {
			if s.unindexed = slices.Delete(s.unindexed, i, i+1); st.home != nil && !st.timers.review.walking {
				st.home.beginReview()
			}
		}
		over = s.sliceOver()
	}
	return over
}
