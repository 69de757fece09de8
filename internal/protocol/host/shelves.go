package host

import (
	"cmp"
	"maps"
	"slices"

	"rove.example/rove/internal/engine/piece"
	"rove.example/rove/internal/protocol/env"
)

const (
	// pieceMemory bounds the pieces that a host has in memory. The rest are on shelves, if it has any.
	pieceMemory = 128 << 20
	// searchMemory bounds those of the rest that all its running searches keep in memory too.
	searchMemory = 256 << 20
)

// Shelf keeps one key's pieces on this node's disk until it is closed.
type Shelf interface {
	piece.Shelf
	Close()
}

// UseShelves gives the host a way to make shelves.
func (h *Host) UseShelves(open func() Shelf) { h.openShelf = open }

// shelvePieces brings the pieces in memory down to their bound, beginning with the keys that have most.
// Those of a running search stay where they are, so at worst all other keys read theirs from the disk.
func (h *Host) shelvePieces() {
	t, excess := h.pieceCaches, 0
	for _, s := range t {
		excess += s.InMemory()
	}
	excess -= h.env.Room(env.PiecesInMemory, pieceMemory, excess)
	if excess <= 0 || h.openShelf == nil {
		return
	}
	keys := slices.SortedFunc(maps.Keys(t), func(a, b string) int { return cmp.Or(t[b].InMemory()-t[a].InMemory(), cmp.Compare(a, b)) })
	for _, key := range keys {
		s, before := t[key], t[key].InMemory()
		if excess <= 0 || before == 0 {
			return
		}
		if h.isSearching(key) {
			continue
		}
		if s.shelf == nil {
			s.shelf = h.openShelf()
		}
		if err := s.Shelve(s.shelf, excess); err != nil {
			if !s.stuck {
				h.env.Log.Warn("a key's values stay in memory, since the disk does not take them", "key", key, "error", err)
			}
			s.stuck = true
			return
		}
		excess -= before - s.InMemory()
	}
}

// isSearching reports whether a fold in the background has the key's pieces and its shelf.
func (h *Host) isSearching(key string) bool {
	s := h.residents.find(key)
	return s != nil && s.operation != nil && s.phase == searching
}
