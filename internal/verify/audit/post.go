package audit

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/apiclient"
)

const (
	// maxBodyBytes leaves room for one more event under the 1 MiB that every node takes.
	maxBodyBytes = 900 << 10
	// maxPosts bounds one machine's unanswered posts. Past it, bodies grow instead.
	maxPosts = 256
	// repeatOneIn is how rarely a body also goes to a second node, at the same moment.
	repeatOneIn = 50
)

// body is the events of one POST.
type body struct {
	lines   []byte
	tickets []ticket
}

// ticket is an event's place in the record.
type ticket struct {
	history *History
	index   int
}

func (b *body) add(t ticket, e *event.Event) {
	b.lines, b.tickets = append(event.AppendJSON(b.lines, e), '\n'), append(b.tickets, t)
}

// Send posts events to one node until they are acknowledged or refused, or ctx ends.
// Their keys come from Key. It sets their entity.
func (a *Audit) Send(ctx context.Context, node *apiclient.Client, events ...event.Event) error {
	var b body
	for _, e := range events {
		e.Entity = a.rules.entity
		h := a.History(e.Key)
		b.add(ticket{h, h.Send(e, a.Now())}, &e)
	}
	err := a.post(ctx, node, &b)
	for apiclient.Temporary(err) && sleep(ctx, retryPause) {
		err = a.post(ctx, node, &b)
	}
	return err
}

// post tries once, and records the answer.
func (a *Audit) post(ctx context.Context, node *apiclient.Client, b *body) error {
	answer, err := node.Post(ctx, b.lines)
	if apiclient.Temporary(err) {
		return err
	}
	now := a.Now()
	if a.Assert(Answers, err == nil && answer.Acked == len(b.tickets) && len(answer.Conflicts) == 0,
		"%s answered %d good events with %+v and the error %v", node.URL(), len(b.tickets), answer, err) {
		for _, t := range b.tickets {
			t.history.Ack(t.index, now)
		}
	}
	return err
}

// deliver posts to the machine's node, and then to any others until one answers.
func (a *Audit) deliver(ctx context.Context, machine int, b *body) {
	for n := a.nodes.prefer(machine); apiclient.Temporary(a.post(ctx, n.client, b)); n = a.nodes.any() {
		n.fail()
		if !sleep(ctx, retryPause) {
			return
		}
	}
}

// outbox gathers one machine's events into bodies.
type outbox struct {
	mu      sync.Mutex
	waiting []*body
	posts   int
}

func (o *outbox) add(t ticket, e *event.Event) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if n := len(o.waiting); n == 0 || len(o.waiting[n-1].lines) > maxBodyBytes {
		o.waiting = append(o.waiting, &body{})
	}
	o.waiting[len(o.waiting)-1].add(t, e)
}

// take returns the next body to post, or nil. The caller calls done afterwards.
func (o *outbox) take() *body {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.waiting) == 0 || o.posts >= maxPosts {
		return nil
	}
	b := o.waiting[0]
	o.waiting[0], o.waiting, o.posts = nil, o.waiting[1:], o.posts+1
	return b
}

func (o *outbox) done() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.posts--
}

func (o *outbox) idle() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.waiting) == 0 && o.posts == 0
}

// dispatch empties the outboxes until ctx ends, in at most 10,000 posts a second.
func (a *Audit) dispatch(ctx context.Context) {
	interval := max(5*time.Millisecond, time.Duration(len(a.outboxes))*100*time.Microsecond)
	for sleep(ctx, interval) {
		for machine := range a.outboxes {
			o := &a.outboxes[machine]
			for b := o.take(); b != nil; b = o.take() {
				a.workers.Go(func() {
					defer o.done()
					a.deliver(ctx, machine, b)
				})
				if rand.N(repeatOneIn) == 0 {
					a.workers.Go(func() { _ = a.post(ctx, a.nodes.any().client, b) }) // deliver does the retrying
				}
			}
		}
	}
}
