package shard

import (
	"iter"
	"slices"
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// sheetedKey is the record of the catalog with the index through which the stored leaves describe the batches.
const sheetedKey = "i"

const (
	// A sheet is logged once it has sheetBatches, or else sheetBytes of facets, or sheetRuns of both runs and batches.
	sheetBatches, sheetBytes, sheetRuns = 1024, 1 << 20, 128

	// findPerTick is the work that a tick allows for timelines and their readers. Decoding a run counts as one.
	findPerTick                       = 1 << 20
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
	current bool // open reaches the newest batch, as the catalog's already does, and publish keeps it so

	// unapplied has the leaves that entries up to editedAt write or delete.
	unapplied []leaf
	editedAt  uint64

	removals
	finders []*finder
}

// tendTimeline is the chore of the catalog and the timeline.
func (h *home) tendTimeline() {
	switch t := &h.timeline; {
	case !t.current && (h.replica.Applied() < h.catalog.inherited || h.full()):
	case !h.catalog.current:
		h.readCatalog()
	case !t.current:
		h.readTimeline()
	case h.maySubtract():
		h.subtractRemovals()
	case len(t.finders) > 0:
		h.goOnFinding()
	}
}

// readTimeline reads some of the batches that no leaf describes.
func (h *home) readTimeline() {
	t := &h.timeline
	if !t.loaded {
		t.loaded, t.sheeted = true, new(codec.NewReader(h.replica.CatalogRecord(sheetedKey))).Uint()
		t.through = t.sheeted
		h.loadRemovals()
	}
	h.set.findBudget -= seekCost
	t.current = true
	for b := range h.replica.Batches(t.through) {
		for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
			t.open.add(b.Index, &v, true)
			h.set.findBudget -= verdictCost
		}
		t.batches, t.through = t.batches+1, b.Index
		if t.isFull() || h.set.findBudget <= 0 || t.batches%stepsPerCheck == 0 && h.set.sliceOver() {
			t.current = false
			break
		}
	}
	h.closeFullSheet()
}

func (t *timeline) isFull() bool {
	return t.batches >= sheetBatches || t.open.bytes >= sheetBytes || min(t.batches, t.open.runs) >= sheetRuns
}

func (h *home) closeFullSheet() {
	if h.timeline.isFull() && !h.full() {
		h.closeSheet()
	}
}

func (h *home) closeSheet() {
	t := &h.timeline
	leaves := t.open.leaves(t.sheeted)
	t.sheeted, t.open, t.batches = t.through, sheet{}, 0
	h.editLeaves(leaves, replica.Edits{}.Set(sheetedKey, codec.Uint(nil, t.sheeted)))
}

// editLeaves logs some leaves, and further edits, in one entry.
func (h *home) editLeaves(leaves []leaf, edits replica.Edits) {
	for _, l := range leaves {
		edits = edits.Set(l.key, l.value)
	}
	h.timeline.unapplied = append(h.unappliedLeaves(), leaves...)
	h.editCatalog(edits)
	h.timeline.editedAt = h.replica.End()
}

func (h *home) unappliedLeaves() []leaf {
	if t := &h.timeline; h.replica.Applied() >= t.editedAt {
		t.unapplied = nil
	}
	return h.timeline.unapplied
}

// unstoredLeaves returns those that the tables may lack, or have in an older form.
func (h *home) unstoredLeaves() []leaf {
	return slices.Concat(h.unappliedLeaves(), h.timeline.open.leaves(h.timeline.sheeted))
}

// storedLeaves yields those of one outcome from a key on, under the terms of replica.Monitors.
func (h *home) storedLeaves(from string) iter.Seq[leaf] {
	return func(yield func(leaf) bool) {
		if h.timeline.sheeted == 0 {
			return
		}
		h.set.findBudget -= seekCost
		for key, value := range h.replica.CatalogRecords("", from) {
			if !strings.HasPrefix(key, from[:len(leavesPrefix)+1]) || !yield(leaf{key: key, value: value}) {
				return
			}
		}
	}
}
