package event

import (
	"slices"
	"strconv"
	"strings"

	"rove.example/rove/internal/base/codec"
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

// ReferenceOf is the reverse of Reference.ID. It reports false for a cause, and for any other entry.
func ReferenceOf(id ID) (Reference, bool) {
	r, ok := parseReference(id)
	return r, ok && !strings.HasPrefix(r.Writer, causePrefix)
}

func parseReference(id ID) (Reference, bool) {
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

// causePrefix begins the writer of a reference that names the cause of a doubt. No note is behind it.
const causePrefix = "lost:"

// Database stands for the host in the cause of a library's doubt about a transaction's events.
const Database = "database"

// NoFlow is the cause of the doubt of an event that SQL wrote with no seal or token. What it may follow is a library's event.
const NoFlow = "SQL with no flow"

// CauseOf returns the entry of a clock that makes events unsure, and says where that doubt began.
func CauseOf(text string) ID {
	text = strings.ToValidUTF8(strings.ReplaceAll(text[:min(len(text), MaxWriter-len(causePrefix))], "?", "_"), "")
	return Reference{Writer: causePrefix + text, Mark: Counted(0)}.ID()
}

// IsOfDatabase reports whether a cause's text names Database.
func IsOfDatabase(cause string) bool { return strings.HasSuffix(cause, " -> "+Database) }

// DoubtsDatabase reports whether one of the entries is a cause that names Database.
func DoubtsDatabase(after []ID) bool {
	return slices.ContainsFunc(after, func(id ID) bool {
		cause, ok := id.Cause()
		return ok && IsOfDatabase(cause)
	})
}

// Cause is the reverse of CauseOf, and reports false for any other entry.
func (id ID) Cause() (text string, ok bool) {
	r, _ := parseReference(id)
	return strings.CutPrefix(r.Writer, causePrefix)
}

// IsReference reports whether a source is that of a reference or a cause. Tokens carry both alike.
func IsReference(source string) bool {
	_, ok := parseReference(ID{Source: source})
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

// Told is what the notes behind an event's references say of its key. It never changes.
type Told struct {
	// After has more events that it surely follows, sorted by source. As in an Event, it may have Lost or a cause, and Unsure is for a producer's doubt.
	After  []ID
	Unsure bool
	// Pending says that the notes are not known yet. The event waits in its monitor for an answer.
	Pending bool
	// Answer says that the Event has only a key and an ID, and brings the rest to one that is waiting.
	Answer bool
}

// NotesEntity is the entity under which nodes store notes. No event may have it.
const NotesEntity = "\x00notes"

// AnswerType is the type of an answer. A trace log has it with After and Unsure in place of Told.
const AnswerType = "rove.answer"

// IsAnswer reports whether e is no event, but what notes told of one that waits.
func (e *Event) IsAnswer() bool { return e.Told != nil && e.Told.Answer }

// Resolve puts what an answer in a trace log says in the place of e's references.
func (e *Event) Resolve(answer *Event) {
	e.After = slices.DeleteFunc(JoinIDs(e.After, answer.After), func(id ID) bool { _, refers := ReferenceOf(id); return refers })
	e.Unsure = e.Unsure || answer.Unsure
}

// HasReferences reports whether After has any.
func (e *Event) HasReferences() bool {
	return slices.ContainsFunc(e.After, func(id ID) bool { _, ok := ReferenceOf(id); return ok })
}

// AppendIDs appends a count, and then each source and seq.
func AppendIDs(b []byte, ids []ID) []byte {
	b = codec.Uint(b, len(ids))
	for _, id := range ids {
		b = codec.Uint(codec.Bytes(b, id.Source), id.Seq)
	}
	return b
}

// ReadIDs reads what AppendIDs wrote. The sources alias the input.
func ReadIDs(r *codec.Reader) (ids []ID) {
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		ids = append(ids, ID{Source: r.View(), Seq: r.Uint()})
	}
	return ids
}

// SizeOfIDs is at least the length of what AppendIDs writes for each of ids.
func SizeOfIDs(ids []ID) (size int) {
	const numbers = 13
	for _, id := range ids {
		size += len(id.Source) + numbers
	}
	return size
}

// Subject is the event that an answer is about. Its digest tells it from another that reuses its identity.
type Subject struct {
	Entity, Key string
	ID          ID
	Digest      uint64
}

// Subject returns e as the subject of an answer.
func (e *Event) Subject() Subject { return Subject{e.Entity, e.Key, e.ID, e.Digest} }
