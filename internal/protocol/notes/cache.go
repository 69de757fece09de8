package notes

import (
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

// A long-lived flow moves its references into a note whenever it has many, so its notes form a chain as long as its life.
// Two things keep that cheap. A cached note loses the references that stand for nothing, and an inquiry
// passes over a chain that is wholly known if no note that it has yet to see names its key.

const (
	maxEmpty = 1 << 13
	// maxBytes bounds the other notes, each of which takes about noteBytes, and textFactor times the length of its tokens.
	maxBytes, noteBytes, textFactor = 32 << 20, 256, 6
	// longestKept makes a stored note that is in use be read again, which renews it.
	longestKept = time.Hour
	// maxInlined is how many references may take the place of one.
	maxInlined = 16
	// doubtfulWalk is how many notes a walk looks at for a sure way to what it has seen.
	doubtfulWalk = 256
)

type noteID struct {
	writer string
	call   uint64
}

type part struct {
	mark  uint64
	token causal.Token
}

// note is a final one.
type note struct {
	parts []part
	// closed says that it and all that its Refs lead to are cached, and say nothing of keys that they do not list.
	closed bool
}

var emptyNote = &note{closed: true}

type keyName struct{ entity, key string }

// cache has final notes. Those with parts are forgotten all together, so that closed stays true.
type cache struct {
	empty      map[noteID]uint64 // a bit for each of 64 calls
	notes      map[noteID]*note
	mentions   map[keyName]int // how many parts list each key
	bytes      int
	generation int
	clearAt    time.Duration
}

// walk is what the cache knows of one inquiry.
type walk struct {
	generation int
	seen       map[*note]bool
	order      []*note
	mentions   int // of its key, in those
}

func parse(parts []clientproto.Part) (parsed []part) {
	for _, p := range parts {
		if token, _ := causal.Parse(p.Token); !token.Empty() { // a damaged one is lossy
			parsed = append(parsed, part{p.Mark, token})
		}
	}
	return parsed
}

func (c *cache) find(ref event.Reference) *note {
	if c.empty[noteID{ref.Writer, ref.Call / 64}]>>(ref.Call%64)&1 != 0 {
		return emptyNote
	}
	return c.notes[noteID{ref.Writer, ref.Call}]
}

// allEmpty reports whether the references among ids are known to stand for nothing.
func (c *cache) allEmpty(ids []event.ID) bool {
	return !slices.ContainsFunc(ids, func(id event.ID) bool {
		ref, ok := event.ReferenceOf(id)
		return ok && c.find(ref) != emptyNote
	})
}

// worthKeeping reports whether to cache a note that an event has named itself. A small one is seldom asked for again, and
// keeping them all would cost the collector more than that.
func worthKeeping(parts []clientproto.Part) bool {
	return len(parts) == 0 || slices.ContainsFunc(parts, func(p clientproto.Part) bool { return mayRefer(p) || len(p.Token) > noteBytes })
}

// add keeps a final note, which is given as it came and as it was parsed.
func (c *cache) add(ref event.Reference, parts []clientproto.Part, parsed []part) {
	if c.find(ref) != nil {
		return
	}
	writer := strings.Clone(ref.Writer)
	if len(parsed) == 0 {
		if c.empty == nil || len(c.empty) == maxEmpty {
			c.empty = map[noteID]uint64{}
		}
		c.empty[noteID{writer, ref.Call / 64}] |= 1 << (ref.Call % 64)
		return
	}
	if c.notes == nil || c.bytes > maxBytes {
		c.notes, c.mentions, c.bytes = map[noteID]*note{}, map[keyName]int{}, 0
		c.generation++
	}
	c.notes[noteID{writer, ref.Call}], c.bytes = &note{parts: slices.Clone(parsed)}, c.bytes+noteBytes
	for _, p := range parts {
		c.bytes += textFactor * len(p.Token)
	}
	for _, p := range parsed {
		for _, clock := range p.token.Clocks {
			c.mentions[keyName{clock.Entity, clock.Key}]++
		}
	}
}

func (c *cache) tick(now, retention time.Duration) {
	if now >= c.clearAt {
		*c = cache{generation: c.generation + 1, clearAt: now + min(longestKept, retention/4)}
	}
}

// visit reports whether a cached note, or any that it leads to, may have news of a key for a walk.
// A walk that is in doubt goes on although it has seen all news, since another way to a note may be sure.
func (c *cache) visit(w *walk, x *note, entity, key string, doubts bool) bool {
	if len(x.parts) == 0 {
		return false
	}
	if w.seen == nil {
		w.generation, w.seen = c.generation, map[*note]bool{}
	}
	if !w.seen[x] {
		seenAll := x.closed && w.generation == c.generation && w.mentions == c.mentions[keyName{entity, key}]
		if seenAll && (!doubts || len(w.order) >= doubtfulWalk) {
			return false
		}
		w.seen[x], w.order = true, append(w.order, x)
		for _, p := range x.parts {
			if p.token.Has(entity, key) {
				w.mentions++
			}
		}
	}
	return true
}

// close shortens the notes of a walk that has ended. It goes backwards, so that each comes after those that it leads to.
func (c *cache) close(w *walk) {
	for _, x := range slices.Backward(w.order) {
		if x.closed {
			continue
		}
		for i := range x.parts {
			x.parts[i].token = c.shorten(x.parts[i].token)
		}
		x.parts = slices.DeleteFunc(x.parts, func(p part) bool { return p.token.Empty() })
		x.closed = !slices.ContainsFunc(x.parts, func(p part) bool {
			return p.token.Lossy || slices.ContainsFunc(p.token.Refs, c.isOpen)
		})
	}
}

func (c *cache) isOpen(id event.ID) bool {
	ref, _ := event.ReferenceOf(id)
	x := c.find(ref)
	return x == nil || !x.closed
}

// shorten returns a token that says the same, with fewer notes to follow.
func (c *cache) shorten(t causal.Token) causal.Token {
	short := causal.Token{Lossy: t.Lossy, Refs: c.inline(t.Refs)}
	if slices.Equal(short.Refs, t.Refs) {
		return t
	}
	for _, clock := range t.Clocks {
		if latest := c.inline(clock.Latest); len(latest) > 0 {
			clock.Latest = latest
		} else if len(short.Refs) == 0 && !t.Lossy {
			continue
		}
		short.Clocks = append(short.Clocks, clock)
	}
	return short
}

// inline replaces each reference whose note has nothing but a few sure references with those.
func (c *cache) inline(ids []event.ID) (all []event.ID) {
	for _, id := range ids {
		var x *note
		if ref, ok := event.ReferenceOf(id); ok {
			x = c.find(ref)
		}
		switch {
		case x != nil && len(x.parts) == 0:
		case x != nil && len(x.parts) == 1 && x.parts[0].onlyRefersFor(id.Seq):
			all = append(all, x.parts[0].token.Refs...)
		default:
			all = append(all, id)
		}
	}
	return event.JoinIDs(all, nil)
}

func (p *part) onlyRefersFor(mark uint64) bool {
	return p.mark == mark && len(p.token.Clocks) == 0 && !p.token.Lossy && len(p.token.Refs) <= maxInlined
}
