package clientproto

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/event"
)

// Kind says what a frame holds.
type Kind byte

// The kinds of frame.
const (
	// Hello is the node's first frame, and holds a Greeting.
	Hello Kind = iota + 1
	// Events holds events back to back: see AppendEvent.
	Events
	_ // was the first release's filter
	// Drops holds the number of events dropped since the client's last such
	// frame. It is a stream's only source for the drop metric: notices with
	// Dropped set are not counted again. The node acknowledges it at once.
	Drops
	// Answers holds answers back to back: see AnswerWriter. An empty one says
	// that the node is overloaded, and is acknowledging other events.
	Answers
	// Goodbye holds the text of the cause for which the node ends the stream.
	Goodbye
	// Deferral holds 1 if the node may from now on gather answers until their
	// events are 170 ms old, or 0 if it may not, as at the start. It is not an item.
	Deferral
	// Filter is SplitFilter with dropfilter.Everything.
	Filter
	// Deciding holds the names of the event types that can decide a verdict. A node
	// sends one after its Hello and whenever they change, if the client has asked.
	Deciding
	// Awaited is empty, and says that the next Events frame is to be answered at once, whatever
	// the deferral. It is not an item. A client sends it only after it has had a Deciding frame.
	Awaited
	// Beat holds two numbers that are 0, and then the microseconds of the node's period and of the wait for its next beat, or 0 for both.
	// A node sends it after its Hello and with its answers, if the client has asked. One of an earlier release may end after any number.
	Beat
	// Writer holds a name under which the client answers questions about its notes. It is not an item.
	Writer
	// Questions holds questions back to back: see AppendQuestion.
	Questions
	// Replies holds replies to those back to back: see AppendReply. It is not an item.
	Replies
	// Notes holds final notes, and is acknowledged once they are durable: see AppendNotes.
	Notes
	// Farewell is empty, and is the last frame of a client that ends its stream on purpose.
	Farewell
	// SplitFilter holds an entity and a dropfilter.Filter of its keys, and is acknowledged once their shards have it.
	SplitFilter
	// Clock holds the milliseconds from Conn.Asked until the client wrote the frames that follow, and the rest of a Reading. It is not an item. See Conn.Clocks.
	Clock
	// Sender holds the name of the store from which the client sends, which is the same on all its streams.
	// It and the next three kinds need Conn.Ages, and none is an item.
	Sender
	// Roll holds a number, and asks a client that has given a name for all the events that it has.
	Roll
	// Heard holds the number of a Roll, and says that all which the client had when that came has its final answer.
	Heard
	// Finished holds the name of a store that is empty, and gets no more events.
	Finished
)

// The kinds that only a line between a ring's writer and a drainer has. docs/reference/ring.md describes them, and package ring the last two.
const (
	Again Kind = iota + 32
	Open
	Poll
	RingBytes
	Progress
	Secret
	Problem
	AckedEvent
	Look
	FileBytes
	Delivered
	RingRoll
	RingTail
	Borrow
	Lend
)

// The first byte of a Problem frame.
const (
	ProblemDropped byte = iota + 1
	ProblemRefused
	ProblemConnection
)

// FromNode reports whether only a node sends frames of this kind.
func (k Kind) FromNode() bool {
	return k == Hello || k == Answers || k == Goodbye || k == Deciding || k == Beat || k == Questions || k == Roll
}

const (
	// HeaderBytes is the size of a frame's header: the payload's length in four bytes, then the kind.
	HeaderBytes = 5
	// MaxSenderName bounds the payload of a Sender or Finished frame.
	MaxSenderName = 256
	// MaxPayload is the size of the largest payload.
	MaxPayload = event.MaxBodyBytes
)

// Begin appends the header of a frame whose payload the caller appends next.
func Begin(b []byte, kind Kind) []byte { return append(b, 0, 0, 0, 0, byte(kind)) }

// End completes a frame: the bytes from its Begin to the end of its payload.
func End(frame []byte) { binary.LittleEndian.PutUint32(frame, uint32(len(frame)-HeaderBytes)) }

// AppendFrame appends a whole frame.
func AppendFrame(b []byte, kind Kind, payload []byte) []byte {
	start := len(b)
	b = append(Begin(b, kind), payload...)
	End(b[start:])
	return b
}

// AppendNumber appends a frame that holds one number.
func AppendNumber(b []byte, kind Kind, n uint64) []byte {
	start := len(b)
	b = codec.Uint(Begin(b, kind), n)
	End(b[start:])
	return b
}

// ReadNumber decodes the payload of such a frame.
func ReadNumber(payload []byte) (uint64, error) {
	r := codec.NewReader(payload)
	n := r.Uint()
	return n, r.Err()
}

// AppendBeat appends a Beat frame.
func AppendBeat(b []byte, period, wait time.Duration) []byte {
	start := len(b)
	b = codec.Uint(codec.Uint(append(Begin(b, Beat), 0, 0), period.Microseconds()), wait.Microseconds())
	End(b[start:])
	return b
}

// ReadBeat decodes the payload of a Beat frame. The period is 0 if it names none that a node could have.
func ReadBeat(payload []byte) (period, wait time.Duration) {
	r := codec.NewReader(payload)
	_, _ = r.Uint(), r.Uint()
	read := func() time.Duration {
		return time.Duration(r.Below(int(limits.LongestBeat.Microseconds())+1)) * time.Microsecond
	}
	if period, wait = read(), read(); r.Err() != nil || period < limits.ShortestBeat {
		return 0, 0
	}
	return period, wait
}

// ParseHeader returns the kind and the payload's size of the frame that starts with these HeaderBytes.
func ParseHeader(header []byte) (Kind, int, error) {
	if kind := Kind(header[4]); kind < Hello || kind > Finished || kind == Drops-1 {
		return 0, 0, fmt.Errorf("frame of unknown kind %d: %w", kind, codec.ErrMalformed)
	}
	return parseAnyHeader(header)
}

func parseAnyHeader(header []byte) (Kind, int, error) {
	size, kind := binary.LittleEndian.Uint32(header), Kind(header[4])
	if size > MaxPayload {
		return 0, 0, fmt.Errorf("frame of %d bytes, past the limit of %d: %w", size, MaxPayload, codec.ErrMalformed)
	}
	return kind, int(size), nil
}

// ReadFrame reads the next frame. Its payload uses buf if it fits there.
// It returns io.EOF if the stream ends between frames.
func ReadFrame(r io.Reader, buf []byte) (Kind, []byte, error) { return readFrame(r, buf, ParseHeader) }

// ReadLineFrame is ReadFrame for a line, whose reader skips the kinds that it does not know.
func ReadLineFrame(r io.Reader, buf []byte) (Kind, []byte, error) {
	return readFrame(r, buf, parseAnyHeader)
}

func readFrame(r io.Reader, buf []byte, parse func([]byte) (Kind, int, error)) (Kind, []byte, error) {
	buf = append(buf[:0], make([]byte, HeaderBytes)...)
	if _, err := io.ReadFull(r, buf); err != nil {
		return 0, nil, err
	}
	kind, size, err := parse(buf)
	if err != nil {
		return 0, nil, err
	}
	if size > cap(buf) {
		buf = make([]byte, size)
	}
	if _, err := io.ReadFull(r, buf[:size]); errors.Is(err, io.EOF) {
		return 0, nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return 0, nil, err
	}
	return kind, buf[:size], nil
}

func readUint32(r *codec.Reader) uint32 {
	n := r.Uint()
	if n > math.MaxUint32 {
		r.Fail()
	}
	return uint32(n)
}
