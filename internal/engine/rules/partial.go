package rules

import (
	"strings"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"

	"rove.example/rove/internal/model/event"
)

// UnknownJSON stands for a value that exists, but that nobody can tell. In every release, CEL fails on a string with half a surrogate pair.
// It is a list, since a string would be known to have no members.
const UnknownJSON = `["unknown\udc00"]`

// partial is an object some of whose members have no value. An expression fails only if it needs one of those.
type partial struct {
	traits.Mapper
	text []byte
}

// parseInput is ParseValue for an expression, to which such an object is not missing.
func parseInput(raw []byte) Value {
	if v := ParseValue(raw); !v.Missing() || len(raw) == 0 || raw[0] != '{' {
		return v
	}
	return valueOf(boxPartial(raw))
}

// inexactValue is missing. If it is an object with an unknown member, it keeps its text, so that CEL can ask for what does not hang on that.
func inexactValue(text string) Value {
	if text[0] != '{' || !strings.Contains(text, UnknownJSON) || strings.Contains(text, dateMark) {
		return Value{}
	}
	return Value{text: text}
}

func boxPartial(raw []byte) ref.Val {
	var items []ref.Val
	for name, member := range event.Members(raw) {
		items = append(items, types.String(name), new(ParseValue(member)).box())
	}
	members, _ := boxMembers(items).(traits.Mapper) // its keys are strings
	return partial{members, raw}
}
