package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/protocol/core"
)

// Writer is a client process's part in references: it keeps notes, answers questions and stores, through any node that works.
type Writer struct {
	Name string
	// Forgets is the chance that a note leaves memory once it is stored.
	Forgets float64

	world    *World
	stream   *writerStream
	calls    []*Call
	unstored []*Call
	storing  int // frames
	exiting  bool
	gone     bool
}

// Call is one note of a Writer.
type Call struct {
	event.Reference
	// Parts returns the note as it stands.
	Parts     func() []clientproto.Part
	ended     bool
	forgotten bool
}

type writerStream struct {
	writer *Writer
	node   *Node
	core   *core.Core
}

// NewWriter starts a process at a node, which may be nil.
func (w *World) NewWriter(name string, at *Node) *Writer {
	p := &Writer{Name: name, world: w}
	p.MoveTo(at)
	var attend func()
	attend = func() {
		if p.gone {
			return
		}
		w.After(w.clients.between(500*time.Millisecond, time.Second), attend)
		if s := p.stream; s == nil || s.node.Core != s.core || !s.node.Ready() || s.node.mute || s.node.deaf {
			p.MoveTo(w.AnyReady())
		}
		p.store()
	}
	w.After(time.Second, attend)
	return p
}

// MoveTo opens a stream to a node. The last one may never notice.
func (p *Writer) MoveTo(n *Node) {
	if s := p.stream; s != nil && p.world.clients.chance(0.5) {
		s.do(func(c *core.Core) { c.Notes().Release(s) })
	}
	if p.stream = nil; n != nil {
		s := &writerStream{p, n, n.Core}
		p.stream = s
		s.do(func(c *core.Core) { c.Notes().Claim(p.Name, s) })
	}
}

func (s *writerStream) do(call func(*core.Core)) {
	if s.node.Core == s.core {
		s.node.Do(call)
	}
}

// Open begins a call.
func (p *Writer) Open(parts func() []clientproto.Part) *Call {
	c := &Call{Reference: event.Reference{Writer: p.Name, Call: 1000 + uint64(len(p.calls)), Mark: event.Unread}, Parts: parts}
	p.calls = append(p.calls, c)
	return c
}

// End makes a call's note final.
func (p *Writer) End(c *Call) {
	final := c.Parts()
	c.Parts, c.ended, p.unstored = func() []clientproto.Part { return final }, true, append(p.unstored, c)
}

// Spill returns a token that stands for another.
func (p *Writer) Spill(t causal.Token) causal.Token {
	c := p.Open(func() []clientproto.Part { return []clientproto.Part{{Mark: event.Counted(0), Token: t.String()}} })
	p.End(c)
	return c.Token(event.Counted(0))
}

// Token returns the call's reference with a mark.
func (c *Call) Token(mark uint64) causal.Token {
	ref := c.Reference
	ref.Mark = mark
	return causal.Refer(ref.ID())
}

// Exit ends the process once its notes are stored.
func (p *Writer) Exit() { p.exiting = true }

// Kill ends it at once.
func (p *Writer) Kill() {
	p.gone = true
	p.MoveTo(nil)
}

func (p *Writer) store() {
	w, calls := p.world, p.unstored
	if p.exiting && len(calls)+p.storing == 0 {
		p.Kill()
	}
	if p.stream == nil || len(calls) == 0 {
		return
	}
	var notes []clientproto.Note
	slices.SortFunc(calls, func(a, b *Call) int { return cmp.Compare(a.Call, b.Call) })
	for _, c := range calls {
		if last := len(notes) - 1; last >= 0 && len(notes[last].Parts)+len(c.Parts()) == 0 && notes[last].First+notes[last].Count == c.Call {
			notes[last].Count++
		} else {
			notes = append(notes, clientproto.Note{First: c.Call, Count: 1, Parts: c.Parts()})
		}
	}
	p.unstored = nil
	p.storing++
	answered := false
	answer := func(stored bool) {
		if answered {
			return
		}
		answered = true
		if p.storing--; !stored {
			p.unstored = append(p.unstored, calls...)
		}
		for _, c := range calls {
			c.forgotten = stored && w.clients.chance(p.Forgets)
		}
	}
	w.After(clientTimeout, func() { answer(false) })
	p.stream.do(func(c *core.Core) { c.Notes().Store(p.Name, notes, func(err error) { answer(err == nil) }) })
}

// Ask implements request.Writer.
func (s *writerStream) Ask(payload []byte) {
	p, w := s.writer, s.writer.world
	questions, err := clientproto.ReadQuestions(nil, bytes.Clone(payload))
	if err != nil {
		w.Failf("%s got malformed questions", p.Name)
	}
	slowest := pick(w.clients.Rand, time.Millisecond, time.Millisecond, time.Millisecond, 200*time.Millisecond)
	w.After(w.clients.between(0, slowest), func() {
		if p.stream != s {
			return
		}
		var replies []byte
		for _, q := range questions {
			replies = clientproto.AppendReply(replies, p.reply(&q))
		}
		w.After(w.clients.between(0, slowest), func() { s.do(func(c *core.Core) { c.Notes().Replied(s, replies) }) })
	})
}

func (p *Writer) reply(q *clientproto.Question) *clientproto.Reply {
	c := p.calls[q.Call-p.calls[0].Call]
	switch {
	case c.forgotten:
		return &clientproto.Reply{ID: q.ID}
	case c.ended:
		return &clientproto.Reply{ID: q.ID, State: clientproto.Final, Parts: c.Parts()}
	}
	return &clientproto.Reply{ID: q.ID, State: clientproto.SoFar, Parts: c.Parts()}
}
