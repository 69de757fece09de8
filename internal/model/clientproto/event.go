package clientproto

import (
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
)

const (
	flagDropped = 1 << iota
	flagResumes
	flagTime
	flagReplayed
	flagUnsure
	flagAged
	flagEarlier
	flagBegins
)

// AppendEvent appends every field of e but its digest, its age and Begins.
func AppendEvent(b []byte, e *event.Event) []byte { return append(AppendHead(b, e), e.Attrs...) }

// AddAge states how long ago the last event in b was emitted, which begins at start. It needs Conn.Ages.
func AddAge(b []byte, start int, age time.Duration) []byte {
	b[start] |= flagAged
	return codec.Uint(b, max(age, 0).Milliseconds())
}

// MakeBegin sets Begins on the event with which b begins. It needs Conn.Leads.
func MakeBegin(b []byte) { b[0] |= flagBegins }

// MakeUnsure sets Unsure on the event with which b begins.
func MakeUnsure(b []byte) { b[0] |= flagUnsure }

// AddEarlier may follow AddAge, and states how much older the event may be.
func AddEarlier(b []byte, start int, earlier time.Duration) []byte {
	b[start] |= flagEarlier
	return codec.Uint(b, max(earlier, 0).Milliseconds())
}

func readAge(r *codec.Reader) time.Duration {
	return time.Duration(min(r.Uint(), uint64(event.MaxAge.Milliseconds()))) * time.Millisecond
}

// AppendHead appends all of an event that comes before the text of its attributes.
func AppendHead(b []byte, e *event.Event) []byte {
	var flags byte
	if e.Dropped {
		flags |= flagDropped
	}
	if e.Resumes {
		flags |= flagResumes
	}
	if len(e.Time) > 0 {
		flags |= flagTime
	}
	if e.Replayed {
		flags |= flagReplayed
	}
	if e.Unsure {
		flags |= flagUnsure
	}
	b = append(b, flags)
	b = codec.Bytes(b, e.Entity)
	b = codec.Bytes(b, e.Key)
	b = codec.Bytes(b, e.Source)
	b = codec.Uint(b, e.Seq)
	b = codec.Bytes(b, e.Type)
	b = codec.Uint(b, e.Hint)
	b = codec.Uint(b, len(e.After))
	for _, id := range e.After {
		b = codec.Uint(codec.Bytes(b, id.Source), id.Seq)
	}
	if len(e.Time) > 0 {
		b = codec.Bytes(b, e.Time)
	}
	return codec.Uint(b, len(e.Attrs))
}

// ReadEntity reads an event only as far as its entity.
func ReadEntity(r *codec.Reader) string {
	r.Byte()
	return r.View()
}

// ReadEvent decodes one event into e, which then aliases r's input. It puts
// e.After at the end of arena (which may be nil), and returns the longer arena.
// The caller checks r.Err, and then e.Seal if the sender is not trusted.
func ReadEvent(r *codec.Reader, e *event.Event, arena []event.ID) []event.ID {
	flags := r.Byte()
	arena = readHead(r, flags, e, arena)
	if attrs := r.Bytes(); len(attrs) > 0 {
		e.Attrs = attrs
	}
	if flags&flagAged != 0 {
		e.Age = max(readAge(r), 1)
	}
	if flags&flagEarlier != 0 {
		e.Earlier = readAge(r)
	}
	return arena
}

// ReadHead is ReadEvent, but stops before the attributes and their length.
func ReadHead(r *codec.Reader, e *event.Event, arena []event.ID) []event.ID {
	return readHead(r, r.Byte(), e, arena)
}

func readHead(r *codec.Reader, flags byte, e *event.Event, arena []event.ID) []event.ID {
	*e = event.Event{Dropped: flags&flagDropped != 0, Resumes: flags&flagResumes != 0, Replayed: flags&flagReplayed != 0, Unsure: flags&flagUnsure != 0}
	e.Begins = flags&flagBegins != 0
	e.Entity = r.View()
	e.Key = r.View()
	e.Source = r.View()
	e.Seq = r.Uint()
	e.Type = r.View()
	e.Hint = readUint32(r)
	start := len(arena)
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		arena = append(arena, event.ID{Source: r.View(), Seq: r.Uint()})
	}
	if end := len(arena); end > start {
		e.After = arena[start:end:end]
	}
	if flags&flagTime != 0 {
		e.Time = r.Bytes()
	}
	return arena
}

// Batch is the decoded payload of an Events frame. It can be reused.
type Batch struct {
	Events []event.Event
	arena  []event.ID
}

// Decode replaces the batch's events with those of payload, which they alias. They are not yet sealed.
func (b *Batch) Decode(payload []byte) error {
	b.Events, b.arena = b.Events[:0], b.arena[:0]
	r := codec.NewReader(payload)
	for r.Len() > 0 {
		b.Events = append(b.Events, event.Event{})
		b.arena = ReadEvent(&r, &b.Events[len(b.Events)-1], b.arena)
	}
	return r.Err()
}
