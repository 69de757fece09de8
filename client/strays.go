package client

import (
	"slices"
	"sync"
	"sync/atomic"

	"rove.example/rove/internal/model/causal"
)

// maxStrays bounds the strays that a client keeps, and so what Emit has to look through.
const maxStrays = 128

// strayCount numbers the strays of all clients, since a flow belongs to none of them.
var strayCount atomic.Uint64

// strays holds the tokens that came back to a context with no flow. The process did hear of
// them, but nothing says which unit of work: it may be any that was under way, or one with no flow.
// So all of those follow them, and are lossy once one has been pushed out.
type strays struct {
	adding sync.Mutex
	latest atomic.Pointer[[]stray] // oldest first; never changed in place
}

type stray struct {
	number uint64
	token  Token
}

func (s *strays) add(t Token) {
	s.adding.Lock()
	defer s.adding.Unlock()
	all := append(slices.Clone(s.after(0)), stray{strayCount.Add(1), t})
	if len(all) > maxStrays {
		all = all[1:]
		all[0].token = lostToken // stands for itself and all before it
	}
	s.latest.Store(&all)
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

// addToClock returns a key's clock in a unit of work that began at the given count.
func (s *strays) addToClock(clock causal.Clock, entity, key string, since uint64) causal.Clock {
	for _, stray := range s.after(since) {
		heard := stray.token.clock(entity, key, nil)
		if len(heard.Latest) > 0 {
			clock = clock.Join(heard)
		}
	}
	return clock
}

// addToToken is addToClock for all keys.
func (s *strays) addToToken(t Token, since uint64) Token {
	var heard []Token
	for _, stray := range s.after(since) {
		heard = append(heard, stray.token)
	}
	if heard == nil {
		return t
	}
	return t.Join(heard...)
}
