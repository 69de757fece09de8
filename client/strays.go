package client

import (
	"slices"
	"sync"
	"sync/atomic"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/dropfilter"
)

const (
	// maxStrays bounds the strays that a client keeps, and so what Emit has to look through.
	maxStrays = 128
	// maxEarlierKeys bounds the marks that the strays from before a flow's start add to its token, which has to fit a header.
	maxEarlierKeys = 16
	// maxSummaryKeys bounds the older keys that such a token marks by their digests to what 7,000 bytes have room for.
	// They then claim one stranger in a million.
	maxSummaryKeys = 1000
	// maxSureFilterKeys is how many keys a filter holds before it claims over one stranger in three million.
	maxSureFilterKeys = 100_000
)

// strayCount numbers the strays of all clients, since a flow belongs to none of them.
var strayCount atomic.Uint64

// origin says how a unit of work began, and so which strays may be replies to it.
type origin struct {
	started bool   // with a flow; or else it is work with no flow, which follows all strays
	since   uint64 // strayCount then
	forked  bool   // by work with no flow, which may have heard earlier strays
	trail   *trail // what that work is known to have heard, or nil
}

func (o origin) overran() bool { return o.trail != nil && o.trail.overran }

// strays holds the tokens that came back to a context with no flow. The process did hear of them, but nothing
// says which unit of work. Work with no flow counts as one, and follows them. A flow that may have made the
// call is marked for their keys, since the edge might hide a race. Both are lossy once one has been pushed out.
type strays struct {
	adding sync.Mutex
	latest atomic.Pointer[[]stray] // oldest first; never changed in place
	// pushedOut has the keys of the strays that are no longer listed, or is nil.
	pushedOut  atomic.Pointer[dropfilter.Shared]
	pushedKeys atomic.Uint64
	// keys has each key that a stray has named, until there are more than maxSummaryKeys. It is never changed in place.
	keys atomic.Pointer[[]strayKey]
}

type strayKey struct {
	number uint64 // of its first stray
	digest string
}

type stray struct {
	number uint64
	token  Token
}

func (s *strays) add(t Token) {
	s.adding.Lock()
	defer s.adding.Unlock()
	all := append(slices.Clone(s.after(0)), stray{strayCount.Add(1), t})
	s.noteKeys(all[len(all)-1])
	if len(all) > maxStrays {
		s.remember(all[0].token.Join(all[1].token))
		all = all[1:]
		all[0].token = lostToken // stands for itself and all before it
	}
	s.latest.Store(&all)
}

func (s *strays) noteKeys(latest stray) {
	var keys []strayKey
	if known := s.keys.Load(); known != nil {
		keys = slices.Clip(*known)
	}
	for _, clock := range latest.token.expand().Clocks {
		if len(keys) > maxSummaryKeys {
			break
		}
		digest := causal.Digest(clock.Entity, clock.Key)
		if clock.Entity != "" && !slices.ContainsFunc(keys, func(k strayKey) bool { return k.digest == digest }) {
			keys = append(keys, strayKey{latest.number, digest})
		}
	}
	s.keys.Store(&keys)
}

// withSummary marks the keys of all strays from before a fork, unless the token lists them or they are too many.
// A job that goes on making calls with no flow soon has too many, and then lengthens no token.
func (s *strays) withSummary(t Token, from origin) Token {
	keys := s.keys.Load()
	if !from.forked || keys == nil || len(*keys) > maxSummaryKeys || t.lossy() {
		return t
	}
	var digests []string
	for _, key := range *keys {
		if key.number <= from.since {
			digests = append(digests, key.digest)
		}
	}
	if len(digests) == 0 || len(digests) <= maxEarlierKeys && s.pushedOut.Load() == nil {
		return t
	}
	marked := t.expand().Clone()
	marked.Set(causal.Summary(digests))
	return tokenOf(marked)
}

func (s *strays) remember(t Token) {
	for _, clock := range t.expand().Clocks {
		if s.pushedOut.Load() == nil {
			s.pushedOut.Store(new(dropfilter.Shared))
		}
		s.pushedOut.Load().Add(new(dropfilter.MarkOf(clock.Entity, clock.Key)))
		s.pushedKeys.Add(1)
	}
}

// after returns the strays that came after the given count.
func (s *strays) after(count uint64) []stray {
	latest := s.latest.Load()
	if latest == nil {
		return nil
	}
	first := len(*latest)
	for first > 0 && (*latest)[first-1].number > count {
		first--
	}
	return (*latest)[first:]
}

// before returns the strays that work with no flow may have heard before it forked a flow.
func (s *strays) before(from origin) []stray {
	if !from.forked {
		return nil
	}
	all := s.after(0)
	if later := slices.IndexFunc(all, func(s stray) bool { return s.number > from.since }); later >= 0 {
		return all[:later]
	}
	return all
}

// addToClock returns a key's clock in a unit of work.
func (s *strays) addToClock(clock causal.Clock, entity, key string, from origin) causal.Clock {
	var room [1]ID
	for _, stray := range s.after(from.since) {
		heard := stray.token.clock(entity, key, room[:0])
		if from.started {
			clock = mayHaveHeard(clock, heard)
		} else if len(heard.Latest) > 0 {
			clock = clock.Join(heard)
		}
	}
	for _, stray := range s.before(from) {
		if stray.token.has(entity, key) {
			clock = mayHaveHeard(clock, stray.token.clock(entity, key, room[:0]))
		}
	}
	if from.trail != nil {
		clock = mayHaveHeard(clock, from.trail.heard.clock(entity, key, room[:0]))
	}
	if filter := s.pushedOut.Load(); from.forked && filter != nil && (from.overran() || s.pushedKeys.Load() <= maxSureFilterKeys) {
		if mark := dropfilter.MarkOf(entity, key); filter.Has(&mark) {
			return clock.Forget()
		}
	}
	return clock
}

// addToToken is addToClock for all keys. If the marks for the work's own trail do not fit, it marks every key that t does not list.
func (s *strays) addToToken(t Token, from origin) (_ Token, fit bool) {
	var heard []Token
	for _, stray := range s.after(from.since) {
		heard = append(heard, stray.token)
	}
	if !from.started && heard != nil {
		return t.Join(heard...), true
	}
	if before := s.before(from); len(before) > 0 || from.trail != nil || from.forked && s.pushedOut.Load() != nil {
		own := t.expand().Clone()
		for i, clock := range own.Clocks {
			own.Clocks[i] = s.addToClock(clock, clock.Entity, clock.Key, from)
		}
		if from.overran() {
			own.Lossy = true
			return tokenOf(own), false
		}
		t, heard = tokenOf(own), append(heard, latestClocks(before)...)
		if from.trail != nil {
			heard = append(heard, from.trail.heard)
		}
	}
	return s.withSummary(t.mayHaveHeard(Token{}.Join(heard...)), from), true
}

// latestClocks returns the clocks of the keys that the strays named last, up to maxEarlierKeys of them.
func latestClocks(all []stray) (clocks []Token) {
	keys := map[keyName]bool{}
	for _, stray := range slices.Backward(all) {
		for _, clock := range stray.token.expand().Clocks {
			if keys[keyName{clock.Entity, clock.Key}] = true; len(keys) > maxEarlierKeys {
				return clocks
			}
			clocks = append(clocks, tokenOf(causal.Token{Clocks: []causal.Clock{clock}}))
		}
	}
	return clocks
}
