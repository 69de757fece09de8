package host

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/engine/monitor"
)

const (
	// shelfBytes bounds the pieces that a host keeps, besides those of its freeShelves largest keys.
	// One key can pass any such bound, and would then be fetched whole for every commit.
	shelfBytes  = 512 << 20
	freeShelves = 2
)

// shelves holds the pieces of the monitors that were folded here lately, by key. They outlast
// the stays, so that a fetch goes on where it was when its senders were told to try again.
type shelves map[string]*shelf

type shelf struct {
	*monitor.Shelf
	usedAt time.Duration
	// awaited says that a fold has lacked pieces and is not committed yet. To drop them would be to start afresh.
	awaited bool
}

// open returns the key's shelf, which it makes if there is none.
func (t *shelves) open(key string, now time.Duration) *shelf {
	s := (*t)[key]
	if s == nil {
		if s = (&shelf{Shelf: new(monitor.Shelf)}); *t == nil {
			*t = shelves{}
		}
		(*t)[strings.Clone(key)] = s
	}
	s.usedAt = now
	return s
}

// lend gives the key's shelf, if any, to a slow fold. A copy stays, in case that fold is stopped.
func (t shelves) lend(key string) (lent *monitor.Shelf) {
	if s := t[key]; s != nil {
		lent, s.Shelf = s.Shelf, s.Copy()
	}
	return lent
}

// keep takes the shelf of a monitor whose fold has ended.
func (t *shelves) keep(key string, m *monitor.Monitor, now time.Duration) {
	s := t.open(key, now)
	s.Shelf, s.awaited = m.Shelf(), m.Lacks()
}

// tidyShelves drops the shelves that have aged, and then the least recently used until the rest fit.
func (h *Host) tidyShelves() {
	t, bytes := h.shelves, 0
	var aged []string
	for key, s := range t {
		if bytes += s.Bytes(); h.env.Now-s.usedAt >= hugeFor {
			aged = append(aged, key)
		}
	}
	slices.Sort(aged)
	for _, key := range aged {
		bytes -= h.dropShelf(key)
	}
	if bytes <= shelfBytes {
		return
	}
	keys := slices.SortedFunc(maps.Keys(t), func(a, b string) int { return cmp.Or(t[b].Bytes()-t[a].Bytes(), cmp.Compare(a, b)) })
	for _, key := range keys[:min(len(keys), freeShelves)] {
		bytes -= t[key].Bytes()
	}
	keys = keys[min(len(keys), freeShelves):]
	slices.SortStableFunc(keys, func(a, b string) int { return cmp.Compare(t[a].usedAt, t[b].usedAt) })
	for _, key := range keys {
		if bytes > shelfBytes && !t[key].awaited {
			bytes -= h.dropShelf(key)
		}
	}
}

// dropShelf returns the shelf's size. A loaded monitor goes too, since it would keep the pieces alive.
func (h *Host) dropShelf(key string) (bytes int) {
	bytes = h.shelves[key].Bytes()
	delete(h.shelves, key)
	switch s := h.stays.find(key); {
	case s == nil:
	case s.idle():
		h.stays.forget(s)
	default:
		s.loaded = nil
	}
	return bytes
}
