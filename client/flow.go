package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"rove.example/rove/internal/model/causal"
)

const (
	// maxFlowKeys bounds the keys that Emit adds to one flow.
	maxFlowKeys = 10_000
	// maxCopiedKeys is the largest token that Emit copies. Beside a larger one it writes to an overlay.
	maxCopiedKeys = 8
)

// flow is a context that carries the causal past of one unit of work. It grows
// in place, which is how a response's past gets back to the caller.
//
// Emit must not wait for work on a whole token, which can take milliseconds. So the
// past is an immutable base, with overlays for the events emitted since it was made.
type flow struct {
	context.Context
	origin origin

	gathers   bool                 // Import made it, or one that it is a branch of
	importers []*flow              // those of them that it was imported under, which follow what it does
	gathered  atomic.Pointer[flow] // what the flows that were imported under it have done

	closed atomic.Pointer[messageNews] // the latest stream that it has let go of, whose workers may still be beginning

	updating sync.Mutex // held for a whole update; Emit never takes it

	mu      sync.Mutex // held only for work on one key
	base    Token
	version uint32   // counts the updates of base
	merging *overlay // what the update under way is merging into base, or nil if there is none
	recent  *overlay
	streams []heldStream // never changed in place
	taken   []string     // the names of the latest streams that it has held
}

// overlay holds the latest events of the keys that were emitted on.
type overlay struct {
	clocks map[keyName]overlayClock
	added  int  // keys that nothing below it lists
	lossy  bool // further keys were left out
}

type keyName struct{ entity, key string }

type overlayClock struct {
	causal.Clock
	version uint32 // of the base that it follows
}

// noOverlay is never written to.
var noOverlay overlay

// over returns a key's clock, given what lies below the overlay.
func (o *overlay) over(below causal.Clock, version uint32) causal.Clock {
	if o == nil {
		return below
	}
	own, ok := o.clocks[keyName{below.Entity, below.Key}]
	switch {
	case ok && own.version == version:
		return own.Clock
	case ok:
		return own.Join(below)
	case o.lossy && len(below.Latest) == 0:
		return below.Forget()
	}
	return below
}

// mergeInto returns base with the overlay's events.
func (o *overlay) mergeInto(base Token, version uint32) Token {
	if len(o.clocks) == 0 && !o.lossy {
		return base
	}
	clocks := make([]causal.Clock, 0, len(o.clocks))
	for name := range o.clocks {
		clocks = append(clocks, o.over(base.clock(name.entity, name.key, nil), version))
	}
	merged := base.expand().WithAll(clocks)
	merged.Lossy = merged.Lossy || o.lossy
	return tokenOf(merged)
}

type flowKey struct{}

// Value implements [context.Context].
func (f *flow) Value(key any) any {
	if key == (flowKey{}) {
		return f
	}
	return f.Context.Value(key)
}

// flowOf returns nil if ctx has no flow.
func flowOf(ctx context.Context) *flow {
	if ctx == nil {
		return nil
	}
	f, _ := ctx.Value(flowKey{}).(*flow)
	return f
}

// newFlow starts a unit of work, or a branch of the one that parent is in.
func newFlow(parent context.Context, token Token) *flow {
	f := &flow{Context: orBackground(parent), base: token, origin: origin{started: true, since: strayCount.Load()}}
	if outer := flowOf(parent); outer != nil {
		f.origin = outer.origin
	}
	return f
}

// ensureFlow gives work that had no flow one to go on in. Nothing says when that work began.
func ensureFlow(ctx context.Context) (context.Context, *flow) {
	if f := flowOf(ctx); f != nil {
		return ctx, f
	}
	f := &flow{Context: orBackground(ctx)}
	return f, f
}

func orBackground(ctx context.Context) context.Context {
	if ctx == nil {
		return context.Background()
	}
	return ctx
}

// clock returns what the flow knows of a key. It may append to room. The caller holds mu.
func (f *flow) clock(entity, key string, room []ID) causal.Clock {
	clock := f.ownClock(entity, key, room)
	if g := f.gathered.Load(); g != nil {
		g.mu.Lock()
		clock = clockWithStreams(clock.Join(g.ownClock(entity, key, nil)), entity, key, g.streams)
		g.mu.Unlock()
	}
	return clockWithStreams(clock, entity, key, f.streams)
}

func (f *flow) ownClock(entity, key string, room []ID) causal.Clock {
	return f.recent.over(f.merging.over(f.base.clock(entity, key, room), f.version), f.version)
}

// advance records a key's latest event. It returns false if that made the flow lossy. The caller holds mu.
func (f *flow) advance(entity, key string, latest ID, hint uint32) bool {
	if f.merging == nil && f.recent == nil && f.base.keys() <= maxCopiedKeys {
		f.base = f.base.with(entity, key, latest, hint)
		return true
	}
	return f.record(causal.Clock{Entity: entity, Key: key, Latest: []ID{latest}, Hint: hint})
}

// record is advance for a whole clock.
func (f *flow) record(clock causal.Clock) bool {
	if f.recent == nil {
		f.recent = &overlay{clocks: map[keyName]overlayClock{}}
	}
	name, keys, listed := keyName{clock.Entity, clock.Key}, f.base.keys(), f.base.has(clock.Entity, clock.Key)
	for _, o := range [...]*overlay{f.merging, f.recent} {
		if o != nil {
			_, has := o.clocks[name]
			keys, listed = keys+o.added, listed || has
		}
	}
	if !listed && keys >= maxFlowKeys {
		wasLossy := f.recent.lossy || f.base.lossy()
		f.recent.lossy = true
		return wasLossy
	}
	if !listed {
		f.recent.added++
	}
	f.recent.clocks[name] = overlayClock{clock, f.version}
	return true
}

// update replaces the flow's past with a function of it, and returns the result. A nil flow has an empty past.
func (f *flow) update(change func(Token) Token) Token {
	if f == nil {
		return change(Token{})
	}
	f.updating.Lock()
	defer f.updating.Unlock()
	f.mu.Lock()
	merging := f.recent
	if merging == nil {
		merging = &noOverlay
	}
	f.merging, f.recent = merging, nil
	f.mu.Unlock()

	token := change(merging.mergeInto(f.base, f.version)) // while merging is set, nothing else writes these

	f.mu.Lock()
	defer f.mu.Unlock()
	f.base, f.merging = token, nil
	f.version++
	return token
}

// own returns the flow's past, without its streams and what it has gathered.
func (f *flow) own() Token { return f.update(func(t Token) Token { return t }) }

func (f *flow) join(other Token) {
	f.update(func(t Token) Token { return t.Join(other) })
	for _, importer := range f.importers {
		importer.gather(other)
	}
}

// known returns the flow's past, and the streams that may add to it. It passes each part of the past through change.
func (f *flow) known(change func(Token) Token) (Token, []heldStream) {
	if f == nil {
		return Token{}, nil
	}
	streams := f.settle()
	token := f.update(change)
	if g := f.gathered.Load(); g != nil {
		more, theirs := g.known(change)
		return token.Join(more), slices.Concat(streams, theirs)
	}
	return token, streams
}
