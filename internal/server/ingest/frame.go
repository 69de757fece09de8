package ingest

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

// frame is one intake from a client, held until all its items are answered.
type frame struct {
	payload    []byte
	share      share
	batch      clientproto.Batch
	first      uint64 // the number of its first item
	submitted  int
	items      []uint64 // the numbers of the submitted events that follow one that was not
	backlogged bool     // as its stream was
	awaited    bool     // its client waits for it, however deferrable
	unanswered int      // guarded by Stream.mu
	arrived    time.Time
}

func (f *frame) item(index int) uint64 {
	if skipped := index - (f.submitted - len(f.items)); skipped >= 0 {
		return f.items[skipped]
	}
	return f.first + uint64(index)
}

// frameSink is a frame's request.Sink. It names the stream itself, since the frame may be in use again by the time of Flush.
type frameSink struct {
	stream *Stream
	frame  *frame
}

// Done passes an event's result to the stream.
func (s frameSink) Done(index int, result request.Result) {
	s.stream.answer(s.frame, s.frame.item(index), clientproto.Result(result), "")
}

// Sender implements request.Sink.
func (s frameSink) Sender() (request.Sender, bool) { return s.stream.sender, s.frame.backlogged }

// Dequeued lets the stream bring more.
func (s frameSink) Dequeued(quota request.Quota) { s.stream.dequeued(s.frame.submitted, quota) }

// Deferrable reports what the client last said.
func (s frameSink) Deferrable() bool {
	s.stream.mu.Lock()
	defer s.stream.mu.Unlock()
	return s.stream.deferrable && !s.frame.awaited
}

// Flush has the answers written.
func (s frameSink) Flush() { s.stream.flushAside() }

// frames has a pool for each capacity of payload, so that a frame's lists are about as long as it needs.
var frames = make([]sync.Pool, len(buffers))

// newFrame copies the payload of so many events into the room that admit found.
func (st *Stream) newFrame(payload []byte, events int) *frame {
	capacity := capacityFor(len(payload))
	f, _ := frames[classOf(capacity)].Get().(*frame)
	if f == nil {
		f = &frame{payload: make([]byte, 0, capacity)}
	}
	f.payload, f.share, st.room = append(f.payload[:0], payload...), st.room, share{}
	if cap(f.batch.Events) < events {
		f.batch.Events = make([]event.Event, 0, events+events/2)
	}
	return f
}

func (s *Server) recycleFrame(f *frame) {
	s.budget.release(&f.share)
	if f.payload != nil && len(f.batch.Events) <= pooledEvents {
		f.batch.Events, f.items = f.batch.Events[:0], f.items[:0] // they point only into the frame itself
		frames[classOf(cap(f.payload))].Put(f)
	}
}

func (s *Server) takeFrame(st *Stream, kind clientproto.Kind, f *frame) error {
	switch kind {
	case clientproto.SplitFilter, clientproto.Filter:
		report, err := clientproto.ReadFilter(kind, f.payload)
		if err != nil {
			s.recycleFrame(f)
			return err
		}
		go s.takeFilter(st, f, st.hold(f, 1), report)
		return nil
	case clientproto.Deferral:
		defer s.recycleFrame(f)
		deferrable, err := clientproto.ReadNumber(f.payload)
		st.setDeferrable(deferrable != 0)
		return err
	case clientproto.Clock:
		defer s.recycleFrame(f)
		reading, err := clientproto.ReadClock(f.payload)
		st.transit.note(reading.Written, st.conn.Arrived())
		st.transit.noteTrips(reading)
		return err
	case clientproto.Writer, clientproto.Replies:
		return st.passOn(kind, f)
	case clientproto.Notes:
		st.takeNotes(f)
		return nil
	case clientproto.Farewell:
		s.recycleFrame(f)
		st.owesFarewell = false
		return nil
	case clientproto.Sender, clientproto.Heard, clientproto.Finished:
		defer s.recycleFrame(f)
		return st.takeRollFrame(kind, f.payload)
	case clientproto.Awaited:
		s.recycleFrame(f)
		st.awaited = true
		return nil
	case clientproto.Drops:
		defer s.recycleFrame(f)
		count, err := clientproto.ReadDrops(f.payload)
		if err != nil {
			return fmt.Errorf("reading a count of drops: %w", err)
		}
		s.node.CountDrops(count)
		st.ackNext()
		return nil
	}
	f.awaited, st.awaited = st.awaited, st.awaited && st.left > 0
	if err := f.batch.Decode(f.payload); err != nil || len(f.batch.Events) == 0 {
		s.recycleFrame(f)
		return err
	}
	set, err := s.node.Rules()
	s.takeEvents(set, err == nil, st, f)
	return err // the client moves to another node at once
}

