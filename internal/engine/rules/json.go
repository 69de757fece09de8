package rules

import (
	"encoding/json"
	"slices"
	"strings"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"rove.example/rove/internal/base/codec"
)

// boxJSON converts the value that text starts with for CEL, and returns the text after it.
// The value is nil if the text is damaged. encoding/json would refuse values as deep as an event may hold.
func boxJSON(text string) (v ref.Val, rest string) {
	adapter := types.DefaultTypeAdapter
	switch text = skipPunctuation(text); {
	case text == "":
		return nil, ""
	case text[0] == '[':
		items, rest := boxItems(text[1:], ']')
		if items == nil {
			return nil, ""
		}
		return types.NewRefValList(adapter, items), rest
	case text[0] == '{':
		items, rest := boxItems(text[1:], '}')
		if items == nil || len(items)%2 != 0 {
			return nil, ""
		}
		members := make(map[string]any, len(items)/2)
		for member := range slices.Chunk(items, 2) {
			key, _ := member[0].(types.String)
			members[string(key)] = member[1]
		}
		return newSortedMap(types.NewStringInterfaceMap(adapter, members)), rest
	case strings.HasPrefix(text, "null"):
		return types.NullValue, text[len("null"):]
	}
	end := scalarEnd(text)
	if scalar := ParseValue(codec.Unview(text[:end])); !scalar.Missing() && scalar.kind != kindJSON {
		return scalar.box(), text[end:]
	}
	return nil, ""
}

// boxItems converts the values up to a closing bracket. The result is nil if the text is damaged.
func boxItems(text string, closing byte) (items []ref.Val, rest string) {
	for items = []ref.Val{}; ; {
		if text = skipPunctuation(text); text != "" && text[0] == closing {
			return items, text[1:]
		}
		var item ref.Val
		if item, text = boxJSON(text); item == nil {
			return nil, ""
		}
		items = append(items, item)
	}
}

func skipPunctuation(text string) string {
	for text != "" && (text[0] <= ' ' || text[0] == ',' || text[0] == ':') {
		text = text[1:]
	}
	return text
}

// scalarEnd returns the length of the string, number or word that text starts with.
func scalarEnd(text string) int {
	if text[0] != '"' {
		return max(strings.IndexAny(text, " \t\r\n,]}"), 0)
	}
	for i := 1; i < len(text); i++ {
		switch text[i] {
		case '\\':
			i++
		case '"':
			return i + 1
		}
	}
	return 0
}

// unquote reads a JSON string that has escapes.
func unquote(raw []byte) (text string, ok bool) {
	err := json.Unmarshal(raw, &text)
	return text, err == nil
}
