package client

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/dropfilter"
)

const (
	// maxStrays bounds the strays that work with no flow follows, and so what Emit has to look through.
	maxStrays = 128
	// maxMarkedStrays bounds those for whose keys a flow's token has marks.
	maxMarkedStrays = 16
)

var errNoFlow = errors.New("a token came back to a context with no flow, so work that has one is unsure for its keys; " +
	"pass the work's context to the call, or start one with Fork")

// strayCount numbers the strays of all clients, since a flow belongs to none of them.
var strayCount atomic.Uint64

// origin says how a unit of work began, and so which strays may be replies to it.
type origin struct {
	started bool   // with a flow; or else it is work with no flow
	since   uint64 // strayCount when a message began it; 0 if it goes on from work with no flow
}

func originOf(f *flow) origin {
	if f == nil {
		return origin{}
	}
	return f.origin
}

// strays holds the tokens that came back to a context with no flow. The process did hear of them, but nothing
// says which unit of work. Work with no flow counts as one, and follows them. A flow that may have made the
// call is unsure for their keys. All of them are the note of one endless call, which stands in when they are too many to list.
type strays struct {
	latest atomic.Pointer[strayList]
	work   flow // stands for the work with no flow

	adding sync.Mutex
	all    *call
	keys   int // that its note was given
}

// strayList is an immutable value.
type strayList struct {
	strays    []stray // oldest first
	pushedOut uint64  // the number of the latest that is not listed
	all       ID      // refers to the endless call
}

type stray struct {
	number uint64
	token  Token
}

func (c *Client) addStray(t Token) {
	s := &c.strays
	s.adding.Lock()
	defer s.adding.Unlock()
	if s.all == nil {
		s.all = c.newCall()
		s.latest.Store(&strayList{all: s.all.reference()})
	}
	if s.all.later.gather(s.filterExcess(t)); len(t.references()) > 0 {
		s.all.later.update(c.withFewReferences)
	}
	list := *s.latest.Load()
	list.strays = append(slices.Clip(list.strays), stray{strayCount.Add(1), t})
	if len(list.strays) > maxStrays {
		list.strays, list.pushedOut = list.strays[1:], list.strays[0].number
	}
	s.latest.Store(&list)
}

// filterExcess returns what the note has room for. Further keys go into a filter, so that a long job does not make all keys unsure.
func (s *strays) filterExcess(t Token) Token {
	if s.keys = min(s.keys+t.keys(), maxFlowKeys); s.keys < maxFlowKeys {
		return t
	}
	if s.all.excess.Load() == nil {
		s.all.excess.Store(new(dropfilter.Shared))
	}
	all := t.expand()
	for _, clock := range all.Clocks {
		s.all.excess.Load().Add(dropfilter.MarkOf(clock.Entity, clock.Key))
	}
	return tokenOf(causal.Token{Lossy: all.Lossy, Refs: all.Refs})
}

// heardBy returns the strays that some work may have heard. If there are more than it lists, it also returns a reference to all.
func (s *strays) heardBy(from origin) (listed []stray, all ID) {
	list := s.latest.Load()
	if list == nil {
		return nil, ID{}
	}
	first := len(list.strays)
	for first > 0 && list.strays[first-1].number > from.since {
		first--
	}
	switch listed = list.strays[first:]; {
	case from.started && len(listed) > maxMarkedStrays:
		return nil, list.all
	case list.pushedOut > from.since:
		return listed, list.all
	}
	return listed, ID{}
}

// addPast joins into ids what the strays mean for a key in some work.
func (s *strays) addPast(ids []ID, entity, key string, from origin) []ID {
	listed, all := s.heardBy(from)
	if len(listed) == 0 && all == (ID{}) {
		return ids
	}
	var room [usualIDs]ID
	heard := room[:0]
	for i := range listed {
		heard, _ = listed[i].token.addPast(heard, entity, key)
	}
	if from.started {
		var doubts [usualIDs]ID
		heard = addDoubts(doubts[:0], ids, heard)
	}
	ids = addIDs(ids, heard...)
	if all != (ID{}) {
		ids = addIDs(ids, all)
	}
	return ids
}

// addToToken is addPast for all keys.
func (s *strays) addToToken(t Token, from origin) Token {
	listed, all := s.heardBy(from)
	if all != (ID{}) {
		t = t.Join(refer(all))
	}
	if len(listed) == 0 {
		return t
	}
	tokens := make([]Token, len(listed))
	for i, stray := range listed {
		tokens[i] = stray.token
	}
	if from.started {
		return t.Join(t.Doubts(Token{}.Join(tokens...)))
	}
	return t.Join(tokens...)
}

// end makes the endless call's note final.
func (s *strays) end() {
	s.adding.Lock()
	defer s.adding.Unlock()
	if s.all != nil && s.all.excess.Load() != nil {
		s.all.later.gather(lostToken)
	}
	s.all.end()
}
