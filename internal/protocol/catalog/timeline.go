package catalog

import (
	"iter"
	"slices"
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/chore"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// sheetedKey is the record of the catalog with the index through which the stored leaves describe the batches.
const sheetedKey = "i"

const (
	// A sheet is logged once it has sheetBatches, or else sheetBytes of facets, or sheetRuns of both runs and batches.
	sheetBatches, sheetBytes, sheetRuns = 1024, 1 << 20, 128

	// Decoding a run counts as one step of the budget.
	seriesCost, verdictCost, seekCost = 8, 16, 1024
)

// timeline is the index by which a shard's verdicts are searched and counted. See journal/finding-verdicts.md.
//
// At any index of the log that is not inside a group of deletions, the stored leaves less the stored removals describe exactly the stored batches through sheeted.
// A home reads the later ones into its open sheet, so a store that has no leaves yet is indexed by the same code.
type timeline struct {
	loaded  bool
	sheeted uint64

	open    sheet
	batches int
	through uint64
	current bool // open reaches the newest batch, as the open block already does, and Add keeps it so

	// unapplied has the leaves that entries up to editedAt write or delete.
	unapplied []leaf
	editedAt  uint64

	removals
}

// readTimeline reads some of the batches that no leaf describes.
func (c *Catalog) readTimeline() {
	t := &c.timeline
	if !t.loaded {
		t.loaded, t.sheeted = true, new(codec.NewReader(c.log.CatalogRecord(sheetedKey))).Uint()
		t.through = t.sheeted
		c.loadRemovals()
	}
	c.budget.Spend(seekCost)
	t.current = true
	for b := range c.log.Batches(t.through) {
		for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
			t.open.add(b.Index, &v, true)
			c.budget.Spend(verdictCost)
		}
		t.batches, t.through = t.batches+1, b.Index
		if t.isFull() || *c.budget.Left <= 0 || t.batches%chore.StepsPerCheck == 0 && c.budget.SliceOver() {
			t.current = false
			break
		}
	}
	c.closeFullSheet()
}

func (t *timeline) isFull() bool {
	return t.batches >= sheetBatches || t.open.bytes >= sheetBytes || min(t.batches, t.open.runs) >= sheetRuns
}

func (c *Catalog) closeFullSheet() {
	if c.timeline.isFull() && !c.log.Full() {
		c.closeSheet()
	}
}

func (c *Catalog) closeSheet() {
	t := &c.timeline
	leaves := t.open.leaves(t.sheeted)
	t.sheeted, t.open, t.batches = t.through, sheet{}, 0
	c.editLeaves(leaves, replica.Edits{}.Set(sheetedKey, codec.Uint(nil, t.sheeted)))
}

// editLeaves logs some leaves, and further edits, in one entry.
func (c *Catalog) editLeaves(leaves []leaf, edits replica.Edits) {
	for _, l := range leaves {
		edits = edits.Set(l.key, l.value)
	}
	c.timeline.unapplied = append(c.unappliedLeaves(), leaves...)
	edit(c.log, edits)
	c.timeline.editedAt = c.log.End()
}

func (c *Catalog) unappliedLeaves() []leaf {
	if t := &c.timeline; c.log.Applied() >= t.editedAt {
		t.unapplied = nil
	}
	return c.timeline.unapplied
}

// unstoredLeaves returns those that the tables may lack, or have in an older form.
func (c *Catalog) unstoredLeaves() []leaf {
	return slices.Concat(c.unappliedLeaves(), c.timeline.open.leaves(c.timeline.sheeted))
}

// storedLeaves yields those of one outcome from a key on, under the terms of replica.Monitors.
func (c *Catalog) storedLeaves(from string) iter.Seq[leaf] {
	return func(yield func(leaf) bool) {
		if c.timeline.sheeted == 0 {
			return
		}
		c.budget.Spend(seekCost)
		for key, value := range c.log.CatalogRecords("", from) {
			if !strings.HasPrefix(key, from[:len(leavesPrefix)+1]) || !yield(leaf{key: key, value: value}) {
				return
			}
		}
	}
}
