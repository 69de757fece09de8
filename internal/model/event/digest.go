package event

import (
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	"rove.example/rove/internal/base/codec"
)

// RoundedDigest is the digest that monitor states of format 1 may hold for the event. It takes each number
// for the nearest double, and half a surrogate pair for U+FFFD. For most events it equals Digest.
func (e *Event) RoundedDigest() uint64 {
	rounded := Event{Entity: e.Entity, Key: e.Key, Type: e.Type, ID: e.ID, After: slices.Clone(e.After)}
	for i := 0; i < len(e.Attrs); {
		rounded.Attrs, i = appendRounded(rounded.Attrs, e.Attrs, i)
	}
	if rounded.Seal() != nil {
		return e.Digest
	}
	return rounded.Digest
}

// appendRounded appends the string, number or other byte at offset i of valid JSON.
func appendRounded(b, text []byte, i int) (longer []byte, next int) {
	if text[i] == '"' {
		_, next, _ = scanString(text, i)
		s, _ := unescape(nil, text[i+1:next-1])
		for k := range s {
			if s[k] == 0xed && s[k+1] >= 0xa0 {
				utf8.EncodeRune(s[k:], utf8.RuneError)
			}
		}
		return AppendString(b, codec.View(s)), next
	}
	n, next := scanNumber(text, i)
	if next < 0 {
		return append(b, text[i]), i + 1
	}
	f, _ := Double(codec.View(text[i:next]))
	switch {
	case n.kind != seedDigits:
		return append(b, text[i:next]...), next
	case f == math.Trunc(f) && math.Abs(f) < 1<<64:
		return strconv.AppendFloat(b, f, 'f', 0, 64), next
	}
	return strconv.AppendFloat(b, f, 'g', -1, 64), next
}
