package client

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"rove.example/rove/internal/model/causal"
)

const (
	// maxFlowKeys bounds the keys that Emit and streams add to one flow.
	maxFlowKeys = 10_000
	// usualIDs is the width of a clock that needs no allocation.
	usualIDs = 16
)

// flow is a context that carries the causal past of one unit of work. It grows
// in place, which is how a response's past gets back to the caller.
//
// Emit must not wait for work on a whole token, which can take milliseconds. So the
// past is an immutable base, with overlays for the events emitted since it was made.
type flow struct {
	context.Context
	origin origin

	gathers   bool                    // Import made it, or one that it is a branch of
	importers []*flow                 // those of them that it was imported under, which follow what it does
	gathered  atomic.Pointer[flow]    // what the flows that were imported under it have done
	followers atomic.Pointer[[]*flow] // get all that it gains
	spilled   atomic.Pointer[spill]   // what a note has of it, since a header had no room

	updating sync.Mutex // held for a whole update; Emit never takes it

	mu       sync.Mutex // held only for work on one key
	base     Token
	version  uint32 // counts the updates of base
	inUpdate bool
	merging  overlay // what that update is merging into base
	recent   overlay
	readings []heldReading // never changed in place
	streams  []*Stream     // those that it sends on and receives from; never changed in place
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

// ensureFlow gives work that had no flow one to go on in. Nothing says when that work began.
func ensureFlow(ctx context.Context) (context.Context, *flow) {
	if f := flowOf(ctx); f != nil {
		return ctx, f
	}
	f := spareFlows.get()
	f.Context = orBackground(ctx)
	return f, f
}

func orBackground(ctx context.Context) context.Context {
	if ctx == nil {
		return context.Background()
	}
	return ctx
}

// addPast joins into ids all that the flow knows of a key, and also returns a hint. The caller holds mu.
func (f *flow) addPast(ids []ID, entity, key string) (_ []ID, hint uint32) {
	if g := f.gathered.Load(); g != nil {
		g.mu.Lock()
		ids, hint = g.addPast(ids, entity, key)
		g.mu.Unlock()
	}
	for _, r := range f.readings {
		ids = r.addPast(ids, entity, key)
	}
	ids, own := f.addOwn(ids, entity, key)
	return ids, cmp.Or(hint, own)
}

// addOwn is addPast without the flow's readings and what it has gathered.
func (f *flow) addOwn(ids []ID, entity, key string) (_ []ID, hint uint32) {
	for _, o := range [...]*overlay{&f.recent, &f.merging} {
		if e := *o.find(entity, key); e != nil {
			if ids, hint = addIDs(ids, e.Latest...), cmp.Or(hint, e.Hint); e.version == f.version {
				return ids, hint
			}
		}
	}
	if (f.recent.lossy || f.merging.lossy) && !f.lists(entity, key) {
		ids = addIDs(ids, causal.Lost)
	}
	ids, below := f.base.addPast(ids, entity, key)
	return ids, cmp.Or(hint, below)
}

func (f *flow) lists(entity, key string) bool {
	return f.base.has(entity, key) || f.recent.has(entity, key) || f.merging.has(entity, key)
}

// record replaces a key's clock with a copy of ids. It returns false if that made the flow lossy. The caller holds mu.
func (f *flow) record(entity, key string, ids []ID, hint uint32) bool {
	if len(ids) == 1 && !f.inUpdate && f.recent == (overlay{}) && f.base.hasOnly(entity, key) {
		f.base = Token{entity: entity, key: key, latest: ids[0], hint: hint}
		return true
	}
	if !f.lists(entity, key) {
		if f.base.keys()+f.merging.added+f.recent.added >= maxFlowKeys {
			wasLossy := f.recent.lossy || f.base.lossy()
			f.recent.lossy = true
			return wasLossy
		}
		f.recent.added++
	}
	f.recent.set(entity, key, ids, hint, f.version)
	return true
}

// update replaces the flow's own past with a function of it, and returns the result.
func (f *flow) update(change func(Token) Token) Token {
	f.updating.Lock()
	defer f.updating.Unlock()
	f.mu.Lock()
	merging := f.recent
	f.merging, f.recent, f.inUpdate = merging, overlay{}, true
	f.mu.Unlock()

	token := change(merging.mergeInto(f.base, f.version)) // during an update, nothing else writes these

	f.mu.Lock()
	f.base, f.merging, f.inUpdate = token, overlay{}, false
	f.version++
	f.mu.Unlock()
	merging.recycle()
	return token
}

func unchanged(t Token) Token { return t }

// known returns the flow's past, and the readings that may add to it. It passes each part of the past through change.
func (f *flow) known(change func(Token) Token) (Token, []heldReading) {
	if f == nil {
		return Token{}, nil
	}
	readings := f.settle()
	token := f.update(change)
	if g := f.gathered.Load(); g != nil {
		more, theirs := g.known(change)
		return token.Join(more), withReadings(readings, theirs)
	}
	return token, readings
}

// past is known as one token.
func (f *flow) past(change func(Token) Token) Token {
	token, readings := f.known(change)
	return token.Join(tokenOfReadings(readings))
}

// pastOf is past for one key.
func (f *flow) pastOf(entity, key string) Token {
	f.mu.Lock()
	defer f.mu.Unlock()
	ids, hint := f.addPast(nil, entity, key)
	if len(ids) == 0 {
		return Token{}
	}
	return tokenOf(causal.Token{Clocks: []causal.Clock{{Entity: entity, Key: key, Latest: ids, Hint: hint}}})
}

// join adds a token to the flow.
func (f *flow) join(t Token) { f.joinExcept(t, nil) }

// joinExcept keeps the token from one follower.
func (f *flow) joinExcept(t Token, except *flow) {
	if t.empty() {
		return
	}
	f.update(func(own Token) Token { return own.Join(t) })
	f.tell(t, except)
}
