package catalog

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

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
)

// BatchesInGroup is the most that a group of several entries may delete.
const BatchesInGroup = 256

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
func (c *Catalog) loadRemovals() {
	t := &c.timeline
	var last []byte
	for _, value := range c.log.CatalogRecords(removalsPrefix, "") {
		if last != nil {
			t.gone.addEncoded(last)
			t.records++
		}
		last = append(last[:0], value...)
	}
	if last == nil {
		return
	}
	deleted := c.withoutStored(last)
	edits := replica.Edits{}.Set(removalKey(t.records), nil)
	if len(deleted) > 0 {
		edits = t.store(nil, deleted)
	}
	if !bytes.Equal(deleted, last) {
		edit(c.log, edits)
	}
}

// withoutStored leaves out of a record the batches that the tables have. One with too many for a group was stored with their deletion.
func (c *Catalog) withoutStored(record []byte) []byte {
	var gone sheet
	gone.addEncoded(record)
	stored := map[uint64]bool{}
	for _, of := range gone.series {
		for i, r := range of.runs {
			if _, known := stored[r.first]; !known && len(stored) == BatchesInGroup {
				return record
			} else if !known {
				stored[r.first] = len(c.log.Batch(r.first).Verdicts) > 0
			}
			if stored[r.first] {
				of.runs[i].n = 0
			}
		}
	}
	return encodeSeries(gone.series)
}

// MayDelete reports whether the catalog is Current, and has room for more deletions.
func (c *Catalog) MayDelete() bool { return c.timeline.current && c.timeline.gone.runs < mostGone }

// IsDeleting reports whether the tables may still have batches of a monitor that the log has deleted. They must not be removed twice.
func (c *Catalog) IsDeleting(key string) bool {
	t := &c.timeline
	for len(t.deleting) > 0 && t.deleting[0].index <= c.log.Applied() {
		t.deleting = t.deleting[1:]
	}
	return slices.ContainsFunc(t.deleting, func(d deletion) bool { return d.key == key })
}

// DeletedAt returns the key whose batches the entry at an index deletes, if it is being applied, or else "".
func (c *Catalog) DeletedAt(index uint64) string {
	for _, d := range c.timeline.deleting {
		if d.index == index {
			return d.key
		}
	}
	return ""
}

// Deletions is a group of entries, and the batches that they delete.
type Deletions struct {
	Keys    []string
	Entries []replica.Entry
	newest  newestByOutcome
	gone    sheet
}

// AddBatch notes a batch that one of the entries deletes.
func (d *Deletions) AddBatch(b replica.Batch) {
	d.newest.add(b)
	d.gone.addApart(b)
}

// AddEntry adds the entry of a key.
func (d *Deletions) AddEntry(key string, e *replica.Entry) {
	d.Keys, d.Entries = append(d.Keys, key), append(d.Entries, *e)
}

// Runs is the size of the batches' description, which the first entry carries.
func (d *Deletions) Runs() int { return d.gone.runs }

// Delete logs a group. Batches are deleted in no other way.
func (c *Catalog) Delete(d *Deletions) {
	t := &c.timeline
	invariant.Check(t.current && c.current, "verdicts are counted before they are deleted")
	if c.recordExpiry(d.newest); slices.Max(d.newest[:]) > t.sheeted {
		c.closeSheet()
	}
	if d.gone.runs > 0 {
		c.raiseHorizons(&d.gone)
		d.Entries[0].Edits = t.store(nil, encodeSeries(d.gone.series))
	}
	for i, key := range d.Keys {
		c.log.Log(&d.Entries[i])
		t.deleting = append(t.deleting, deletion{key, c.log.End()})
	}
}

func (r *removals) store(edits replica.Edits, value []byte) replica.Edits {
	r.gone.addEncoded(value)
	r.records++
	return edits.Set(removalKey(r.records-1), value)
}

func removalKey(number int) string { return removalsPrefix + sortable(uint64(number))[4:] }

func (c *Catalog) maySubtract(moreToGo bool) bool {
	t := &c.timeline
	due := t.gone.runs >= subtractAt || t.gone.runs > 0 && !moreToGo
	return due && len(c.unappliedLeaves()) == 0 && !c.log.Full()
}

// subtractRemovals takes some of them out of the leaves, and stores the rest anew.
func (c *Catalog) subtractRemovals() {
	t, s := &c.timeline, subtraction{}
	var left []byte
	for i, gone := range t.gone.leaves(0) {
		if i < hoursAtOnce && s.bytes < env.PortionBytes {
			gone.value = s.fromHour(c, gone)
		}
		left = append(left, gone.value...)
	}
	c.budget.Spend(seekCost + t.gone.runs)
	var edits replica.Edits
	records := t.records
	if t.gone, t.records = (sheet{}), 0; len(left) > 0 {
		edits = t.store(edits, left)
	}
	for number := t.records; number < records; number++ {
		edits = edits.Set(removalKey(number), nil)
	}
	c.editLeaves(s.changed, edits)
}

type subtraction struct {
	changed []leaf
	bytes   int
}

// fromHour subtracts a leaf of removals from the stored leaves of its hour. It returns those for which the entry has no room.
func (s *subtraction) fromHour(c *Catalog, removed leaf) (left []byte) {
	var gone sheet
	gone.addEncoded(removed.value)
	for _, of := range gone.series {
		slices.SortFunc(of.runs, func(a, b run) int { return cmp.Compare(a.first, b.first) })
	}
	for l := range c.storedLeaves(leavesThrough(removed.outcome(), removed.newest())) {
		if s.bytes >= env.PortionBytes {
			return encodeSeries(gone.series)
		}
		var stored sheet
		stored.addEncoded(l.value)
		if c.budget.Spend(len(l.value)); stored.subtract(&gone) {
			s.changed, s.bytes = append(s.changed, leaf{key: strings.Clone(l.key), value: encodeSeries(stored.series)}), s.bytes+len(l.value)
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
