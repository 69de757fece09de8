package peerproto

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
)

// Delegation is events that a host, which waits for its lease on a monitor, leaves at the home for any other
// host to fold. A Done with its Ticket and ID says that they are committed.
type Delegation struct {
	ID     uint64 // random, like a version
	Ticket uint32
	Rules  uint64 // the events have only the attributes that this version of the rules reads
	Count  int
	Events []byte
}

// MaxDelegationEvents is the most events in a delegation: one for each bit of a Receipt.
const MaxDelegationEvents = 64

// Receipt says that a commit's state has all the events of a delegation.
type Receipt struct {
	ID        uint64
	Conflicts uint64 // has bit i set if event i was refused
}

// The bits of one byte of an event. The second needs format 6, and the third 7.
const replayedBit, earlierBit, waitedBit byte = 1, 2, 4

// Delegable reports whether a format's delegations carry all that the event is judged by.
func Delegable(e *event.Event, format uint64) bool {
	return (e.Earlier == 0 || format >= cluster.SixthFormat) && (!hasWaited(e) || format >= cluster.SeventhFormat)
}

// hasWaited reports whether a live event's time says how long it has waited at its connector.
func hasWaited(e *event.Event) bool { return !e.Replayed && !e.Sent().IsZero() }

// Add appends an event, without its entity, key and hint. It takes its time along only if it may be judged by that.
func (m *Delegation) Add(e *event.Event) {
	b := event.AppendIDs(appendID(codec.Bytes(m.Events, e.Type), e.ID), e.After)
	b = codec.Bool(codec.Bool(b, e.Unsure), e.Told != nil)
	if t := e.Told; t != nil {
		b = codec.Bool(codec.Bool(codec.Bool(event.AppendIDs(b, t.After), t.Unsure), t.Pending), t.Answer)
	}
	b = codec.Bool(codec.Bool(codec.Bytes(b, e.Attrs), e.Dropped), e.Resumes)
	b = append(b, bit(e.Replayed, replayedBit)|bit(e.Earlier > 0, earlierBit)|bit(hasWaited(e), waitedBit))
	if e.Earlier > 0 {
		b = AppendTime(b, e.Earlier)
	}
	if e.Replayed || hasWaited(e) {
		b = codec.Bytes(b, e.Time)
	}
	b = codec.Bool(b, e.Trimmed != nil)
	if t := e.Trimmed; t != nil {
		b = codec.Uint(codec.Fixed64(codec.Fixed64(b, t.Former.Summed), t.Former.Rounded), len(t.Withdrawn))
		for _, rule := range t.Withdrawn {
			b = codec.Uint(b, rule)
		}
	}
	emitted := e.Emitted
	if e.Replayed && !e.Sent().IsZero() { // its age stays behind, and its time of sending must go with its arrival
		emitted += e.Age
	}
	m.Events, m.Count = AppendTime(codec.Fixed64(b, e.Digest), emitted), m.Count+1
}

// Unpack returns the events of a key's delegation. They alias its memory.
func (m *Delegation) Unpack(entity, key string) (events []event.Event, err error) {
	for r := codec.NewReader(m.Events); r.Len() > 0; {
		e := event.Event{Entity: entity, Key: key, Type: r.View(), ID: readID(&r), After: event.ReadIDs(&r), Unsure: r.Bool()}
		if r.Bool() {
			e.Told = &event.Told{After: event.ReadIDs(&r), Unsure: r.Bool(), Pending: r.Bool(), Answer: r.Bool()}
		}
		e.Attrs, e.Dropped, e.Resumes = r.Bytes(), r.Bool(), r.Bool()
		bits := r.Byte()
		if e.Replayed = bits&replayedBit != 0; bits&earlierBit != 0 {
			e.Earlier = ReadTime(&r)
		}
		if bits&(replayedBit|waitedBit) != 0 {
			e.Time = r.Bytes()
		}
		if r.Bool() {
			e.Trimmed = &event.Trimmed{Former: event.FormerDigests{Summed: r.Fixed64(), Rounded: r.Fixed64()}}
			for range r.Count() {
				e.Trimmed.Withdrawn = append(e.Trimmed.Withdrawn, r.Below(maxLength))
			}
		}
		digest := r.Fixed64()
		e.Emitted = ReadTime(&r)
		if r.Err() != nil || e.Seal() != nil {
			return nil, codec.ErrMalformed
		}
		e.Digest = digest // of all its attributes
		events = append(events, e)
	}
	return events, nil
}

func appendID(b []byte, id event.ID) []byte { return codec.Uint(codec.Bytes(b, id.Source), id.Seq) }

func readID(r *codec.Reader) event.ID { return event.ID{Source: r.View(), Seq: r.Uint()} }

func (m *Delegation) append(b []byte) []byte {
	b = codec.Uint(codec.Uint(codec.Fixed64(b, m.ID), m.Ticket), m.Rules)
	return codec.Bytes(codec.Uint(b, m.Count), m.Events)
}

func readDelegation(r *codec.Reader) *Delegation {
	return &Delegation{ID: r.Fixed64(), Ticket: uint32(r.Below(maxLength)), Rules: r.Uint(), Count: r.Below(maxLength), Events: r.Bytes()}
}
