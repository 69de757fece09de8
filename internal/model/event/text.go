package event

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"

	"rove.example/rove/internal/base/codec"
)

// otherString is scanString for any string.
func otherString(b []byte, i int) (h uint64, next int, escaped bool) {
	start := i + 1
	for i = start + textPrefix(b[start:]); at(b, i) != '"'; i += textPrefix(b[i:]) {
		escaped = true
		switch {
		case at(b, i) != '\\':
			return 0, ^i, true
		case unescaped[at(b, i+1)] != 0:
			i += 2
		case unicodeEscape(b[i:]) >= 0:
			i += len(`\u0000`)
		default:
			return 0, ^i, true
		}
	}
	text := b[start:i]
	if !utf8.Valid(text) {
		return 0, ^firstInvalid(b, start), escaped
	}
	if escaped {
		var room [512]byte
		text, _ = unescape(room[:0], text)
	}
	return hashText(text), i + 1, escaped
}

// unescaped maps the letter of a two-byte escape to the byte that it stands for.
var unescaped = [256]byte{'"': '"', '\\': '\\', '/': '/', 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t'}

// unicodeEscape returns the value of the \uXXXX that b starts with, or -1.
func unicodeEscape(b []byte) rune {
	if len(b) < 6 || b[0] != '\\' || b[1] != 'u' {
		return -1
	}
	v, err := strconv.ParseUint(codec.View(b[2:6]), 16, 16)
	if err != nil {
		return -1
	}
	return rune(v)
}

// unescape appends the text of a checked string, given without its quotes.
// Half a surrogate pair becomes the three bytes of its own number, which are not UTF-8, and makes exact false.
func unescape(dst, s []byte) (text []byte, exact bool) {
	exact = true
	for {
		i := bytes.IndexByte(s, '\\')
		if i < 0 {
			return append(dst, s...), exact
		}
		dst, s = append(dst, s[:i]...), s[i:]
		if c := unescaped[s[1]]; c != 0 {
			dst, s = append(dst, c), s[2:]
			continue
		}
		r := unicodeEscape(s)
		s = s[6:]
		switch pair := utf16.DecodeRune(r, unicodeEscape(s)); {
		case !utf16.IsSurrogate(r):
			dst = utf8.AppendRune(dst, r)
		case pair != utf8.RuneError:
			dst, s = utf8.AppendRune(dst, pair), s[6:]
		default:
			dst, exact = append(dst, 0xed, 0x80|byte(r>>6)&0x3f, 0x80|byte(r)&0x3f), false
		}
	}
}

// Unquote reads a JSON string. It reports false if the string is damaged, or holds half a surrogate pair.
func Unquote(quoted []byte) (text string, ok bool) {
	if at(quoted, 0) != '"' {
		return "", false
	}
	if _, next, _ := scanString(quoted, 0); next != len(quoted) {
		return "", false
	}
	b, exact := unescape(nil, quoted[1:len(quoted)-1])
	return codec.View(b), exact
}

// firstInvalid finds the first byte from b[i] on that is not UTF-8.
func firstInvalid(b []byte, i int) int {
	for {
		r, size := utf8.DecodeRune(b[i:])
		if r == utf8.RuneError && size <= 1 {
			return i
		}
		i += size
	}
}

// AppendString appends s as a JSON string. Bytes that are not UTF-8 become U+FFFD.
func AppendString(b []byte, s string) []byte {
	const hex = "0123456789abcdef"
	b = append(b, '"')
	for {
		n := plainBlocks(codec.Unview(s))
		n += plainPrefix(codec.Unview(s[n:]))
		b, s = append(b, s[:n]...), s[n:]
		if s == "" {
			return append(b, '"')
		}
		r, size := utf8.DecodeRuneInString(s)
		s = s[size:]
		switch {
		case r == '"' || r == '\\':
			b = append(b, '\\', byte(r))
		case r < ' ':
			b = append(b, '\\', 'u', '0', '0', hex[r>>4], hex[r&15])
		default:
			b = utf8.AppendRune(b, r)
		}
	}
}

// plainBlocks is plainPrefix in whole blocks of 32 bytes, which is faster for long texts.
func plainBlocks(s []byte) (n int) {
	for ; len(s) >= 32; n, s = n+32, s[32:] {
		a, b := binary.LittleEndian.Uint64(s), binary.LittleEndian.Uint64(s[8:])
		c, d := binary.LittleEndian.Uint64(s[16:]), binary.LittleEndian.Uint64(s[24:])
		if stops(a)|stops(b)|stops(c)|stops(d)|(a|b|c|d)&highBits != 0 {
			break
		}
	}
	return n
}

// plainPrefix counts the leading bytes of s that are ASCII and need no escape.
func plainPrefix(s []byte) int { return prefix(s, highBits) }

// textPrefix counts the leading bytes of s that need no escape.
func textPrefix(s []byte) int { return prefix(s, 0) }

// prefix counts the leading bytes of s that need no escape and have no bit of unwanted.
func prefix(s []byte, unwanted uint64) int {
	for i := 0; ; i += 8 {
		var w uint64
		if i+8 <= len(s) {
			w = binary.LittleEndian.Uint64(s[i:])
		} else {
			w = lastWord(s, i)
		}
		if m := stops(w) | w&unwanted; m != 0 {
			return i + bits.TrailingZeros64(m)>>3
		}
	}
}
