package event

import (
	"math"
	"strconv"
	"unicode/utf8"

	"rove.example/rove/internal/base/codec"
)

// FormerDigests are what earlier releases may have stored for an event. For most events both equal its Digest.
type FormerDigests struct {
	// Summed counts every member of an object, also one whose name comes again.
	Summed uint64
	// Rounded, for monitor states of format 1, also takes each number for the nearest double,
	// and half a surrogate pair for U+FFFD.
	Rounded uint64
}

// FormerDigests works them out from the attributes, unless those are Trimmed.
func (e *Event) FormerDigests() FormerDigests {
	if e.Trimmed != nil {
		return e.Trimmed.Former
	}
	if !e.Irregular {
		return FormerDigests{e.Digest, e.Digest}
	}
	rounded := make([]byte, 0, 1024)
	for i := 0; i < len(e.Attrs); {
		rounded, i = appendRounded(rounded, e.Attrs, i)
	}
	present, _ := scanValue(e.Attrs, skipSpace(e.Attrs, 0))
	digestOf := func(attrs []byte) uint64 {
		if h, _ := summedHash(Token(attrs)); h != present && h != 0 {
			return e.digestWith(h)
		}
		return e.Digest
	}
	summed := digestOf(e.Attrs)
	if string(rounded) == string(e.Attrs) {
		return FormerDigests{summed, summed}
	}
	return FormerDigests{summed, digestOf(rounded)}
}

// summedHash hashes the value that starts with token, and returns the text after it. The hash is 0 if that is damaged.
func summedHash(token, rest []byte) (h uint64, after []byte) {
	open := at(token, 0)
	if open != '{' && open != '[' {
		h, _ = scanValue(token, 0)
		return h, rest
	}
	if open == '[' {
		h = seedArray
	}
	for token, rest = Token(rest); len(token) > 0; token, rest = Token(rest) {
		switch token[0] {
		case ']':
			return h, rest
		case '}':
			return mix(seedObject, h), rest
		}
		var item, value uint64
		if item, rest = summedHash(token, rest); open == '[' {
			h = mix(h*3, item)
		} else {
			value, rest = summedHash(Token(rest))
			h += memberHash(item, value)
		}
	}
	return 0, nil
}

// appendRounded appends the string, number or other byte at offset i of valid JSON.
func appendRounded(b, text []byte, i int) (longer []byte, next int) {
	if text[i] == '"' {
		if _, next = plainString(text, i); next != 0 {
			return append(b, text[i:next]...), next
		}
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
