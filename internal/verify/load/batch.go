package load

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/verify/kestrel"
)

const maxBatchBytes = 512 << 10

// batch is encoded events for one machine, and when each is due.
type batch struct {
	body []byte
	due  []time.Duration
}

// sender delivers one batch at a time. It tries until the events are acknowledged or refused.
type sender func(ctx context.Context, b *batch) (conflicts int, err error)

// batchDriver sends for each machine what one agent there would gather from its processes.
type batchDriver struct {
	*run
	ctx       context.Context
	encode    func(body []byte, e *event.Event, item kestrel.Item) []byte
	newSender func(machine int) sender

	outboxes      []outbox
	spare         sync.Pool
	calls         sync.WaitGroup
	acked, failed atomic.Int64
}

type outbox struct {
	sync.Mutex
	idle    []sender // the last was used last, so few connections stay in use
	busy    int
	waiting []*batch
}

func newBatchDriver(ctx context.Context, r *run) *batchDriver {
	return &batchDriver{run: r, ctx: ctx, outboxes: make([]outbox, r.w.Machines), spare: sync.Pool{New: func() any { return new(batch) }}}
}

func newHTTPDriver(ctx context.Context, r *run) (driver, error) {
	d := newBatchDriver(ctx, r)
	nodes := make([]*apiclient.Client, r.w.Machines)
	for m := range nodes {
		var err error
		if nodes[m], err = apiclient.New(r.nearestFirst(m)); err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, nodes[m].Close)
	}
	d.encode = func(body []byte, e *event.Event, _ kestrel.Item) []byte {
		return append(event.AppendJSON(body, e), '\n')
	}
	d.newSender = func(machine int) sender {
		return func(ctx context.Context, b *batch) (int, error) {
			answer, err := nodes[machine].Send(ctx, b.body)
			return len(answer.Conflicts), err
		}
	}
	return d, nil
}

func (d *batchDriver) answered() (acked, failed int64) { return d.acked.Load(), d.failed.Load() }

func (d *batchDriver) close() { d.calls.Wait() }

// post sends a batch without waiting.
func (d *batchDriver) post(machine int, b *batch) {
	box := &d.outboxes[machine]
	box.Lock()
	defer box.Unlock()
	if box.busy < d.Calls {
		if len(box.idle) == 0 {
			box.idle = append(box.idle, d.newSender(machine))
		}
		send := box.idle[len(box.idle)-1]
		box.idle, box.busy = box.idle[:len(box.idle)-1], box.busy+1
		d.calls.Go(func() {
			for next := b; next != nil; next = box.next(send) {
				d.deliver(send, next)
			}
		})
		return
	}
	if n := len(box.waiting); n > 0 && len(box.waiting[n-1].body)+len(b.body) <= maxBatchBytes {
		last := box.waiting[n-1]
		last.body, last.due = append(last.body, b.body...), append(last.due, b.due...)
		d.recycle(b)
		return
	}
	box.waiting = append(box.waiting, b)
}

// next returns a waiting batch, or else takes the sender back.
func (box *outbox) next(send sender) *batch {
	box.Lock()
	defer box.Unlock()
	if len(box.waiting) == 0 {
		box.idle, box.busy = append(box.idle, send), box.busy-1
		return nil
	}
	b := box.waiting[0]
	box.waiting = box.waiting[1:]
	return b
}

func (d *batchDriver) deliver(send sender, b *batch) {
	conflicts, err := send(d.ctx, b)
	if err != nil {
		d.fail(fmt.Errorf("send events: %w", err))
		return
	}
	d.acks.addSince(d.now(), b.due...)
	d.acked.Add(int64(len(b.due) - conflicts))
	d.failed.Add(int64(conflicts))
	d.recycle(b)
}

func (d *batchDriver) recycle(b *batch) {
	b.body, b.due = b.body[:0], b.due[:0]
	d.spare.Put(b)
}

type batchEmitter struct {
	*batchDriver
	event event.Event
	open  []*batch // for each machine
	used  []int    // the machines that have had an open batch since the last flush
}

func (d *batchDriver) newEmitter() emitter {
	return &batchEmitter{batchDriver: d, open: make([]*batch, len(d.outboxes))}
}

func (e *batchEmitter) emit(item kestrel.Item, due time.Duration) {
	m := e.w.Fleet[item.Parcel.Steps[item.Step].Process].Machine
	if e.open[m] == nil {
		e.open[m], e.used = e.spare.Get().(*batch), append(e.used, m)
	}
	b := e.open[m]
	e.w.Event(item.Parcel, item.Step, &e.event)
	b.body, b.due = e.encode(b.body, &e.event, item), append(b.due, due)
	if len(b.body) >= maxBatchBytes {
		e.flush()
	}
}

func (e *batchEmitter) flush() {
	for _, m := range e.used {
		e.post(m, e.open[m])
		e.open[m] = nil
	}
	e.used = e.used[:0]
}