func (s *Server) takeFilter(st *Stream, f *frame, item uint64, report dropfilter.Report) {
	result := clientproto.Acked
	if err := s.node.AddDropFilter(s.ctx, report); err != nil {
		result = clientproto.Retry
	}
	st.answer(f, item, result, "")
	st.flush()
}

// unsubmitted is the events of a frame that the node is not ready for, or whose entity has no rules as far as it knows.
type unsubmitted struct {
	items  []uint64
	events []event.Event // each points into the frame
}

// takeEvents submits a frame's good events and answers the others, so that none waits for another.
// Once the last of them is answered, the frame is gone.
func (s *Server) takeEvents(set *rules.Set, ready bool, st *Stream, f *frame) {
	events := f.batch.Events
	s.budget.charge(&f.share, len(events)*eventOverhead)
	first := st.hold(f, len(events))

	var rest unsubmitted
	var known string // an entity that has rules
	good := 0
	for i := range events {
		e, item := &events[i], first+uint64(i)
		switch err := e.Seal(); {
		case err != nil:
			st.answer(f, item, clientproto.Refused, err.Error())
		case !ready || e.Entity != known && set.Entity(e.Entity) == nil:
			rest.items, rest.events = append(rest.items, item), append(rest.events, *e)
		default:
			if known = e.Entity; good != i {
				events[good], f.items = *e, append(f.items, item)
			}
			good++
		}
	}
	if good > 0 {
		f.first, f.submitted, f.backlogged = first, good, st.backlogged
		st.submit(events[:good], frameSink{st, f})
	}
	if !ready {
		s.turnAway(st, f, rest, func(event.Event) bool { return false }, 0)
	} else if len(rest.items) > 0 {
		go s.settle(st, f, rest)
	}
	if good < len(events) {
		st.flush()
	}
}

// settle answers events once the node knows whether their entities have rules.
func (s *Server) settle(st *Stream, f *frame, u unsubmitted) {
	arrived := time.Now()
	set, err := s.node.ConfirmedRules(s.ctx)
	kept := err == nil && s.keepNotices(set, u.events)
	refused := func(e event.Event) bool { return err == nil && set.Entity(e.Entity) == nil && (kept || !e.Dropped) }
	s.turnAway(st, f, u, refused, time.Since(arrived))
	st.flush()
}

// turnAway refuses some events for having no rules. The client sends the others again.
func (s *Server) turnAway(st *Stream, f *frame, u unsubmitted, refused func(event.Event) bool, age time.Duration) {
	s.node.NoteWaiting(slices.DeleteFunc(slices.Clone(u.events), refused), age)
	for i, e := range u.events {
		if refused(e) {
			st.answer(f, u.items[i], clientproto.Refused, NoRules(e.Entity).Error())
		} else {
			st.answer(f, u.items[i], clientproto.Retry, "")
		}
	}
}

// keepNotices puts the keys of the notices that are about to be refused in drop filters, since they may have a monitor or get one.
// A drainer forgets a notice that is refused.
func (s *Server) keepNotices(set *rules.Set, events []event.Event) (kept bool) {
	keys := map[string][]string{}
	for _, e := range events {
		if e.Dropped && set.Entity(e.Entity) == nil {
			keys[e.Entity] = append(keys[e.Entity], e.Key)
		}
	}
	results := make(chan error, len(keys))
	for entity, list := range keys {
		go func() {
			results <- s.node.AddDropFilter(s.ctx, dropfilter.SplitReport(s.unruled.filterFor(entity), dropfilter.Of(entity, list...)))
		}()
	}
	var err error
	for range len(keys) {
		err = cmp.Or(<-results, err)
	}
	return err == nil
}
