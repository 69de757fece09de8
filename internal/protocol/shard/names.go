package shard

import (
	"slices"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/protocol/chore"
	"rove.example/rove/internal/protocol/replica"
)

// namesPerRead is small, since all of a node's homes walk at once.
const namesPerRead = 2048

// fetchedAhead is how many suspects a walk has the disk read at once.
const fetchedAhead = 64

// nameWalk finds a filter's suspects in the index. A filter can't list its keys, so every name must be tried,
// but the names are a small part of the tables, and are read in the background.
type nameWalk struct {
	cursor string
	ended  bool
	read   *disk.Keys
	found  []string
	hits   uint64
}

// namesSpareReads reports whether the monitors of some entities are so many that all names are less to read.
func (h *home) namesSpareReads(entities []string) bool {
	const namesPerMonitor = 4
	var all, covered uint64
	for _, c := range h.replica.Counts() {
		if all += c.All(); slices.Contains(entities, "") || slices.Contains(entities, c.Entity) {
			covered += c.All()
		}
	}
	return h.replica.Indexed() && covered*namesPerMonitor > all
}

// markByName moves a round's walk on. A monitor whose row moves meanwhile has been written, and so has a prompt.
// If the suspects are many, it leaves them to a scan.
func (h *home) markByName(r *round) {
	w := r.names
	switch all, _ := replica.CountMonitors(h.replica.Counts()); {
	case w.hits > fetchedAhead+all/replica.LookupCost:
		r.names = nil
	case len(w.found) > 0:
		tried := 0
		w.found = slices.DeleteFunc(w.found, func(key string) bool {
			if tried++; tried > marksPerWalk || h.full() || h.replica.Fetch(key) != 0 {
				return false
			}
			h.set.sweepBudget -= replica.LookupCost
			if h.replica.Latest(key).Version != 0 {
				h.markSuspect(r, key)
			}
			return true
		})
	case w.ended:
		r.names, r.entities = nil, nil
	default:
		h.readNames(w)
	}
}

func (h *home) readNames(w *nameWalk) {
	if w.read == nil {
		w.read = h.replica.FetchRows(w.cursor, namesPerRead)
	}
	if !w.read.Done {
		return
	}
	h.set.sweepBudget -= chore.Overhead + len(w.read.Found)
	for _, row := range w.read.Found {
		if name := replica.NameInRow(row); h.suspects(name) {
			w.found, w.hits = append(w.found, name), w.hits+1
		}
	}
	w.cursor = replica.RowsAfter(w.cursor, w.read)
	w.read, w.ended = nil, w.cursor == ""
}
