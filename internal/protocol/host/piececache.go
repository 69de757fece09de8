package host

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/piece"
	"rove.example/rove/internal/protocol/env"
)

const (
	// pieceCacheBytes bounds the pieces that a host keeps, in memory or on shelves, besides those of its freePieceCaches largest keys.
	// One key can pass any such bound, and would then be fetched whole for every commit.
	pieceCacheBytes = 512 << 20
	freePieceCaches = 2
)

// pieceCaches holds the pieces of the monitors that were folded here lately, by key. They outlast the residents.
type pieceCaches map[string]*pieceCache

type pieceCache struct {
	*piece.Cache
	usedAt time.Duration
	// awaited says that a fold has lacked pieces and is not committed yet. To drop them would be to start afresh.
	awaited bool
	shelf   Shelf // nil until it is needed
	stuck   bool  // the shelf has failed
}

// serves reports whether a monitor's pieces are kept here. If it has only digests, they are once some have been fetched.
func (t pieceCaches) serves(key string, m *monitor.Monitor) bool {
	return m.HasPieces() || m.PieceCount() > 0 && t[key] != nil
}

// open returns the key's piece cache, which it makes if there is none.
func (t *pieceCaches) open(key string, now time.Duration) *pieceCache {
	s := (*t)[key]
	if s == nil {
		s = (&pieceCache{Cache: new(piece.Cache)})
		if *t == nil {
			*t = pieceCaches{}
		}
		(*t)[strings.Clone(key)] = s
	}
	s.usedAt = now
	return s
}

// lend gives the key's piece cache, if any, to a slow fold. A copy is kept, in case that fold is stopped.
func (t pieceCaches) lend(key string) (lent *piece.Cache) {
	if s := t[key]; s != nil {
		lent, s.Cache = s.Cache, s.Copy()
	}
	return lent
}

// keep takes the piece cache of a monitor whose fold has ended.
func (t *pieceCaches) keep(key string, m *monitor.Monitor, now time.Duration) {
	s := t.open(key, now)
	s.Cache, s.awaited = m.PieceCache(), m.Lacks()
}

// tidyPieceCaches drops the piece caches that have aged, and then the least recently used until the rest fit.
func (h *Host) tidyPieceCaches() {
	t, bytes := h.pieceCaches, 0
	var aged []string
	for key, s := range t {
		bytes += s.Bytes()
		if h.env.Now-s.usedAt >= h.keptFor(key, s) && !h.isSearching(key) {
			aged = append(aged, key)
		}
	}
	slices.Sort(aged)
	for _, key := range aged {
		bytes -= h.dropPieceCache(key)
	}
	room := h.env.Room(env.CachedPieces, pieceCacheBytes, bytes)
	if bytes <= room {
		return
	}
	keys := slices.SortedFunc(maps.Keys(t), func(a, b string) int { return cmp.Or(t[b].Bytes()-t[a].Bytes(), cmp.Compare(a, b)) })
	for _, key := range keys[:min(len(keys), freePieceCaches)] {
		bytes -= t[key].Bytes()
	}
	keys = keys[min(len(keys), freePieceCaches):]
	slices.SortStableFunc(keys, func(a, b string) int { return cmp.Compare(t[a].usedAt, t[b].usedAt) })
	for _, key := range keys {
		if bytes > room && !t[key].awaited && !h.isSearching(key) {
			bytes -= h.dropPieceCache(key)
		}
	}
}

// keptFor is how long a piece cache outlasts its use. What is on the disk must not outlast its monitor.
func (h *Host) keptFor(key string, s *pieceCache) time.Duration {
	if s.shelf == nil || s.awaited {
		return hugeFor
	}
	timeouts := h.env.View.TimeoutsOfKey(key)
	return min(hugeFor, timeouts.Retain, timeouts.RetainIdle)
}

// dropPieceCache returns the piece cache's size. A loaded monitor goes too, since it would keep the pieces alive.
func (h *Host) dropPieceCache(key string) (bytes int) {
	bytes = h.pieceCaches[key].Bytes()
	if shelf := h.pieceCaches[key].shelf; shelf != nil {
		shelf.Close()
	}
	delete(h.pieceCaches, key)
	switch s := h.residents.find(key); {
	case s == nil:
	case s.idle():
		h.residents.forget(s)
	default:
		s.loaded, s.unloaded = nil, nil
	}
	return bytes
}
