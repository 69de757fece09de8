package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"rove.example/rove/internal/api/schema"
	"rove.example/rove/internal/dropfilter"
	"rove.example/rove/internal/request"
	"rove.example/rove/internal/stream"
)

// streamPatience is how long a frame waits for room before its stream is ended.
const streamPatience = 30 * time.Second

var errStopping = errors.New("the node is stopping")

// frame is one frame from a client, held until all its items are answered. It is the batch's Sink.
type frame struct {
	acker *acker // never changes, so Flush is safe on a frame that is in use again

	link       *link
	payload    *buffer
	cost       int    // its share of the budget
	slice      uint64 // the link's time slice in which it came
	batch      stream.Batch
	items      []uint64 // the item number of each submitted event
	unanswered int      // guarded by link.mu
}

// Done passes an event's result to the link.
func (f *frame) Done(index int, result request.Result) {
	f.link.answer(f, f.items[index], stream.Result(result), "")
}

// Flush has the answers written.
func (f *frame) Flush() { f.acker.flush() }

func (s *Server) newFrame(l *link, size int) *frame {
	f := s.frames.Get().(*frame)
	f.link, f.payload, f.cost = l, newBuffer(size), capacityFor(size)
	return f
}

func (s *Server) recycleFrame(f *frame) {
	f.payload.free()
	s.budget.release(f.cost)
	if cap(f.batch.Events) <= pooledEvents {
		clear(f.batch.Events)
		f.link, f.payload, f.batch.Events, f.items = nil, nil, f.batch.Events[:0], f.items[:0]
		s.frames.Put(f)
	}
}

func (s *Server) getStream(w http.ResponseWriter, r *http.Request) {
	standing := s.backend.Standing()
	if !standing.Ready {
		s.refuse(w, r, notReady(standing))
		return
	}
	conn, err := stream.Accept(w, r, uint32(standing.Self))
	if errors.Is(err, stream.ErrNotUpgrade) {
		s.refuse(w, r, refusal(schema.BadRequest, "%v", err))
		return
	} else if err != nil {
		s.log.Debug("stream not opened", "from", r.RemoteAddr, "error", err)
		return
	}
	// A new goroutine lets the request, its buffers and net/http's deep stack go.
	if !s.spawn(func() { s.serveStream(conn) }) {
		conn.Close()
	}
}

func (s *Server) serveStream(conn *stream.Conn) {
	s.metrics.streams.Inc()
	defer s.metrics.streams.Dec()
	l := newLink(s, conn)
	defer context.AfterFunc(s.ctx, l.interrupt)()
	var err error
	for err == nil && s.ctx.Err() == nil {
		err = s.readFrame(l)
	}
	if s.ctx.Err() != nil {
		err = errStopping
	} else if !errors.Is(err, io.EOF) {
		s.log.Debug("stream ended", "from", conn.RemoteAddr().String(), "error", err)
	}
	l.finish(err)
}

// readFrame takes in one frame. While there is no room it does not read, which holds the sender back.
func (s *Server) readFrame(l *link) error {
	kind, size, err := stream.ReadHeader(l.conn.Reader)
	if err != nil {
		return err
	}
	if kind == stream.Drops {
		return s.takeDrops(l, size)
	}
	if kind != stream.Events && (kind != stream.Filter || size != dropfilter.Size) {
		return fmt.Errorf("a client may not send a frame of kind %d with %d bytes", kind, size)
	}
	if !s.budget.acquire(s.ctx, capacityFor(size), l.awaitWindow(), streamPatience) {
		return errBusy
	}
	f := s.newFrame(l, size)
	if err = l.read(f.payload.bytes); err == nil && kind == stream.Events {
		err = f.batch.Decode(f.payload.bytes)
	}
	switch {
	case err != nil || size == 0:
		s.recycleFrame(f)
	case kind == stream.Events:
		standing := s.backend.Standing()
		if s.takeEvents(standing, l, f); !standing.Ready {
			return notReady(standing) // the client moves to another node at once
		}
	default:
		go s.takeFilter(l, f, l.admit(f, 1))
	}
	return err
}

// takeDrops answers at once, and so needs neither window nor budget.
func (s *Server) takeDrops(l *link, size int) error {
	payload, err := l.conn.Reader.Peek(size)
	if err != nil {
		return fmt.Errorf("reading a count of drops: %w", err)
	}
	count, err := stream.ReadNumber(payload)
	if err != nil {
		return fmt.Errorf("reading a count of drops: %w", err)
	}
	s.drops.total.Add(count)
	l.ackNext()
	_, err = l.conn.Reader.Discard(size)
	return err
}

func (s *Server) takeFilter(l *link, f *frame, item uint64) {
	result := stream.Acked
	if err := s.backend.AddDrops(s.ctx, bytes.Clone(f.payload.bytes)); err != nil {
		result = stream.Retry
	}
	l.answer(f, item, result, "")
	s.acker.flush()
}

// doubt is an event whose entity has no rules, as far as this node knows.
type doubt struct {
	item   uint64
	entity string
}

// takeEvents submits a frame's good events and answers the others, so that none waits for another.
// Once the last of them is answered, the frame is gone.
func (s *Server) takeEvents(standing *Standing, l *link, f *frame) {
	events := f.batch.Events
	s.budget.charge(len(events) * eventOverhead)
	f.cost += len(events) * eventOverhead
	first := l.admit(f, len(events))

	var doubts []doubt
	var known string // an entity that has rules
	good := 0
	for i := range events {
		e, item := &events[i], first+uint64(i)
		switch err := e.Seal(); {
		case err != nil:
			l.answer(f, item, stream.Refused, err.Error())
		case !standing.Ready:
			l.answer(f, item, stream.Retry, "")
		case e.Entity != known && standing.Rules.Entity(e.Entity) == nil:
			doubts = append(doubts, doubt{item, e.Entity})
		default:
			if known, f.items = e.Entity, append(f.items, item); good != i {
				events[good] = *e
			}
			good++
		}
	}
	if good > 0 {
		s.submit(standing, events[:good], f)
	}
	if len(doubts) > 0 {
		go s.settle(l, f, doubts)
	}
	if good < len(events) {
		s.acker.flush()
	}
}

// settle refuses the events whose entity surely has no rules. The client sends the others again.
func (s *Server) settle(l *link, f *frame, doubts []doubt) {
	standing, err := s.confirmed(s.ctx)
	for _, d := range doubts {
		if err == nil && standing.Rules.Entity(d.entity) == nil {
			l.answer(f, d.item, stream.Refused, noRules(d.entity).Error())
		} else {
			l.answer(f, d.item, stream.Retry, "")
		}
	}
	s.acker.flush()
}
