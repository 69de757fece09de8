package shard

import (
	"cmp"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/protocol/replica"
)

// The filters of the first three releases' clients can't be split, and a copy in each shard would take gigabytes.
// So one shard keeps them. The others log a name and a revision, and each node fetches a copy for its homes.

const (
	// originKey is the catalog's record of the shard's ResetEpoch, and of the Origin that kept filters get in it.
	originKey = "G"
	// When the kept filters pass one of these, the older half goes. Until then they stay, since a shard that is out of service may yet need one.
	maxKept, maxKeptBytes = 512, 64 << 20
)

// keepWhole adds a report to the kept filter of its period.
func (h *home) keepWhole(a asker, r dropfilter.Report) {
	r.Origin = h.keptOrigin()
	if _, revision := h.replica.Kept(r.Name); revision == 0 && h.makeRoomForKept() {
		r.Origin = h.keptOrigin()
	}
	h.propose(&replica.Entry{Op: replica.Drops, Data: r.Append(nil)})
	h.finishErrand(a, func() []byte {
		_, revision := h.replica.Kept(r.Name)
		return codec.Uint(codec.Uint(nil, r.Origin), max(revision, 1))
	})
}

// keptOrigin never gives the origin of a filter that may have lost a revision, so revisions can be compared.
func (h *home) keptOrigin() uint64 {
	in := codec.NewReader(h.replica.CatalogRecord(originKey))
	if epoch, origin := in.Uint(), in.Uint(); in.Err() == nil && epoch == h.placement.ResetEpoch {
		return origin
	}
	origin := h.env.NewVersion()
	h.editCatalog(replica.Edits{}.Set(originKey, codec.Uint(codec.Uint(nil, h.placement.ResetEpoch), origin)))
	return origin
}

// closeKept has later reports begin new filters.
func (h *home) closeKept() {
	if len(h.replica.CatalogRecord(originKey)) > 0 {
		h.editCatalog(replica.Edits{}.Set(originKey, nil))
	}
}

// makeRoomForKept reports whether it has deleted any.
func (h *home) makeRoomForKept() bool {
	type sized struct {
		dropfilter.Name
		bytes int
	}
	var all []sized
	total := 0
	for name, bytes := range h.replica.AllKept {
		all, total = append(all, sized{name, bytes}), total+bytes
	}
	if len(all) < maxKept && total < maxKeptBytes {
		return false
	}
	slices.SortStableFunc(all, func(a, b sized) int { return cmp.Compare(a.Latest, b.Latest) })
	var edits replica.Edits
	for ; len(all) > maxKept/2 || total > maxKeptBytes/2; all = all[1:] {
		edits, total = edits.Set(replica.KeptKey(all[0].Name), nil), total-all[0].bytes
	}
	h.closeKept()
	h.changeFilter(replica.Catalog, edits)
	return true
}

// sendKept answers after a barrier, so that a filter which it lacks is surely lost.
func (h *home) sendKept(a asker, name dropfilter.Name) {
	h.propose(&replica.Entry{Op: replica.Barrier})
	h.finishErrand(a, func() []byte {
		whole, revision := h.replica.Kept(name)
		return append(codec.Uint(nil, revision), whole...)
	})
}
