package event

import (
	"slices"
	"strconv"
	"strings"
)

// Lost stands in After for edges that were forgotten. It names no event, and makes the event unsure.
var Lost = ID{Source: "lost-context", Seq: 1}

// MaxWriter is the length of the longest name of a writer.
const MaxWriter = 200

// Unread is the mark of a reference whose holder has not seen its call end.
const Unread = 1

// Counted is the mark of a reference whose holder saw its call end cleanly, after n bytes or messages.
func Counted(n uint64) uint64 { return 2 + n }

// Reference stands in After for whatever a call may have told its reader after the header. The call's note says what that was.
type Reference struct {
	Writer string // has no "?"
	Call   uint64
	Mark   uint64 // what the holder saw of the call
}

// ID returns the reference as an entry of a clock.
func (r Reference) ID() ID {
	return ID{Source: "?" + r.Writer + "?" + strconv.FormatUint(r.Call, 10), Seq: r.Mark}
}

// ReferenceOf is the reverse of Reference.ID, and reports false for any other entry.
func ReferenceOf(id ID) (Reference, bool) {
	if len(id.Source) == 0 || id.Source[0] != '?' {
		return Reference{}, false
	}
	writer, digits, _ := strings.Cut(id.Source[1:], "?")
	call, err := strconv.ParseUint(digits, 10, 63)
	if err != nil || !ValidWriter(writer) || digits[0] == '0' && len(digits) > 1 {
		return Reference{}, false
	}
	return Reference{writer, call, id.Seq}, true
}

// IsReference reports whether a source is that of a reference.
func IsReference(source string) bool {
	_, ok := ReferenceOf(ID{Source: source})
	return ok
}

// ValidWriter reports whether a writer may have this name.
func ValidWriter(name string) bool {
	return name != "" && len(name) <= MaxWriter && !strings.Contains(name, "?")
}

// NamesEvent reports whether an entry of After is an event, and neither Lost nor a reference.
func (id ID) NamesEvent() bool { return id.Source != Lost.Source && !IsReference(id.Source) }

// JoinIDs returns a new list, sorted by source, with the highest seq of each source in a or b.
func JoinIDs(a, b []ID) []ID { return latestOfEach(slices.Concat(a, b)) }

// Covers reports whether a list that is sorted by source has id, or a later entry of its source.
func Covers(ids []ID, id ID) bool {
	i, found := slices.BinarySearchFunc(ids, id.Source, func(x ID, source string) int { return strings.Compare(x.Source, source) })
	return found && ids[i].Seq >= id.Seq
}
