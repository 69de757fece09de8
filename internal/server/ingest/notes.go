package ingest

import (
	"errors"
	"fmt"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/request"
)

// Notes is where the frames about notes go. All methods return at once, and take effect in the order of their calls.
type Notes interface {
	// Claim has the questions for a name go to a stream, until Release. It and Replied call done once they are through with their text.
	Claim(name string, stream request.Writer, done func())
	Release(stream request.Writer)
	// Replied takes the payload of a Replies frame.
	Replied(stream request.Writer, payload []byte, done func())
	// StoreNotes calls done once, with nil if the notes are durable, with request.ErrUnavailable, or with why they are refused.
	StoreNotes(writer string, notes []clientproto.Note, done func(error))
}

// Ask implements request.Writer.
func (st *Stream) Ask(questions []byte) {
	if st.conn.Unsent() >= UnsentLimit {
		return
	}
	st.tellAside(clientproto.AppendFrame(nil, clientproto.Questions, questions))
}

// passOn gives the core a Writer or Replies frame, which keeps its room in the budget until then.
func (st *Stream) passOn(kind clientproto.Kind, f *frame) (err error) {
	done := func() { st.server.recycleFrame(f) }
	if kind == clientproto.Writer {
		if err = st.addName(string(f.payload)); err == nil {
			st.server.node.Claim(codec.View(f.payload), st, done)
		}
	} else if err = checkReplies(f.payload); err == nil {
		st.server.node.Replied(st, f.payload, done)
	}
	if err != nil {
		done()
	}
	return err
}

func (st *Stream) addName(name string) error {
	switch err := clientproto.CheckWriter(name); {
	case err != nil, slices.Contains(st.names, name):
		return err
	case len(st.names) == clientproto.MaxWriters:
		return fmt.Errorf("a stream may claim at most %d names of writers", clientproto.MaxWriters)
	}
	st.names = append(st.names, name)
	return nil
}

func checkReplies(payload []byte) error {
	for r := codec.NewReader(payload); r.Len() > 0; {
		if clientproto.ReadReply(&r); r.Err() != nil {
			return fmt.Errorf("a reply is malformed, or passes %d parts or %d bytes", clientproto.MaxParts, clientproto.MaxNoteBytes)
		}
	}
	return nil
}

func (st *Stream) takeNotes(f *frame) {
	item := st.hold(f, 1)
	done := func(err error) {
		switch {
		case err == nil:
			st.answer(f, item, clientproto.Acked, "")
		case errors.Is(err, request.ErrUnavailable):
			st.answer(f, item, clientproto.Retry, "")
		default:
			st.answer(f, item, clientproto.Refused, err.Error())
		}
		st.flushAside()
	}
	if writer, notes, err := clientproto.ReadNotes(f.payload); err != nil {
		done(err)
	} else {
		st.server.node.StoreNotes(writer, notes, done)
	}
}

// noteEnd is due once the stream is closed. If the node has ended it, the client owed no farewell.
func (st *Stream) noteEnd() {
	if len(st.names) > 0 {
		st.server.node.Release(st)
	}
	broken := st.owesFarewell && !st.ending
	if st.listed {
		st.server.node.SenderClosed(st, !broken)
	}
	if broken && !st.named {
		st.server.brokenOff.Add(1)
	}
}

// BrokenOff counts the streams that have ended with no farewell. Their processes may have died with events unsent.
func (s *Server) BrokenOff() uint64 { return s.brokenOff.Load() }
