package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
)

const (
	// turnPatience is how long a body that has been read waits for its turn, before it gets 429.
	turnPatience = 800 * time.Millisecond
	// answerTimeout runs from when a body has been read. With postPatience it stays under 5 s.
	answerTimeout = 4400 * time.Millisecond
)

var (
	errBodyTooLarge = refusal(schema.TooLarge, "the body is over the limit of %d bytes: send it in parts", event.MaxBodyBytes)
	errBusy         = refusal(schema.Busy, "this node has too many events waiting: send the same body again, to any node")
	errNotStored    = refusal(schema.Unavailable, "some events are not known to be stored: send the same body again, to any node")

	jsonType = []string{"application/json"}
)

// post is one body of events on its way through the core. It is the batch's Sink.
type post struct {
	budget  *budget
	body    *buffer
	share   share
	parser  event.Parser
	events  []event.Event
	lines   []int
	results []request.Result

	unanswered atomic.Int32
	answered   chan struct{}
	timeout    *time.Timer
	reply      []byte
}

var posts = sync.Pool{New: func() any {
	p := &post{answered: make(chan struct{}, 1), timeout: time.NewTimer(time.Hour)}
	p.timeout.Stop()
	return p
}}

func (s *Server) newPost() *post {
	p := posts.Get().(*post)
	p.budget = s.budget
	return p
}

// takeIn waits for the turn of a body that is all here, parses it, and makes ready for a Done for each event.
func (p *post) takeIn(ctx context.Context, patience time.Duration) error {
	lines := bytes.Count(p.body.bytes, []byte{'\n'}) + 1
	if !p.budget.acquire(ctx, claim{share: &p.share, lane: p.budget.laneFor(p.share.bytes), events: lines}, patience) {
		return errBusy
	}
	err := p.parse()
	p.budget.charge(&p.share, len(p.events)*eventOverhead)
	p.results = slices.Grow(p.results, len(p.events))[:len(p.events)]
	p.unanswered.Store(int32(len(p.events)))
	return err
}

// Done wakes the request's goroutine after the last event.
func (p *post) Done(index int, result request.Result) {
	p.results[index] = result
	if p.unanswered.Add(-1) == 0 {
		p.answered <- struct{}{}
	}
}

// Started implements host.Pacer.
func (p *post) Started(allowance int) { p.budget.started(&p.share, allowance) }

// Flush does nothing, since the post may be in use again by now.
func (*post) Flush() {}

func (s *Server) postEvents(w http.ResponseWriter, r *http.Request) {
	p := s.newPost()
	standing, deadline, err := s.prepare(w, r, p)
	if err == nil && len(p.events) > 0 && !s.submitAndWait(standing, p, deadline) {
		go func() { // the core still has the buffers
			<-p.answered
			s.recycle(p)
		}()
		s.refuse(w, r, errNotStored)
		return
	}
	if err == nil {
		err = s.acknowledge(w, p)
	}
	s.recycle(p)
	if err != nil {
		s.refuse(w, r, err)
	}
}

// prepare reads and checks the whole body, and says by when it must be answered.
func (s *Server) prepare(w http.ResponseWriter, r *http.Request, p *post) (standing *Standing, deadline time.Time, err error) {
	if r.ContentLength > event.MaxBodyBytes {
		return nil, deadline, errBodyTooLarge
	}
	if standing = s.backend.Standing(); !standing.Ready {
		return nil, deadline, notReady(standing)
	}
	if err := s.readBody(w, r, p); err != nil {
		return nil, deadline, err
	}
	deadline = time.Now().Add(answerTimeout)
	if err = p.takeIn(r.Context(), turnPatience); err == nil && firstUnknown(standing, p.events) >= 0 {
		s.budget.pass(&p.share)
		ctx, cancel := context.WithDeadline(r.Context(), deadline)
		defer cancel()
		if standing, err = s.confirmed(ctx); err == nil {
			if i := firstUnknown(standing, p.events); i >= 0 {
				err = lineRefusal(schema.UnknownEntity, p.lines[i], noRules(p.events[i].Entity))
			}
		}
	}
	return standing, deadline, err
}

// confirmed returns a standing that is fit to say that an entity has no rules.
func (s *Server) confirmed(ctx context.Context) (*Standing, error) {
	if err := s.backend.Confirm(ctx); err != nil {
		return nil, fmt.Errorf("this node can't confirm that it has the newest rules: %w", err)
	}
	standing := s.backend.Standing()
	if !standing.Ready {
		return nil, notReady(standing)
	}
	return standing, nil
}

func noRules(entity string) error {
	return fmt.Errorf("there are no rules for the entity %.100q", entity)
}

// firstUnknown returns the index of the first event whose entity has no rules, or -1.
func firstUnknown(standing *Standing, events []event.Event) int {
	for i := range events {
		if (i == 0 || events[i].Entity != events[i-1].Entity) && standing.Rules.Entity(events[i].Entity) == nil {
			return i
		}
	}
	return -1
}

func (p *post) parse() error {
	for number, line := range event.Lines(p.body.bytes) {
		p.events, p.lines = append(p.events, event.Event{}), append(p.lines, number)
		if err := p.parser.Parse(line, &p.events[len(p.events)-1]); err != nil {
			if len(line) > event.MaxBytes {
				return lineRefusal(schema.TooLarge, number, err)
			}
			return lineRefusal(schema.BadEvent, number, err)
		}
	}
	return nil
}

// submitAndWait reports whether every event was answered before the deadline.
func (s *Server) submitAndWait(standing *Standing, p *post, deadline time.Time) bool {
	s.submit(standing, p.events, p)
	p.timeout.Reset(time.Until(deadline))
	select {
	case <-p.answered:
		p.timeout.Stop()
		return true
	case <-p.timeout.C:
		return false
	}
}

// acknowledge answers 200 or 409, unless an event has to be sent again.
func (s *Server) acknowledge(w http.ResponseWriter, p *post) error {
	if slices.Contains(p.results, request.Retry) {
		return errNotStored
	}
	var conflicts []schema.Conflict
	for i, result := range p.results {
		if e := &p.events[i]; result == request.Conflict {
			conflicts = append(conflicts, schema.Conflict{Line: p.lines[i], Entity: e.Entity, Key: e.Key, ID: e.ID})
		} else if e.Dropped {
			s.drops.countNotice(e)
		}
	}
	if conflicts != nil {
		// The list may be too long for the socket, and the body holds its room until it is written.
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(bodyTimeout)) // not every ResponseWriter has deadlines
		writeJSON(w, http.StatusConflict, schema.Acked{Acked: len(p.events) - len(conflicts), Conflicts: conflicts})
		return nil
	}
	p.reply = append(strconv.AppendInt(append(p.reply[:0], `{"acked":`...), int64(len(p.events)), 10), "}\n"...)
	w.Header()["Content-Type"] = jsonType
	_, _ = w.Write(p.reply) // the sender may have gone
	return nil
}

func (s *Server) recycle(p *post) {
	if p.body != nil {
		p.body.free()
	}
	s.budget.release(&p.share)
	if cap(p.events) > pooledEvents {
		return
	}
	clear(p.events)
	p.parser.Reset()
	p.body, p.events, p.lines, p.results = nil, p.events[:0], p.lines[:0], p.results[:0]
	posts.Put(p)
}
