package client

import (
	"slices"
	"strings"
	"sync/atomic"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/dropfilter"
)

const (
	// So many entities have filters of their own. Later ones share one pair, and those past maxUnnamedEntities also lose their names.
	ownFilters, maxUnnamedEntities = 8, 256
	// maxSharedReport bounds the bytes that the copies of a shared filter take in one report.
	maxSharedReport = 32 << 20
	// filterFrameBytes is about the size of the frames into which a report is cut.
	filterFrameBytes = 1 << 20
)

// unnamedKeys holds the keys with a drop whose ID no monitor was told, by entity. The list is replaced when it grows.
type unnamedKeys struct {
	list atomic.Pointer[[]entityFilters]
}

// entityFilters has "" for its entity if it stands for all that are not listed.
type entityFilters struct {
	entity string
	*filterPair
}

type filterPair struct {
	// all keeps the client's later generations from skipping a dropped event, which the monitor would allow.
	// It never ends, since other clients can keep a monitor alive for any time.
	all dropfilter.Shared
	// unreported has what the sender has not taken yet, or is nil.
	unreported atomic.Pointer[dropfilter.Shared]
}

func (u *unnamedKeys) entities() []entityFilters {
	if list := u.list.Load(); list != nil {
		return *list
	}
	return nil
}

// filtersOf returns nil if the entity has had no unnamed drop.
func filtersOf(list []entityFilters, entity string) *filterPair {
	for _, f := range list {
		if f.entity == entity || f.entity == "" {
			return f.filterPair
		}
	}
	return nil
}

// open returns an entity's filters, and makes them if need be.
func (u *unnamedKeys) open(entity string) *filterPair {
	for {
		old, list := u.list.Load(), u.entities()
		if pair := filtersOf(list, entity); pair != nil {
			return pair
		}
		added := entityFilters{strings.Clone(entity), new(filterPair)}
		if len(list) == maxUnnamedEntities {
			added.entity = ""
		} else if len(list) > ownFilters {
			added.filterPair = list[ownFilters].filterPair
		}
		u.list.CompareAndSwap(old, new(append(slices.Clip(list), added)))
	}
}

func (u *unnamedKeys) add(entity, key string) {
	pair, mark := u.open(entity), dropfilter.MarkOf(entity, key)
	pair.all.Add(mark)
	for {
		filter := pair.unreported.Load()
		if filter == nil {
			pair.unreported.CompareAndSwap(nil, new(dropfilter.Shared))
			continue
		}
		filter.Add(mark)
		if pair.unreported.Load() == filter { // else the sender may have taken it without the mark
			return
		}
	}
}

// takeFrames returns frames with the keys of all calls of add that have ended since the last call.
func (u *unnamedKeys) takeFrames() (frames [][]byte) {
	taken := map[*filterPair][]dropfilter.Filter{}
	for i, f := range u.entities() {
		switch _, done := taken[f.filterPair]; {
		case done || f.unreported.Load() == nil:
		case i < ownFilters:
			f.unreported.Swap(nil).Drain(filterFrameBytes, func(filter dropfilter.Filter) {
				frames = append(frames, clientproto.AppendFilter(nil, clientproto.SplitFilter, f.entity, filter))
			})
		default:
			taken[f.filterPair] = f.unreported.Swap(nil).Filters(filterFrameBytes)
		}
	}
	list := u.entities() // afresh, since another entity may have begun to share a filter
	for _, f := range list {
		filters, size := taken[f.filterPair], 0
		for _, filter := range filters {
			size += len(filter)
		}
		if f.entity != "" && size*(len(list)-ownFilters) > maxSharedReport {
			frames = append(frames, clientproto.AppendFilter(nil, clientproto.Filter, f.entity, dropfilter.Everything))
			continue
		}
		for _, filter := range filters {
			frames = append(frames, clientproto.AppendFilter(nil, clientproto.SplitFilter, f.entity, filter))
		}
	}
	return frames
}

// hasUnnamedDrop reports whether the key may have a drop that its monitor cannot name.
func (c *Client) hasUnnamedDrop(entity, key string) bool {
	pair := filtersOf(c.unnamed.entities(), entity)
	if pair == nil {
		return false
	}
	mark := dropfilter.MarkOf(entity, key)
	return pair.all.Has(mark)
}
