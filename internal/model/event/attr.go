package event

import (
	"bytes"
	"iter"

	"rove.example/rove/internal/base/codec"
)

// Attr returns the raw JSON value of a top-level attribute, or nil. Of two
// with the same name the last counts, as in most JSON libraries.
func Attr(attrs []byte, name string) (value []byte) {
	// Each round starts at the opening brace or at a comma.
	for i := skipSpace(attrs, 0); i < len(attrs); i = skipSpace(attrs, i) {
		i = skipSpace(attrs, i+1)
		if at(attrs, i) != '"' {
			break
		}
		_, end, escaped := scanString(attrs, i)
		if end < 0 {
			break
		}
		found := attrs[i+1 : end-1]
		if escaped {
			var room [128]byte
			found, _ = unescape(room[:0], found)
		}
		start := skipSpace(attrs, skipSpace(attrs, end)+1)
		_, i = scanValue(attrs, start)
		if i < 0 {
			break
		}
		if string(found) != name {
			continue
		}
		first := value == nil
		value = attrs[start:i:i]
		if rest := attrs[i:]; first && bytes.IndexByte(rest, '\\') < 0 && !bytes.Contains(rest, codec.Unview(name)) {
			break // the name cannot come again
		}
	}
	return value
}

// Members yields the names and the raw values of a checked JSON object, in their order.
func Members(object []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		_, rest := Token(object)
		for {
			quoted, after := Token(rest)
			if at(quoted, 0) != '"' {
				return
			}
			start := skipSpace(after, skipSpace(after, 0)+1)
			_, end := scanValue(after, start)
			name, _ := Unquote(quoted)
			if end < 0 || !yield(name, after[start:end:end]) {
				return
			}
			rest = after[end:]
		}
	}
}

// CheckJSON returns the one JSON value that text holds, without the space around it, or else nil.
func CheckJSON(text []byte) []byte {
	start := skipSpace(text, 0)
	if _, end := scanValue(text, start); end >= 0 && skipSpace(text, end) == len(text) {
		return text[start:end]
	}
	return nil
}
