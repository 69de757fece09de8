// Package causal holds key-scoped clocks, and the tokens that carry them between processes.
package causal

import (
	"cmp"
	"slices"
	"strings"

	"rove.example/rove/internal/model/event"
)

// Lost stands for edges that were forgotten. No process ever sends this event,
// so whatever follows it ends as inconclusive instead of getting a wrong verdict.
var Lost = event.ID{Source: "lost-context", Seq: 1}

var onlyLost = []event.ID{Lost}

// Clock is what is known of one key.
type Clock struct {
	Entity, Key string
	// Latest lists the events that the key's next one follows, sorted by source,
	// one for each. It is never changed once clocks share it.
	Latest []event.ID
	// Hint is the node to which the latest event was sent, or 0.
	Hint uint32
}

// Token is a set of clocks. The zero value knows of no events.
type Token struct {
	// Clocks is sorted by entity, then key.
	Clocks []Clock
	// Lossy says that keys missing from Clocks may have had events that were forgotten.
	Lossy bool
}

func (c *Clock) compare(entity, key string) int {
	return cmp.Or(strings.Compare(c.Entity, entity), strings.Compare(c.Key, key))
}

// Join returns the clock that follows both c and later, which are of one key.
// If later brings news, its hint is taken to be the fresher.
func (c Clock) Join(later Clock) Clock {
	if slices.Equal(c.Latest, later.Latest) {
		return c
	}
	all := slices.Concat(c.Latest, later.Latest)
	slices.SortFunc(all, func(a, b event.ID) int {
		return cmp.Or(strings.Compare(a.Source, b.Source), cmp.Compare(b.Seq, a.Seq))
	})
	all = slices.CompactFunc(all, func(a, b event.ID) bool { return a.Source == b.Source })
	if !slices.Equal(all, c.Latest) {
		c.Latest, c.Hint = all, cmp.Or(later.Hint, c.Hint)
	}
	return c
}

// Forget returns the clock with an unknown part added to its past.
func (c Clock) Forget() Clock { return c.Join(Clock{Latest: onlyLost}) }

func (t Token) find(entity, key string) (int, bool) {
	low, high := 0, len(t.Clocks)
	for low < high {
		middle := (low + high) / 2
		switch order := t.Clocks[middle].compare(entity, key); {
		case order == 0:
			return middle, true
		case order < 0:
			low = middle + 1
		default:
			high = middle
		}
	}
	return low, false
}

// Has reports whether the token lists a key.
func (t Token) Has(entity, key string) bool {
	_, ok := t.find(entity, key)
	return ok
}

// Clock returns what the token knows of a key.
func (t Token) Clock(entity, key string) Clock {
	if i, ok := t.find(entity, key); ok {
		return t.Clocks[i]
	}
	return t.unlisted(Clock{Entity: entity, Key: key})
}

// unlisted joins c with what t says of keys that it does not list.
func (t Token) unlisted(c Clock) Clock {
	if t.Lossy || t.summarizes(c.Entity, c.Key) {
		return c.Forget()
	}
	return c
}

// Set replaces a key's clock in place. The caller must own t.Clocks.
func (t *Token) Set(c Clock) {
	if i, ok := t.find(c.Entity, c.Key); ok {
		t.Clocks[i] = c
	} else {
		t.Clocks = slices.Insert(t.Clocks, i, c)
	}
}

// With returns a copy, which the caller owns, in which one event stands for a key's past.
func (t Token) With(entity, key string, latest event.ID, hint uint32) Token {
	one := &struct { // a single allocation for the usual token, of one key
		clock  [1]Clock
		latest [1]event.ID
	}{latest: [1]event.ID{latest}}
	t.Clocks = append(one.clock[:0], t.Clocks...)
	t.Set(Clock{entity, key, one.latest[:], hint})
	return t
}

// WithAll returns a copy in which the given clocks, of different keys, replace the token's own. It sorts them.
func (t Token) WithAll(clocks []Clock) Token {
	slices.SortFunc(clocks, func(a, b Clock) int { return a.compare(b.Entity, b.Key) })
	all := make([]Clock, 0, len(t.Clocks)+len(clocks))
	for _, c := range clocks {
		i, listed := t.find(c.Entity, c.Key)
		all = append(append(all, t.Clocks[:i]...), c)
		if listed {
			i++
		}
		t.Clocks = t.Clocks[i:]
	}
	return Token{append(all, t.Clocks...), t.Lossy}
}

// Since returns what a reader of an earlier token of the same flow still needs, in order to follow t.
func (t Token) Since(earlier Token) Token {
	if t.Lossy && !earlier.Lossy {
		return t
	}
	var news Token
	for _, c := range t.Clocks {
		for len(earlier.Clocks) > 0 && earlier.Clocks[0].compare(c.Entity, c.Key) < 0 {
			earlier.Clocks = earlier.Clocks[1:]
		}
		known := len(earlier.Clocks) > 0 && earlier.Clocks[0].compare(c.Entity, c.Key) == 0
		if !known || !slices.Equal(earlier.Clocks[0].Latest, c.Latest) {
			news.Clocks = append(news.Clocks, c)
		}
	}
	return news
}

// Clone returns a token that the caller owns.
func (t Token) Clone() Token { return Token{slices.Clone(t.Clocks), t.Lossy} }

// Join returns the token that follows all those given, oldest first. It may share their memory.
func Join(tokens ...Token) Token {
	switch len(tokens) {
	case 0:
		return Token{}
	case 1:
		return tokens[0]
	}
	half := len(tokens) / 2
	return join(Join(tokens[:half]...), Join(tokens[half:]...))
}

func join(a, b Token) Token {
	if a.Empty() {
		return b
	}
	if b.Empty() {
		return a
	}
	clocks := make([]Clock, 0, max(len(a.Clocks), len(b.Clocks)))
	for x, y := a.Clocks, b.Clocks; len(x)+len(y) > 0; {
		order := len(y) - len(x) // once one side is used up, take from the other
		if len(x) > 0 && len(y) > 0 {
			order = x[0].compare(y[0].Entity, y[0].Key)
		}
		switch {
		case order < 0:
			clocks, x = append(clocks, b.unlisted(x[0])), x[1:]
		case order > 0:
			clocks, y = append(clocks, a.unlisted(y[0])), y[1:]
		default:
			clocks, x, y = append(clocks, x[0].Join(y[0])), x[1:], y[1:]
		}
	}
	return Token{withoutCoveredSummaries(clocks), a.Lossy || b.Lossy}
}

// Empty reports whether the token says nothing.
func (t Token) Empty() bool { return len(t.Clocks) == 0 && !t.Lossy }
