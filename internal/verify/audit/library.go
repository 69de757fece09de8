package audit

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/kestrel"
)

const (
	// fewestEmitters keeps some events of a small cluster's parcels concurrent.
	fewestEmitters = 15
	// emitLimit is what Emit promises.
	emitLimit = time.Millisecond
)

// library is the audit's users of the client library.
type library struct {
	emitters  []*emitter // emitter i is on machine i modulo the number of machines
	emitWaits Waits

	mu   sync.Mutex
	acks []acknowledgement // heard, and not yet in the record
}

type acknowledgement struct {
	key string
	id  event.ID
	at  time.Duration
}

// emitter is one client, and the audit's own count of what it did.
type emitter struct {
	*client.Client
	emitted, dropped, acked atomic.Uint64
}

// emission is a step that has gone through the library.
type emission struct {
	id    event.ID
	token string // as text, the way it would travel
}

func (a *Audit) openLibrary() error {
	if a.config.LibraryShare == 0 {
		return nil
	}
	trust, err := a.config.Cluster.TLS()
	if err != nil {
		return err
	}
	l, machines := &a.library, len(a.outboxes)
	for i := range machines * max(1, fewestEmitters/machines) {
		e := &emitter{}
		options := client.Options{Name: "audit", Token: a.config.Cluster.Token, TLS: trust}
		for next := range min(3, machines) {
			options.Nodes = append(options.Nodes, a.nodes.pick(i+next).url)
		}
		options.OnError = func(error) {} // faults are expected, and the record shows what they cost
		options.OnAck = func(ack client.Ack) {
			if !ack.Dropped {
				l.mu.Lock()
				defer l.mu.Unlock()
				l.acks = append(l.acks, acknowledgement{ack.Key, ack.ID, a.Now()})
				e.acked.Add(1)
			}
		}
		if a.config.Tune != nil {
			a.config.Tune(i%machines, &options)
		}
		if e.Client, err = client.New(options); err != nil {
			return err
		}
		l.emitters = append(l.emitters, e)
	}
	a.workers.Go(func() {
		for sleep(a.running, 5*time.Millisecond) {
			a.recordAcks()
		}
	})
	return nil
}

// recordAcks keeps the oracle's work out of the library's hook.
func (a *Audit) recordAcks() {
	l := &a.library
	l.mu.Lock()
	acks := l.acks
	l.mu.Unlock()
	for _, ack := range acks {
		h := a.History(ack.key)
		h.change(func() {
			if i := slices.IndexFunc(h.sends, func(s send) bool { return s.event.ID == ack.id }); i >= 0 {
				h.ack(h.sent-len(h.sends)+i, ack.at)
			} else {
				a.Assert(Counted, false, "%s: %v was acknowledged twice, or never emitted", h.Key, ack.id)
			}
		})
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.acks = l.acks[len(acks):]
}

// emitStep emits a step from its machine. The record gets the order that was
// asked for, not the one that the library sent, so a forgotten edge shows.
func (a *Audit) emitStep(j *journey, item kestrel.Item, e event.Event) {
	step, machines := &item.Parcel.Steps[item.Step], len(a.outboxes)
	emitters := a.library.emitters
	by := emitters[(a.workload.Fleet[step.Process].Machine+int(step.Process)*machines)%len(emitters)]
	var after client.Token
	e.After = nil
	for _, i := range step.After {
		if i != kestrel.NoStep {
			token, err := client.ParseToken(j.emitted[i].token)
			a.Assert(Answers, err == nil, "the token %q: %v", j.emitted[i].token, err)
			after, e.After = after.Join(token), append(e.After, j.emitted[i].id)
		}
	}
	if previous, ok := j.latest[by]; ok {
		e.After = append(e.After, previous)
	}
	var token client.Token
	token, e.ID = a.emit(by, j.history, after, e)
	j.emitted[item.Step].id, j.latest[by] = e.ID, e.ID
	if step.Followed {
		j.emitted[item.Step].token = token.String()
	}
	if sent, _ := j.history.Progress(); sent == len(item.Parcel.Steps) {
		j.history.Finish()
	}
}

// Emit sends a key's first event through a client library on the given machine.
func (a *Audit) Emit(machine int, e event.Event) {
	e.Entity = a.rules.entity
	a.emit(a.library.emitters[machine], a.History(e.Key), client.Token{}, e)
}

// emit holds the history's lock, so that nothing can come back before the event is in the record.
func (a *Audit) emit(by *emitter, h *History, after client.Token, e event.Event) (client.Token, event.ID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	at := a.Now()
	token, receipt := by.EmitAfter(after, e.Entity, e.Key, e.Type, client.Object(e.Attrs))
	a.library.emitWaits.Add(a.Now() - at)
	e.ID = receipt.ID
	h.send(e, at)
	by.emitted.Add(1)
	if receipt.Dropped {
		by.dropped.Add(1)
		h.dropped++
	}
	return token, e.ID
}

// idle reports whether the cluster has answered for every event and every drop, and the record knows.
func (l *library) idle() bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	for _, e := range l.emitters {
		if e.Flush(ctx) != nil {
			return false
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.acks) == 0
}

func (a *Audit) checkCounts() {
	for i, e := range a.library.emitters {
		stats, emitted, dropped, acked := e.Stats(), e.emitted.Load(), e.dropped.Load(), e.acked.Load()
		a.Assert(Counted, stats.Emitted == emitted && stats.Dropped == dropped && (stats.Buffered > 0 || stats.Acked == acked && acked+dropped == emitted),
			"client %d counts %+v, but emitted %d events, dropped %d and had %d acknowledged", i, stats, emitted, dropped, acked)
	}
}

// close gives up on what is still unanswered.
func (l *library) close() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	for _, e := range l.emitters {
		_ = e.Close(ctx) // the record knows what was not acknowledged
	}
}

func (l *library) figures() []Figure {
	if l.emitWaits.Count() == 0 {
		return nil
	}
	return []Figure{
		Wait("p99.99 of Emit", l.emitWaits.Percentile(99.99), emitLimit),
		Wait("longest Emit", l.emitWaits.Longest(), 0),
	}
}
