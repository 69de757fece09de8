package rules

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"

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
		if dates := arg.datesWithin(); dates != nil {
			return a.evaluator.spend(int64(len(dates))) && slices.Contains(dates, v)
		}
		return arg.holdsDate() && arg.text == string(text)
	})
}

// holdsDate reports whether anything vague can be made of v, which may be nil.
func (v *Value) holdsDate() bool {
	return v != nil && ((v.kind == kindString || v.kind == kindJSON) && v.bits == dateBits || isVague(v.other()) || v.datesWithin() != nil)
}

// datesWithin returns the dates and vague values in a list or map that a projection has built. v may be nil.
func (v *Value) datesWithin() []ref.Val {
	if v == nil || v.kind != kindOther {
		return nil
	}
	return v.more.dates
}

// valueOf converts a result, whose dates stay dates.
func (a *activation) valueOf(result ref.Val) Value {
	v := valueOf(result)
	if a.isDate(result) {
		v.bits = dateBits
	}
	if _, hasParts := v.other().(traits.Iterable); hasParts && a.evaluator.dated {
		v.more.dates = a.appendDates(nil, result)
	}
	return v
}

func (a *activation) appendDates(dates []ref.Val, v ref.Val) []ref.Val {
	if isVague(v) || a.isDate(v) {
		return append(dates, v)
	}
	parts, ok := v.(traits.Iterable)
	if !ok {
		return dates
	}
	for items := parts.Iterator(); items.HasNext() == types.True && a.evaluator.spend(1); {
		item := items.Next()
		dates = a.appendDates(dates, item)
		if fields, ok := v.(traits.Mapper); ok {
			dates = a.appendDates(dates, fields.Get(item))
		}
	}
	return dates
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
