package rules

import (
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
	var items []ref.Val
	for name, member := range event.Members(raw) {
		items = append(items, types.String(name), new(ParseValue(member)).box())
	}
	members, _ := boxMembers(items).(traits.Mapper) // its keys are strings
	return valueOf(partial{members, raw})
}
