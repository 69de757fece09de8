package shard

import (
	"bytes"
	"cmp"
	"slices"

	"rove.example/rove/internal/base/invariant"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/replica"
)

// removalsPrefix and a number are the key of the runs that one group of entries has deleted. The numbers are used again, or scans would wade through deleted keys.
const removalsPrefix = "x"

const (
	// A sweep's removals are taken out of the leaves once they have subtractAt runs. It waits while they have mostGone.
	subtractAt, mostGone = 1024, 4096
	// hoursAtOnce is how many hours' leaves one entry rewrites.
	hoursAtOnce = 16
	// A group of several entries deletes at most so many.
	monitorsInGroup, batchesInGroup = 16, 256
)

// removals is the verdicts that have expired, and are still in the leaves. The first of a group of entries that delete batches
// stores the runs of all. Monitors expire in the order of their keys, so to rewrite a leaf for each would cost far more.
type removals struct {
	gone    sheet // as of the log's end
	records int
	// deleting has the entries that delete batches, and may not be applied yet.
	deleting []deletion
}

type deletion struct {
	key   string
	index uint64
}

// loadRemovals is for a new home. The log may have ended inside the last group, whose record then names batches that are still there.
func (h *home) loadRemovals() {
	t := &h.timeline
	var last []byte
	for _, value := range h.replica.CatalogRecords(removalsPrefix, "") {
		if last != nil {
			t.gone.addEncoded(last)
			t.records++
		}
		last = append(last[:0], value...)
	}
	if last == nil {
		return
	}
	deleted := h.withoutStored(last)
	edits := replica.Edits{}.Set(removalKey(t.records), nil)
	if len(deleted) > 0 {
		edits = t.store(nil, deleted)
	}
	if !bytes.Equal(deleted, last) {
		h.editCatalog(edits)
	}
}

// withoutStored leaves out of a record the batches that the tables have. One with too many for a group was stored with their deletion.
func (h *home) withoutStored(record []byte) []byte {
	var gone sheet
	gone.addEncoded(record)
	stored := map[uint64]bool{}
	for _, of := range gone.series {
		for i, r := range of.runs {
			if _, known := stored[r.first]; !known && len(stored) == batchesInGroup {
				return record
			} else if !known {
				stored[r.first] = len(h.replica.Batch(r.first).Verdicts) > 0
			}
			if stored[r.first] {
				of.runs[i].n = 0
			}
		}
	}
	return encodeSeries(gone.series)
}

// mayRemove reports whether the timeline is ready for batches to be deleted.
func (h *home) mayRemove() bool { return h.timeline.current && h.timeline.gone.runs < mostGone }

// isDeleting reports whether the tables may still have batches of a monitor that the log has deleted. They must not be removed twice.
func (h *home) isDeleting(key string) bool {
	t := &h.timeline
	for len(t.deleting) > 0 && t.deleting[0].index <= h.replica.Applied() {
		t.deleting = t.deleting[1:]
	}
	return slices.ContainsFunc(t.deleting, func(d deletion) bool { return d.key == key })
}

// deletions is a group of entries that delete the batches which gone describes.
type deletions struct {
	keys    []string
	entries []replica.Entry
	newest  newestByOutcome
	gone    sheet
}

func (d *deletions) add(key string, e *replica.Entry, newest newestByOutcome) {
	d.keys, d.entries = append(d.keys, key), append(d.entries, *e)
	for outcome, index := range newest {
		d.newest[outcome] = max(d.newest[outcome], index)
	}
}

// proposeDeletion proposes a group of one.
func (h *home) proposeDeletion(key string, e *replica.Entry, newest newestByOutcome, gone *sheet) {
	h.proposeDeletions(&deletions{[]string{key}, []replica.Entry{*e}, newest, *gone})
}

func (h *home) proposeDeletions(d *deletions) {
	t := &h.timeline
	invariant.Check(t.current && h.catalog.current, "verdicts are counted before they are deleted")
	if h.recordExpiry(d.newest); slices.Max(d.newest[:]) > t.sheeted {
		h.closeSheet()
	}
	if d.gone.runs > 0 {
		h.raiseHorizons(&d.gone)
		d.entries[0].Edits = t.store(nil, encodeSeries(d.gone.series))
	}
	for i, key := range d.keys {
		h.propose(&d.entries[i])
		t.deleting = append(t.deleting, deletion{key, h.replica.End()})
	}
}

func (r *removals) store(edits replica.Edits, value []byte) replica.Edits {
	r.gone.addEncoded(value)
	r.records++
	return edits.Set(removalKey(r.records-1), value)
}

func removalKey(number int) string { return removalsPrefix + sortable(uint64(number))[4:] }

func (h *home) maySubtract() bool {
	t := &h.timeline
	due := t.gone.runs >= subtractAt || t.gone.runs > 0 && !h.timers.sweeping && len(h.sheddings) == 0
	return due && len(h.unappliedLeaves()) == 0 && !h.full()
}

// subtractRemovals takes some of them out of the leaves, and stores the rest anew.
func (h *home) subtractRemovals() {
	t, s := &h.timeline, subtraction{}
	var left []byte
	for i, gone := range t.gone.leaves(0) {
		if i < hoursAtOnce && s.bytes < env.PortionBytes {
			gone.value = s.fromHour(h, gone)
		}
		left = append(left, gone.value...)
	}
	h.set.findBudget -= seekCost + t.gone.runs
	var edits replica.Edits
	records := t.records
	if t.gone, t.records = (sheet{}), 0; len(left) > 0 {
		edits = t.store(edits, left)
	}
	for number := t.records; number < records; number++ {
		edits = edits.Set(removalKey(number), nil)
	}
	h.editLeaves(s.changed, edits)
}

type subtraction struct {
	changed []leaf
	bytes   int
}

// fromHour subtracts a leaf of removals from the stored leaves of its hour. It returns those for which the entry has no room.
func (s *subtraction) fromHour(h *home, removed leaf) (left []byte) {
	var gone sheet
	gone.addEncoded(removed.value)
	for _, of := range gone.series {
		slices.SortFunc(of.runs, func(a, b run) int { return cmp.Compare(a.first, b.first) })
	}
	for l := range h.storedLeaves(leavesThrough(removed.outcome(), removed.newest())) {
		if s.bytes >= env.PortionBytes {
			return encodeSeries(gone.series)
		}
		var stored sheet
		stored.addEncoded(l.value)
		if h.set.findBudget -= len(l.value); stored.subtract(&gone) {
			s.changed, s.bytes = append(s.changed, leaf{key: own(l.key), value: encodeSeries(stored.series)}), s.bytes+len(l.value)
		}
		if gone.runs == 0 {
			break
		}
	}
	return nil
}

// subtract takes out of both sheets the runs of gone that lie in those of s, and reports whether there were any.
func (s *sheet) subtract(gone *sheet) bool {
	before := gone.runs
	for _, of := range s.series {
		place, ok := gone.places[of.facets]
		for i := 0; ok && i < len(of.runs); i++ {
			r, removed := &of.runs[i], gone.series[place].runs
			k, _ := slices.BinarySearchFunc(removed, r.first, func(x run, index uint64) int { return cmp.Compare(x.first, index) })
			for ; k < len(removed) && removed[k].first <= r.last; k++ {
				r.n, removed[k].n, gone.runs = r.n-removed[k].n, 0, gone.runs-1
			}
		}
	}
	return gone.runs < before
}
