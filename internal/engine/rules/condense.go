package rules

import (
	"strings"

	"github.com/klauspost/compress/s2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
)

// The third release condensed a value that "where" needs whole if its state had no room for it. Such a value is
// abridged, but with condensedTag, with only the views whose results are short, and with remains before those.
// A condition that these cannot decide is unknown, and sets Evaluator.Undecided. Stored states may still hold some.
const condensedTag = 1 // no JSON starts with it

// remains is what a condensed value has of its text.
type remains struct {
	form byte
	data []byte
	// restored is what restore made of it, until the evaluator forgets that.
	restored *Value
}

// The forms of remains.
const (
	nothingLeft = iota
	compressed  // all of the JSON, as an S2 block
	stringHead  // the first bytes of a longer string
)

// maxRestored is how many compressed values an evaluator holds expanded.
const maxRestored = 16

// Restore returns as much of a condensed value as is left, and any other value as it is.
func (ev *Evaluator) Restore(v *Value) *Value {
	if v.kind != kindAbridged || v.more.remains == nil {
		return v
	}
	left := v.more.remains
	switch {
	case left.restored != nil:
	case left.form == compressed:
		left.restored = new(ParseValue(ev.expand(left)))
	case left.form == stringHead:
		left.restored = &Value{number{kindHead, v.bits}, codec.View(left.data), &extras{fingerprint: v.more.fingerprint}}
	default:
		left.restored = &Value{number: number{kind: kindOther}}
	}
	return left.restored
}

// expand returns the JSON of compressed remains, or nil if they are damaged. It forgets the oldest that it expanded.
func (ev *Evaluator) expand(left *remains) []byte {
	if n, err := s2.DecodedLen(left.data); err != nil || n > event.MaxBytes {
		return nil
	}
	if oldest := ev.expanded[ev.expansions%maxRestored]; oldest != nil {
		oldest.restored = nil
	}
	ev.expanded[ev.expansions%maxRestored] = left
	ev.expansions++
	raw, _ := s2.Decode(nil, left.data)
	ev.Read += int64(len(raw))
	return raw
}

// partial reports whether v is a condensed value of which some is lost.
func (v *Value) partial() bool {
	return v.kind == kindAbridged && v.more.remains != nil && v.more.remains.form != compressed
}

// compareHeads orders two strings, of which one or both are only heads, if those are enough.
func compareHeads(a, b *Value) (order int, ok bool) {
	if a.kind != kindString && a.kind != kindHead || b.kind != kindString && b.kind != kindHead {
		return 0, false
	}
	n := min(len(a.text), len(b.text))
	switch order = strings.Compare(a.text[:n], b.text[:n]); {
	case order != 0:
		return order, true
	case a.kind == kindString && len(a.text) == n:
		return -1, true
	case b.kind == kindString && len(b.text) == n:
		return 1, true
	}
	return 0, a.fingerprint() == b.fingerprint()
}

// startsWith is CEL's function of that name, for strings and for heads.
func startsWith(a, b *Value) (holds, ok bool) {
	if a.kind == kindString && b.kind == kindString {
		return strings.HasPrefix(a.text, b.text), true
	}
	order, ok := compareHeads(a, b)
	return order == 0 || b.kind == kindString && strings.HasPrefix(a.text, b.text), ok
}
