package rules

import (
	"slices"
	"strings"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"rove.example/rove/internal/model/event"
)

// boxJSON converts for CEL the value that starts with token, and returns the text after it.
// The value is nil if the text is damaged, or holds a number or a string that has no exact value.
func boxJSON(token, rest []byte) (v ref.Val, after []byte) {
	if len(token) == 0 {
		return nil, nil
	}
	switch token[0] {
	case '[':
		if items, after := boxItems(rest); items != nil {
			return types.NewRefValList(types.DefaultTypeAdapter, items), after
		}
	case '{':
		if items, after := boxItems(rest); items != nil && len(items)%2 == 0 {
			return boxMembers(items), after
		}
	case 'n':
		return types.NullValue, rest
	default:
		if scalar := ParseValue(token); !scalar.Missing() {
			return scalar.box(), rest
		}
	}
	return nil, nil
}

// boxItems converts the values up to a closing bracket. The result is nil if one of them is.
func boxItems(text []byte) (items []ref.Val, after []byte) {
	for items = []ref.Val{}; ; {
		token, rest := event.Token(text)
		if string(token) == "]" || string(token) == "}" {
			return items, rest
		}
		item, rest := boxJSON(token, rest)
		if item == nil {
			return nil, nil
		}
		items, text = append(items, item), rest
	}
}

// boxMembers makes a map of names and values that alternate.
func boxMembers(items []ref.Val) ref.Val {
	members := make(map[string]any, len(items)/2)
	for member := range slices.Chunk(items, 2) {
		key, _ := member[0].(types.String)
		members[string(key)] = member[1]
	}
	return newSortedMap(types.NewStringInterfaceMap(types.DefaultTypeAdapter, members))
}

// mayBeInexact is a quick test for text that isExact could refuse.
func mayBeInexact(text string) bool {
	return strings.IndexByte(text, '\\') >= 0 || longNumbers(text) > 0
}

// longNumbers counts what looks like a number with an exponent of three digits, or with hundreds of digits.
func longNumbers(text string) (n int) {
	const shortNumber = maxDigits / 4
	digits, exponent := 0, false
	for i := range len(text) {
		switch c := text[i]; {
		case c-'0' <= 9:
			digits++
			if exponent && digits == 3 || digits%shortNumber == 0 {
				n++
			}
		case c != '-' && c != '+':
			digits, exponent = 0, c|0x20 == 'e' && digits > 0
		}
	}
	return n
}

// isExact reports whether every string and number in a list or an object has a value.
func isExact(text []byte) bool {
	for token, rest := event.Token(text); len(token) > 0; token, rest = event.Token(rest) {
		if len(token) > 1 && new(ParseValue(token)).Missing() {
			return false
		}
	}
	return true
}
