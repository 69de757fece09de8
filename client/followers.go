package client

import (
	"slices"

	"rove.example/rove/internal/model/event"
)

// A follower is a flow with no context, which collects what others gain: the flows imported under
// a handler's, or the flow of a call since its header. It has no followers itself, so its lock comes last.

// maxImporters bounds Emit's work in a loop that imports each message under the last.
// The outermost flows and the nearest one are kept, and any other becomes unsure.
const maxImporters = 8

// eachFollower yields all that must hear of a gain.
func (f *flow) eachFollower(yield func(*flow) bool) {
	for _, importer := range f.importers {
		if !yield(importer.gathered.Load()) || !importer.ownFollowers(yield) {
			return
		}
	}
	f.ownFollowers(yield)
}

func (f *flow) ownFollowers(yield func(*flow) bool) bool {
	if list := f.followers.Load(); list != nil {
		for _, follower := range *list {
			if !yield(follower) {
				return false
			}
		}
	}
	return true
}

// setFollower adds a follower or takes it away.
func (f *flow) setFollower(follower *flow, follows bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var list []*flow
	if old := f.followers.Load(); old != nil {
		list = without(*old, follower)
	}
	if follows {
		list = append(list, follower)
	}
	f.followers.Store(&list)
}

// without returns a copy.
func without[T comparable](list []T, unwanted T) []T {
	return slices.DeleteFunc(slices.Clone(list), func(x T) bool { return x == unwanted })
}

// importUnder has the outer flow, and those that it was imported under, follow a new flow.
func (f *flow) importUnder(outer *flow) {
	if outer.gathered.Load() == nil {
		outer.gathered.CompareAndSwap(nil, &flow{})
	}
	if len(outer.importers) == maxImporters {
		dropped := outer.importers[maxImporters-1]
		dropped.gathered.Load().gather(lostToken)
		dropped.ownFollowers(func(follower *flow) bool { follower.gather(lostToken); return true })
	}
	f.importers = append(slices.Clip(outer.importers[:min(len(outer.importers), maxImporters-1)]), outer)
}

// gain joins ids into a key's clock, in place of the entries that they are known to follow. It returns as record does.
func (f *flow) gain(entity, key string, ids []ID, hint uint32, followed []ID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	var room [usualIDs]ID
	own, _ := f.addOwn(room[:0], entity, key)
	own = slices.DeleteFunc(own, func(id ID) bool { return event.Covers(followed, id) })
	return f.record(entity, key, addIDs(own, ids...), hint)
}

// gather is join for a follower. It goes key by key if it can, so that many small tokens take linear time.
func (f *flow) gather(t Token) {
	if t.onlyLists() {
		f.addKeysExcept(t, nil)
	} else {
		f.join(t)
	}
}

// addKeysExcept is joinExcept for a token that only lists keys, and does not copy the flow's own.
// It returns false if the flow had no room for one, and has so become lossy.
func (f *flow) addKeysExcept(t Token, except *flow) bool {
	whole := true
	for _, clock := range t.expand().Clocks {
		whole = f.gain(clock.Entity, clock.Key, clock.Latest, clock.Hint, nil) && whole
	}
	f.tell(t, except)
	return whole
}

func (f *flow) tell(t Token, except *flow) {
	for follower := range f.eachFollower {
		if follower != except {
			follower.gather(t)
		}
	}
}

// drain empties a follower, and returns what it had. Its readings stay.
func (f *flow) drain() (had Token) {
	f.settle()
	f.update(func(t Token) Token {
		had = t
		return Token{}
	})
	return had
}
