// Package causal holds key-scoped clocks, and the tokens that carry them between processes.
package causal

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"rove.example/rove/internal/model/event"
)

// Lost stands for edges that were forgotten. An event that follows it is unsure.
var Lost = event.Lost

var onlyLost = []event.ID{Lost}

// Clock is what is known of one key.
type Clock struct {
	Entity, Key string
	// Latest lists the events and references that the key's next event follows, sorted by source,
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
	// Refs has the references of every key that is missing from Clocks, sorted by source. It is never changed once tokens share it.
	Refs []event.ID
}

// Refer returns the token that has only some references. To join it adds them to every key.
func Refer(refs ...event.ID) Token { return Token{Refs: event.JoinIDs(nil, refs)} }

func (c *Clock) compare(entity, key string) int {
	return cmp.Or(strings.Compare(c.Entity, entity), strings.Compare(c.Key, key))
}

// Join returns the clock that follows both c and later, which are of one key.
// If later brings news, its hint is taken to be the fresher.
func (c Clock) Join(later Clock) Clock {
	if len(later.Latest) == 0 || slices.Equal(c.Latest, later.Latest) {
		return c
	}
	if all := joinSorted(c.Latest, later.Latest); !slices.Equal(all, c.Latest) {
		c.Latest, c.Hint = all, cmp.Or(later.Hint, c.Hint)
	}
	return c
}

// joinSorted may return either list itself.
func joinSorted(a, b []event.ID) []event.ID {
	switch {
	case len(b) == 0 || slices.Equal(a, b):
		return a
	case len(a) == 0:
		return b
	}
	all := make([]event.ID, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		switch order := strings.Compare(a[0].Source, b[0].Source); {
		case order < 0:
			all, a = append(all, a[0]), a[1:]
		case order > 0:
			all, b = append(all, b[0]), b[1:]
		default:
			all, a, b = append(all, event.ID{Source: a[0].Source, Seq: max(a[0].Seq, b[0].Seq)}), a[1:], b[1:]
		}
	}
	return append(append(all, a...), b...)
}

// AppendUncovered appends the entries of ids that known does not cover. Both are sorted by source, and mostly alike.
func AppendUncovered(to, ids, known []event.ID) []event.ID {
	for _, id := range ids {
		for len(known) > 0 && known[0].Source != id.Source && known[0].Source < id.Source {
			known = known[1:]
		}
		if len(known) == 0 || known[0].Source != id.Source || known[0].Seq < id.Seq {
			to = append(to, id)
		} else {
			known = known[1:]
		}
	}
	return to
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
	if t.Lossy {
		c = c.Forget()
	}
	c.Latest = joinSorted(c.Latest, t.Refs)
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
	t.Clocks = append(all, t.Clocks...)
	return t
}

// Since returns what a reader of an earlier token of the same flow still needs, in order to follow t.
// That includes every unread reference, since the flow may have heard more from its call meanwhile.
func (t Token) Since(earlier Token) Token {
	if t.Lossy && !earlier.Lossy {
		return t
	}
	news := Token{Refs: beyond(t.Refs, earlier.Refs)}
	for now, before := range pairs(t, earlier) {
		if now.Latest = beyond(now.Latest, before.Latest); len(now.Latest) > 0 && !slices.Equal(now.Latest, news.Refs) {
			news.Clocks = append(news.Clocks, now)
		}
	}
	return news
}

// beyond returns the unread references of ids, and the entries that known does not cover.
func beyond(ids, known []event.ID) []event.ID {
	var room [16]event.ID
	news := AppendUncovered(room[:0], ids, known)
	for i, id := range ids {
		if id.Seq == event.Unread && event.IsReference(id.Source) {
			news = joinSorted(news, ids[i:i+1])
		}
	}
	if len(news) > 0 && len(news) == len(ids) {
		return ids
	}
	return append([]event.ID(nil), news...)
}

// Only returns a token that says of one key what t does, and nothing of any other.
func (t Token) Only(entity, key string) Token {
	if c := t.Clock(entity, key); len(c.Latest) > 0 {
		return Token{Clocks: []Clock{c}}
	}
	return Token{}
}

// WithoutRefs returns the token with its Refs taken out of every clock, for a note that takes them over.
func (t Token) WithoutRefs() Token {
	if len(t.Refs) == 0 {
		return t
	}
	return t.Without(func(id event.ID) bool { return event.Covers(t.Refs, id) })
}

// Without returns a copy that lacks some entries, and the clocks that have no others.
func (t Token) Without(unwanted func(event.ID) bool) Token {
	rest := Token{Lossy: t.Lossy, Refs: slices.DeleteFunc(slices.Clone(t.Refs), unwanted)}
	for _, c := range t.Clocks {
		if c.Latest = slices.DeleteFunc(slices.Clone(c.Latest), unwanted); len(c.Latest) > 0 {
			rest.Clocks = append(rest.Clocks, c)
		}
	}
	return rest
}

// Clone returns a token that the caller owns.
func (t Token) Clone() Token {
	t.Clocks = slices.Clone(t.Clocks)
	return t
}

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
	for x, y := range pairs(a, b) {
		clocks = append(clocks, x.Join(y))
	}
	return Token{clocks, a.Lossy || b.Lossy, joinSorted(a.Refs, b.Refs)}
}

// pairs yields, in order, what each of two tokens knows of every key that either lists.
func pairs(a, b Token) iter.Seq2[Clock, Clock] {
	return func(yield func(Clock, Clock) bool) {
		unlisted := func(t Token, c Clock) Clock { return t.unlisted(Clock{Entity: c.Entity, Key: c.Key, Hint: c.Hint}) }
		for x, y, more := a.Clocks, b.Clocks, true; more && len(x)+len(y) > 0; {
			order := len(y) - len(x) // once one side is used up, take from the other
			if len(x) > 0 && len(y) > 0 {
				order = x[0].compare(y[0].Entity, y[0].Key)
			}
			switch {
			case order < 0:
				more, x = yield(x[0], unlisted(b, x[0])), x[1:]
			case order > 0:
				more, y = yield(unlisted(a, y[0]), y[0]), y[1:]
			default:
				more, x, y = yield(x[0], y[0]), x[1:], y[1:]
			}
		}
	}
}

// Empty reports whether the token says nothing.
func (t Token) Empty() bool { return len(t.Clocks) == 0 && !t.Lossy && len(t.Refs) == 0 }
