package rules

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"rove.example/rove/internal/model/event"
)

// A replayed event with only a date has that day's start among its attributes. It stays the same string to every rule,
// but timestamp() makes a vague time of it. See journal/bugs/rules-read-hours-from-dates.md.

// dateMark is how the "T" of such a string is spelled. Monitor states hold it, and earlier releases read it as the letter.
const dateMark = `\u0054`

// dateBits are the bits of a string that has it.
const dateBits = 1

func withDateMark(text string) string { return strings.Replace(text, "T", dateMark, 1) }

// AttrsOf returns an event's attributes as rules must get them.
func AttrsOf(e *event.Event) []byte {
	start, ok := e.Day()
	if !ok || !e.Replayed {
		return e.Attrs
	}
	text := start.Format(`"` + time.RFC3339 + `"`)
	return bytes.ReplaceAll(e.Attrs, []byte(text), []byte(withDateMark(text)))
}

func hasDateMark(quoted string) bool {
	return strings.Index(quoted, dateMark) == len(`"`+time.DateOnly)
}

// isDate reports whether a string is a date of one of the arguments.
func (a *activation) isDate(v ref.Val) bool {
	text, _ := v.(types.String)
	return len(text) == len("2006-01-02T15:04:05Z") && slices.ContainsFunc(a.args, func(arg *Value) bool {
		if arg != nil && arg.kind == kindJSON {
			return arg.holdsDate() && a.evaluator.spend(int64(len(arg.text)/bytesPerWork)) && strings.Contains(arg.text, withDateMark(string(text)))
		}
		return arg.holdsDate() && arg.text == string(text)
	})
}

// holdsDate reports whether anything vague can be made of v, which may be nil.
func (v *Value) holdsDate() bool {
	return v != nil && ((v.kind == kindString || v.kind == kindJSON) && v.bits == dateBits || isVague(v.other()))
}

// valueOf converts a result, which stays a date if it is one.
func (a *activation) valueOf(result ref.Val) Value {
	v := valueOf(result)
	if a.isDate(result) {
		v.bits = dateBits
	}
	return v
}

// readTime is the function that the compiler puts in place of timestamp(), with the account as its first argument.
const readTime = "readTime"

func timeFunction() cel.EnvOption {
	return declare(readTime, cel.BinaryBinding(func(a, v ref.Val) ref.Val {
		if x, ok := v.(*vague); ok {
			return x.through(toTimestamp, x.day)
		}
		result := toTimestamp(v)
		if t, ok := result.(types.Timestamp); ok && accountOf(a).isDate(v) {
			return &vague{start: t, least: t, most: types.Timestamp{Time: t.Time.Add(day - 1)}, day: day.Seconds()}
		}
		return result
	}), cel.DynType, cel.DynType)
}
