package client

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"rove.example/rove/internal/model/causal"
)

const (
	// maxTrails bounds the goroutines whose trails are kept. The one that was used longest ago goes first.
	maxTrails = 1024
	// maxTrailStreams bounds the unfinished streams of one trail.
	maxTrailStreams = 64
)

// trail is what one goroutine has heard with no flow. A flow that it forks, or that a goroutine which it has started forks,
// may go on from that work. Only such a flow is marked for keys that nobody can list, or else one careless job would
// end all judging in its process. A trail is an immutable value.
type trail struct {
	heard   Token           // of at most maxEarlierKeys; lossy after a loss that names no keys
	overran bool            // it has heard of more keys
	streams []*openResponse // it has read a part of each
}

func (t trail) with(token Token) trail {
	if t.heard = t.heard.Join(token); t.heard.keys() > maxEarlierKeys {
		t.heard, t.overran = tokenOf(causal.Token{Lossy: t.heard.lossy()}), true
	}
	return t
}

// withStreams keeps only the trailers of those that have ended.
func (t trail) withStreams(more ...*openResponse) trail {
	all := slices.Concat(t.streams, more)
	t.streams = nil
	for _, s := range all {
		switch trailer := s.trailer.Load(); {
		case trailer != nil:
			t = t.with(*trailer)
		case len(t.streams) == maxTrailStreams:
			t = t.with(lostToken)
		default:
			t.streams = append(t.streams, s)
		}
	}
	return t
}

// trails are those of the whole process, since Fork belongs to no client.
var trails = trailTable{of: map[goroutine]*keptTrail{}}

type trailTable struct {
	any  atomic.Bool
	mu   sync.Mutex
	of   map[goroutine]*keptTrail
	uses uint64
}

type keptTrail struct {
	trail
	usedAt uint64
}

// add extends the calling goroutine's trail.
func (t *trailTable) add(token Token, streams ...*openResponse) {
	own := thisGoroutine()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.of[own] == nil {
		if len(t.of) == maxTrails {
			delete(t.of, slices.MinFunc(slices.Collect(maps.Keys(t.of)), func(a, b goroutine) int {
				return cmp.Compare(t.of[a].usedAt, t.of[b].usedAt)
			}))
		}
		t.of[own] = &keptTrail{}
	}
	t.uses++
	*t.of[own] = keptTrail{t.of[own].with(token).withStreams(streams...), t.uses}
	t.any.Store(true)
}

// inherited joins the trails of the calling goroutine and its creator. It returns nil if they have none.
func (t *trailTable) inherited() (all *trail) {
	if !t.any.Load() {
		return nil
	}
	own, creator := thisGoroutineAndCreator()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, kept := range [...]*keptTrail{t.of[own], t.of[creator]} {
		if kept != nil {
			t.uses++
			kept.usedAt = t.uses
			all = new(cmp.Or(all, &trail{}).with(kept.heard).withStreams(kept.streams...))
			all.overran = all.overran || kept.overran
		}
	}
	return all
}
