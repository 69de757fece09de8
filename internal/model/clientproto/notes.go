package clientproto

import (
	"errors"
	"fmt"
	"unicode/utf8"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
)

// notesHeader is in the request and the answer of every release since 4e200e32, which brought the frames from Writer on.
const notesHeader = "Rove-Notes"

// Limits on notes.
const (
	MaxParts     = 16        // of a note
	MaxNoteBytes = 192 << 10 // of the tokens of a note
	MaxWriters   = 16        // names that one stream may claim
)

// EndCall is the call whose empty note a drainer stores after Finished. That frame is only in one node's memory at first.
const EndCall = 1 << 62

// Part is some of what a call's flow gained after its header.
type Part struct {
	// Mark is that of the references whose holders surely follow the token. Any other holder may. No reference has the mark 0.
	Mark  uint64
	Token string
}

// AppendParts appends the parts of a note.
func AppendParts(b []byte, parts []Part) []byte {
	b = codec.Uint(b, len(parts))
	for _, p := range parts {
		b = codec.Bytes(codec.Uint(b, p.Mark), p.Token)
	}
	return b
}

// ReadParts reads the parts of a note, which alias the input.
func ReadParts(r *codec.Reader) []Part {
	var parts []Part
	size := 0
	for range r.Below(MaxParts + 1) {
		p := Part{Mark: r.Uint(), Token: r.View()}
		parts, size = append(parts, p), size+len(p.Token)
	}
	if size > MaxNoteBytes {
		r.Fail()
	}
	return parts
}

// Question asks a writer what a call's note says of one key.
type Question struct {
	ID uint64
	event.Reference
	Entity, Key string
}

// AppendQuestion appends one question to the payload of a Questions frame.
func AppendQuestion(b []byte, q *Question) []byte {
	b = codec.Uint(codec.Uint(codec.Bytes(codec.Uint(b, q.ID), q.Writer), q.Call), q.Mark)
	return codec.Bytes(codec.Bytes(b, q.Entity), q.Key)
}

// ReadQuestion reads one question, which aliases the input.
func ReadQuestion(r *codec.Reader) Question {
	return Question{ID: r.Uint(), Reference: event.Reference{Writer: r.View(), Call: r.Uint(), Mark: r.Uint()}, Entity: r.View(), Key: r.View()}
}

// ReadQuestions decodes the payload of a Questions frame, and appends to questions. They alias the payload.
func ReadQuestions(questions []Question, payload []byte) ([]Question, error) {
	r := codec.NewReader(payload)
	for r.Len() > 0 {
		questions = append(questions, ReadQuestion(&r))
	}
	return questions, r.Err()
}

// NoteState says how far a reply holds.
type NoteState byte

// The states of a reply.
const (
	Unknown NoteState = iota // the writer does not have the note, so the node looks among the stored ones
	SoFar                    // it holds only for the key and the moment of its question
	Final                    // the call has ended, and this is its whole note
)

// Reply answers the question with the same ID.
type Reply struct {
	ID    uint64
	State NoteState
	Parts []Part
}

// AppendReply appends one reply to the payload of a Replies frame.
func AppendReply(b []byte, r *Reply) []byte {
	return AppendParts(append(codec.Uint(b, r.ID), byte(r.State)), r.Parts)
}

// ReadReply reads one reply, which aliases the input.
func ReadReply(r *codec.Reader) Reply {
	return Reply{ID: r.Uint(), State: NoteState(r.Below(int(Final) + 1)), Parts: ReadParts(r)}
}

// ReadReplies decodes the payload of a Replies frame, and appends to replies. They alias the payload.
func ReadReplies(replies []Reply, payload []byte) ([]Reply, error) {
	r := codec.NewReader(payload)
	for r.Len() > 0 {
		replies = append(replies, ReadReply(&r))
	}
	return replies, r.Err()
}

// Note is the final note of Count calls, numbered from First. If it has parts, it is of one call.
type Note struct {
	First, Count uint64
	Parts        []Part
}

// AppendNote appends one note.
func AppendNote(b []byte, n *Note) []byte {
	return AppendParts(codec.Uint(codec.Uint(b, n.First), n.Count), n.Parts)
}

// ReadNote reads one note, which aliases the input.
func ReadNote(r *codec.Reader) Note {
	n := Note{First: r.Uint(), Count: r.Uint(), Parts: ReadParts(r)}
	if n.First > event.MaxSeq || n.Count-1 > event.MaxSeq-n.First || n.Count > 1 && len(n.Parts) > 0 {
		r.Fail()
	}
	return n
}

// AppendNotes appends a whole Notes frame.
func AppendNotes(b []byte, writer string, notes []Note) []byte {
	start := len(b)
	b = codec.Bytes(Begin(b, Notes), writer)
	for i := range notes {
		b = AppendNote(b, &notes[i])
	}
	End(b[start:])
	return b
}

// ReadNotes decodes the payload of a Notes frame. The results alias it.
func ReadNotes(payload []byte) (writer string, notes []Note, err error) {
	r := codec.NewReader(payload)
	writer = r.View()
	for r.Len() > 0 {
		notes = append(notes, ReadNote(&r))
	}
	if r.Err() != nil {
		return "", nil, errors.New("a note is malformed, or passes the limits on parts and bytes")
	}
	return writer, notes, CheckWriter(writer)
}

// CheckWriter says what is wrong with a writer's name, if anything.
func CheckWriter(name string) error {
	if !event.ValidWriter(name) || !utf8.ValidString(name) {
		return fmt.Errorf(`the name of a writer must be 1 to %d bytes of UTF-8 with no "?", not %.40q`, event.MaxWriter, name)
	}
	return nil
}
