package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
)

const (
	pollInterval = 300 * time.Millisecond
	// longestStay is how long the restless subscribers stay with one node at most.
	longestStay = 3 * time.Second
)

// subscriber is one reader's place in the verdicts. It resumes by itself, to
// see exactly what each response holds.
type subscriber struct {
	record *Record
	who    reader
	cursor string
	// response numbers the responses, and sinceCursor is what the present one gave after its last cursor.
	response    uint32
	sinceCursor []delivery
	completeAt  time.Duration // when the latest read that ended complete was asked for
}

type delivery struct {
	history *History
	reading *reading
}

// begin starts a response. What the last one gave after its cursor is due again.
func (s *subscriber) begin() {
	s.response++
	s.sinceCursor = s.sinceCursor[:0]
}

func (s *subscriber) take(v *verdict.Verdict, at time.Duration) {
	h := s.record.History(v.Key)
	h.mu.Lock()
	defer h.mu.Unlock()
	r := h.see(v, at)
	if r.response[s.who] == s.response {
		s.record.Assert(Once, h.mayLoseData(), "%s, twice in one response", h.describe(r))
		return
	}
	r.response[s.who] = s.response
	s.sinceCursor = append(s.sinceCursor, delivery{h, r})
}

func (s *subscriber) takeCursor(cursor string) {
	for _, d := range s.sinceCursor {
		d.history.change(func() {
			d.reading.given[s.who] = min(d.reading.given[s.who], 100) + 1
			if s.who == poller {
				d.reading.missedAt = s.completeAt
			}
		})
	}
	s.cursor, s.sinceCursor = cursor, s.sinceCursor[:0]
}

// read takes one response from a node. It returns nil only if that ended complete.
func (a *Audit) read(ctx context.Context, s *subscriber, node *apiclient.Client, follow bool) error {
	ctx, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	s.begin()
	askedAt := a.Now()
	stream, err := node.Verdicts(ctx, apiclient.Query{
		After: s.cursor, Outcomes: s.who.outcomes(), Follow: follow, OnCursor: s.takeCursor, OnBreak: hangUp,
	})
	if err != nil {
		return a.passLoss(s, err)
	}
	defer stream.Close()
	for {
		v, err := stream.Next()
		switch {
		case errors.Is(err, io.EOF):
			s.completeAt = askedAt
			return nil
		case err != nil && ctx.Err() != nil:
			return context.Cause(ctx)
		case err != nil:
			return a.passLoss(s, err)
		case v.Entity == a.rules.entity && strings.HasPrefix(v.Key, a.prefix):
			s.take(v, a.Now())
			if s.who == poller {
				a.Assert(Once, bytes.Contains(stream.Line(), []byte(v.ID())), "the id of %s is not its instance's", stream.Line())
			}
		}
	}
}

// passLoss moves a subscriber past a loss that the scenario has caused, whether its cursor is refused at the start of a response or during it.
func (a *Audit) passLoss(s *subscriber, err error) error {
	if resume := apiclient.CursorPastLoss(err); resume != "" && a.tolerance.DataLost {
		s.cursor = resume
		return errors.New("the cursor was refused after a loss of data") // which is temporary
	}
	return err
}

// readToEnd reads from any nodes until a response ends complete.
func (a *Audit) readToEnd(ctx context.Context, s *subscriber) error {
	for {
		err := a.read(ctx, s, a.nodes.any().client, false)
		if err == nil {
			return nil
		}
		if !apiclient.Temporary(err) || !sleep(ctx, retryPause) {
			return fmt.Errorf("reading verdicts to the end: %w", err)
		}
	}
}

// subscribe reads until ctx ends. The first follower stays with a node until
// that fails. The other readers keep moving, to broken nodes as to others.
func (a *Audit) subscribe(ctx context.Context, s *subscriber) {
	for pause := time.Duration(0); sleep(ctx, pause); {
		node, stay := a.nodes.pick(rand.Int()), rand.N(longestStay)+time.Second
		switch s.who {
		case 0:
			node, stay = a.nodes.any(), never
		case poller:
			stay = never
		}
		visit, leave := context.WithTimeout(ctx, stay)
		err := a.read(visit, s, node.client, s.who != poller)
		leave()
		if err != nil && !a.Assert(Answers, apiclient.Temporary(err), "subscriber %d, on %s: %v", s.who, node.url, err) {
			return
		}
		pause = retryPause
		if err == nil {
			pause = pollInterval
		}
	}
}
