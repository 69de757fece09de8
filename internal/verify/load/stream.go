package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/kestrel"
)

const (
	// streamTimeout is how long a node may neither read nor answer. It answers within 4 s of reading.
	streamTimeout = 5 * time.Second
	// writeBytes is how much of a batch a node must read in that time. An overloaded one reads slowly.
	writeBytes = 64 << 10
	// returnAfter is how long a sender uses other nodes before it tries its machine's own again.
	returnAfter = 2 * streamTimeout
	retryPause  = 20 * time.Millisecond
)

func newStreamDriver(ctx context.Context, r *run) (driver, error) {
	d := newBatchDriver(ctx, r)
	routes, ids := make([]route, r.w.Machines), make([]uint32, r.w.Machines)
	first := make([]*streamSender, r.w.Machines)
	for m := range routes {
		var err error
		if routes[m], err = newRoute(r.nearestFirst(m)); err != nil {
			return nil, err
		}
		first[m] = &streamSender{route: routes[m]}
		if err := first[m].dial(ctx); err != nil {
			return nil, err
		}
		ids[m] = first[m].conn.Node
		d.outboxes[m].idle = []sender{first[m].send}
	}
	d.newSender = func(m int) sender { return (&streamSender{route: routes[m]}).send }
	d.encode = func(body []byte, e *event.Event, item kestrel.Item) []byte {
		e.Hint = hintOf(r.w, ids, e, item)
		return clientproto.AppendEvent(body, e)
	}
	return d, nil
}

// hintOf returns what a token would: the node of the latest event that this one is known to follow.
func hintOf(w *kestrel.Workload, nodes []uint32, e *event.Event, item kestrel.Item) uint32 {
	steps := item.Parcel.Steps
	if after := max(steps[item.Step].After[0], steps[item.Step].After[1]); after != kestrel.NoStep {
		return nodes[w.Fleet[steps[after].Process].Machine]
	} else if e.Seq > 1 {
		return nodes[w.Fleet[steps[item.Step].Process].Machine]
	}
	return 0
}

// streamSender sends one batch at a time on its own stream. Repeats are
// harmless, so after any trouble it sends the whole batch again.
type streamSender struct {
	route   route
	node    int       // in route.urls
	leftAt  time.Time // when it last gave up on a node
	conn    *clientproto.Conn
	release func() bool
	buffer  []byte
	answers []clientproto.Answer
}

var errRefused = errors.New("the node refused an event")

func (s *streamSender) send(ctx context.Context, b *batch) (conflicts int, err error) {
	if s.node > 0 && time.Since(s.leftAt) > returnAfter {
		s.moveTo(0)
	}
	for {
		var results [clientproto.Refused]int
		err := s.exchange(ctx, b, &results)
		if errors.Is(err, errRefused) || err == nil && results[clientproto.Retry] == 0 {
			return results[clientproto.Conflict], err
		}
		if err != nil {
			s.moveTo((s.node + 1) % len(s.route.urls))
		}
		if !wait(ctx, retryPause) {
			return 0, ctx.Err()
		}
	}
}

func (s *streamSender) exchange(ctx context.Context, b *batch, results *[clientproto.Refused]int) error {
	if s.conn == nil {
		if err := s.dial(ctx); err != nil {
			return err
		}
	}
	s.buffer = clientproto.AppendFrame(s.buffer[:0], clientproto.Events, b.body)
	for part := range slices.Chunk(s.buffer, writeBytes) {
		_ = s.conn.SetWriteDeadline(time.Now().Add(streamTimeout)) // the write reports a closed connection
		if _, err := s.conn.Write(part); err != nil {
			return err
		}
	}
	for left := len(b.due); left > 0; {
		_ = s.conn.SetReadDeadline(time.Now().Add(streamTimeout)) // and so does the read
		kind, payload, err := clientproto.ReadFrame(s.conn.Reader, s.buffer)
		if err != nil {
			return err
		}
		if kind != clientproto.Answers {
			return fmt.Errorf("the node ended the stream: %q", payload)
		}
		if s.answers, err = clientproto.ReadAnswers(s.answers[:0], payload); err != nil {
			return err
		}
		for _, a := range s.answers {
			if a.Result == clientproto.Refused {
				return fmt.Errorf("%w: %s", errRefused, a.Cause)
			}
			results[a.Result] += int(a.Count)
			left -= int(a.Count)
		}
	}
	return nil
}

// dial connects to the current node, for as long as ctx lasts.
func (s *streamSender) dial(ctx context.Context) error {
	dialing, cancel := context.WithTimeout(ctx, streamTimeout)
	defer cancel()
	conn, err := clientproto.Dial(dialing, s.route.urls[s.node], s.route.token, s.route.tls)
	if err == nil {
		s.conn, s.release = conn, context.AfterFunc(ctx, func() { conn.HangUp() })
	}
	return err
}

// moveTo gives up on the current node.
func (s *streamSender) moveTo(node int) {
	if s.conn != nil {
		s.release()
		s.conn.HangUp()
	}
	s.conn, s.node, s.leftAt = nil, node, time.Now()
}
