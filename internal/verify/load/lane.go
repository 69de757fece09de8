package load

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/verify/kestrel"
)

const (
	// chunk is how many events a lane emits between looks at the clock and the backlog.
	chunk = 1024
	// maxBacklog bounds the memory of a run at a fixed rate whose cluster has stalled.
	maxBacklog = 1 << 20
)

// lane is one goroutine's share of the parcels.
type lane struct {
	*run
	schedule *kestrel.Schedule
	out      emitter
	position atomic.Int64  // the workload's time of the last step taken
	end      time.Duration // steps from this time of the workload on are left out
	lateness latency       // of emitting
}

func newLane(r *run, slice kestrel.Slice) *lane {
	// The client library can only stamp an event after all that it follows.
	plan := kestrel.Plan{Slice: slice, LastBirth: kestrel.Forever, End: kestrel.Forever, ByEmission: r.Via == Client}
	l := &lane{run: r, schedule: r.w.NewSchedule(plan), end: kestrel.Forever}
	l.position.Store(int64(r.w.Start()))
	return l
}

// send emits a chunk of the steps before a time of the workload, and reports whether more are left.
func (l *lane) send(before time.Duration, due func(*kestrel.Step) time.Duration) (more bool) {
	var emitted, born int64
	var item kestrel.Item
	for ; emitted < chunk && l.schedule.Peek() < before; l.position.Store(int64(item.At)) {
		item = l.schedule.Next()
		step := &item.Parcel.Steps[item.Step]
		if step.At >= l.end || l.player != nil && l.w.Fleet[step.Process].Machine != l.player.Machine {
			continue
		}
		l.out.emit(item, due(step))
		emitted++
		switch step.Type {
		case kestrel.Created:
			born++
		case kestrel.Delivered:
			born--
		}
	}
	l.emitted.Add(emitted)
	l.live.Add(born)
	l.out.flush()
	return emitted == chunk
}

func never(*kestrel.Step) time.Duration { return untimed }

// admit waits until the backlog is within limit, and reports whether the run goes on.
func (l *lane) admit(ctx context.Context, limit int) bool {
	if left := l.awaitBacklog(ctx, int64(limit)); left > int64(limit) {
		l.fail(fmt.Errorf("the cluster acknowledged nothing for %v, with %d events waiting", l.Settle, left))
	}
	return ctx.Err() == nil
}

func (l *lane) populate(ctx context.Context, until time.Duration) {
	for more := true; more && l.admit(ctx, l.Window); {
		more = l.send(until, never)
	}
}

func (l *lane) drive(ctx context.Context) {
	if l.FullSpeed {
		l.rush(ctx)
	} else {
		l.pace(ctx)
	}
}

// pace emits each step at the first tick after its time.
func (l *lane) pace(ctx context.Context) {
	l.end = l.Warmup + l.Duration
	due := func(s *kestrel.Step) time.Duration {
		if at := l.w.Due(s); l.measured(at) {
			return l.zero + at
		}
		return untimed
	}
	for last, checked := l.end+l.w.Lag, time.Duration(0); ctx.Err() == nil; {
		next, now := l.schedule.Peek(), l.now()-l.zero
		switch {
		case next >= last:
			return
		case next > now:
			tick := min(next, now+sampleEvery).Truncate(l.Tick) + l.Tick
			sleep(tick - now)
			continue
		case l.measured(next):
			l.lateness.add(now - next)
		}
		l.send(min(now+1, last), due)
		if now > checked+sampleEvery {
			l.admit(ctx, maxBacklog)
			checked = now
		}
	}
}

// measured reports whether a time since zero is in the measured window.
func (r *run) measured(at time.Duration) bool { return at >= r.Warmup && at < r.Warmup+r.Duration }

// rush emits as fast as the window allows. An event is due when it is emitted.
func (l *lane) rush(ctx context.Context) {
	for l.admit(ctx, l.Window) && l.now()-l.zero < l.Warmup+l.Duration {
		due := l.now()
		if !l.measured(due - l.zero) {
			due = untimed
		}
		l.send(kestrel.Forever, func(*kestrel.Step) time.Duration { return due })
	}
	// Late events that those sent so far follow must still go.
	l.end = time.Duration(l.position.Load()) + 1
	for more := true; more; {
		more = l.send(l.end+l.w.Lag, never)
	}
}

// dryDriver makes each event's attributes, as the other drivers must, and sends nothing.
type dryDriver struct{ *run }

func (d dryDriver) newEmitter() emitter             { return &dryEmitter{w: d.w} }
func (d dryDriver) answered() (acked, failed int64) { return d.emitted.Load(), 0 }
func (dryDriver) close()                            {}

type dryEmitter struct {
	w     *kestrel.Workload
	attrs []byte
}

func (e *dryEmitter) emit(item kestrel.Item, _ time.Duration) {
	e.attrs = e.w.AppendAttrs(e.attrs[:0], item.Parcel, item.Step)
}

func (*dryEmitter) flush() {}
