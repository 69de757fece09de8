package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/server/access"
)

var errStopping = errors.New("the node is stopping")

// frame is one piece from a client, held until all its items are answered.
type frame struct {
	payload    []byte
	share      share
	batch      clientproto.Batch
	items      []uint64 // the item number of each submitted event
	unanswered int      // guarded by link.mu
}

// frameSink is a frame's request.Sink. It names the link itself, since the frame may be in use again by the time of Flush.
type frameSink struct {
	link  *link
	frame *frame
}

// Done passes an event's result to the link.
func (s frameSink) Done(index int, result request.Result) {
	s.link.answer(s.frame, s.frame.items[index], clientproto.Result(result), "")
}

// Started implements host.Pacer.
func (s frameSink) Started(allowance int) { s.link.server.budget.started(&s.frame.share, allowance) }

// Behind implements host.Laggard.
func (s frameSink) Behind(weight int) { s.link.grantFavour(weight - 1) }

// Patient implements host.Patient.
func (s frameSink) Patient() bool {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	return s.link.patient
}

// Flush has the answers written.
func (s frameSink) Flush() { s.link.flush() }

// frames has a pool for each capacity of payload, so that a frame's lists are about as long as it needs.
var frames = make([]sync.Pool, len(buffers))

// newFrame copies the payload of so many events into the room that admit found.
func (l *link) newFrame(payload []byte, events int) *frame {
	capacity := capacityFor(len(payload))
	f, _ := frames[classOf(capacity)].Get().(*frame)
	if f == nil {
		f = &frame{payload: make([]byte, 0, capacity)}
	}
	f.payload, f.share, l.room = append(f.payload[:0], payload...), l.room, share{}
	if cap(f.items) < events {
		room := events + events/2
		f.batch.Events, f.items = make([]event.Event, 0, room), make([]uint64, 0, room)
	}
	return f
}

func (s *Server) recycleFrame(f *frame) {
	s.budget.release(&f.share)
	if len(f.batch.Events) <= pooledEvents {
		f.batch.Events, f.items = f.batch.Events[:0], f.items[:0] // they point only into the frame itself
		frames[classOf(cap(f.payload))].Put(f)
	}
}

func (s *Server) getStream(w http.ResponseWriter, r *http.Request) {
	standing := s.backend.Standing()
	if !standing.Ready {
		s.refuse(w, r, notReady(standing))
		return
	}
	conn, err := clientproto.Accept(w, r, clientproto.Greeting{Node: uint32(standing.Self), Retain: s.retention(standing.View)})
	if errors.Is(err, clientproto.ErrNotUpgrade) {
		s.refuse(w, r, refusal(schema.BadRequest, "%v", err))
		return
	} else if err != nil {
		s.log.Debug("stream not opened", "from", r.RemoteAddr, "error", err)
		return
	}
	early, _ := conn.Reader.Peek(conn.Reader.Buffered())
	adopted, err := s.poller.Adopt(conn.Conn)
	if err != nil {
		s.log.Warn("stream not opened", "from", r.RemoteAddr, "error", err)
		return
	}
	l := newLink(s, adopted)
	l.conn.Serve(l, early)
	token := bearer(r)
	if !s.spawn(func() { l.attend(token) }) {
		l.conn.Close(errStopping)
	}
}

// attend counts the stream while it lasts, and ends it when the server closes or its token is withdrawn.
func (l *link) attend(token string) {
	s := l.server
	s.metrics.streams.Inc()
	defer s.metrics.streams.Dec()
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	defer context.AfterFunc(l.open, cancel)()
	cause := errStopping
	if s.options.Tokens.AwaitLoss(ctx, token, access.Emit) {
		cause = errWithdrawn
	}
	if l.open.Err() == nil {
		s.poller.Post(func() { l.end(cause) })
	}
	<-l.open.Done()
}

func (s *Server) takeFrame(l *link, kind clientproto.Kind, f *frame) error {
	switch kind {
	case clientproto.Filter, clientproto.FirstFilter:
		entity, filter, err := clientproto.ReadFilter(kind, f.payload)
		if err != nil {
			s.recycleFrame(f)
			return err
		}
		go s.takeFilter(l, f, l.hold(f, 1), entity, filter)
		return nil
	case clientproto.Patience:
		defer s.recycleFrame(f)
		patient, err := clientproto.ReadNumber(f.payload)
		l.setPatient(patient != 0)
		return err
	case clientproto.Drops:
		defer s.recycleFrame(f)
		count, err := clientproto.ReadNumber(f.payload)
		if err != nil {
			return fmt.Errorf("reading a count of drops: %w", err)
		}
		s.drops.total.Add(count)
		l.ackNext()
		return nil
	}
	if err := f.batch.Decode(f.payload); err != nil || len(f.batch.Events) == 0 {
		s.recycleFrame(f)
		return err
	}
	standing := s.backend.Standing()
	if s.takeEvents(standing, l, f); !standing.Ready {
		return notReady(standing) // the client moves to another node at once
	}
	return nil
}

func (s *Server) takeFilter(l *link, f *frame, item uint64, entity string, filter dropfilter.Filter) {
	result := clientproto.Acked
	if err := s.backend.AddDropFilter(s.ctx, entity, filter); err != nil {
		result = clientproto.Retry
	}
	l.answer(f, item, result, "")
	l.flush()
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
	s.budget.charge(&f.share, len(events)*eventOverhead)
	first := l.hold(f, len(events))

	var doubts []doubt
	var known string // an entity that has rules
	good := 0
	for i := range events {
		e, item := &events[i], first+uint64(i)
		switch err := e.Seal(); {
		case err != nil:
			l.answer(f, item, clientproto.Refused, err.Error())
		case !standing.Ready:
			l.answer(f, item, clientproto.Retry, "")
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
		s.submit(standing, events[:good], frameSink{l, f})
	}
	if len(doubts) > 0 {
		if good == 0 {
			s.budget.pass(&f.share)
		}
		go s.settle(l, f, doubts)
	}
	if good < len(events) {
		l.flush()
	}
}

// settle refuses the events whose entity surely has no rules. The client sends the others again.
func (s *Server) settle(l *link, f *frame, doubts []doubt) {
	standing, err := s.confirmed(s.ctx)
	for _, d := range doubts {
		if err == nil && standing.Rules.Entity(d.entity) == nil {
			l.answer(f, d.item, clientproto.Refused, noRules(d.entity).Error())
		} else {
			l.answer(f, d.item, clientproto.Retry, "")
		}
	}
	l.flush()
}
