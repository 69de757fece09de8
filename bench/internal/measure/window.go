package measure

import (
	"context"
	"errors"
	"sync"
	"time"

	"rove.example/rove/internal/verify/aged"
	"rove.example/rove/internal/verify/audit/fault"
)

const (
	// strikeMargin keeps the verdicts that are under way at the strike out of the calm figures.
	strikeMargin = 200 * time.Millisecond
	watchEvery   = 100 * time.Millisecond
)

// window takes the readings round the measured window, and strikes the fault in it.
type window struct {
	Scenario
	stage *Stage
	meter *meter

	// Each context ends before the one that it follows here: the run, the watching, and the window.
	ctx, watching, open context.Context
	stopWatching, close context.CancelFunc
	striking, tasks     sync.WaitGroup

	opened, struck, closed, repaired reading
	underReplicated                  time.Duration
	unrepaired                       bool

	mu  sync.Mutex
	err error
}

func newWindow(ctx context.Context, s Scenario, stage *Stage) *window {
	w := &window{Scenario: s, stage: stage, meter: newMeter(stage), ctx: ctx}
	stage.Length, stage.Metrics = s.Load.Duration-s.Load.Split, w.meter.readMetrics
	w.watching, w.stopWatching = context.WithCancel(ctx)
	w.open, w.close = context.WithCancel(w.watching)
	return w
}

// edge is called as the window opens, and as it closes.
func (w *window) edge(opens bool) {
	if !opens {
		w.read(&w.closed)
		w.close()
		return
	}
	w.read(&w.opened)
	w.tasks.Go(func() {
		for fault.Wait(w.open, 250*time.Millisecond) {
			w.meter.readProcesses()
		}
	})
	if w.Fault != nil {
		w.striking.Go(w.strike)
	}
	if w.Fault != nil || w.Aged != nil {
		w.tasks.Go(w.watchCopies)
	}
	if w.Profiles != "" {
		w.profile()
	}
}

func (w *window) strike() {
	if !fault.Wait(w.open, w.Load.Split) {
		return
	}
	w.struck = w.meter.readCPU()
	w.struck.metrics = w.meter.readMetrics(w.ctx)
	// A node that ends takes its counters with it, so they are read as it goes.
	w.tasks.Go(func() {
		for fault.Wait(w.open, time.Second) {
			w.meter.readMetrics(w.open)
		}
	})
	if fault.Wait(w.open, time.Until(w.struck.at.Add(strikeMargin))) {
		w.note(w.Fault.Strike(w.open, w.stage))
	}
}

// watchCopies adds up the time in which a well node sees a shard short of copies.
func (w *window) watchCopies() {
	for last := time.Now(); fault.Wait(w.watching, watchEvery); last = time.Now() {
		state, err := w.stage.Well[0].Client().Cluster(w.watching)
		if err == nil {
			w.unrepaired = state.UnderReplicated+state.Unavailable > 0
		}
		if w.unrepaired {
			w.underReplicated += time.Since(last)
		}
	}
}

// finish ends all that the window began. If the load ran to its end, it first gives the cluster time to repair itself.
func (w *window) finish(ran bool) error {
	w.close()
	w.striking.Wait()
	if ran && w.Fault != nil {
		ctx, cancel := context.WithTimeout(w.ctx, w.Repair)
		// Health alone is not enough: a node that has just ended is not missed yet, and planned moves don't count against it.
		_ = w.stage.Cluster.WaitHealthy(ctx) // watchCopies sees how these end
		_ = aged.Settle(ctx, w.stage.Cluster)
		cancel()
		fault.Wait(w.ctx, 2*watchEvery)
		w.repaired.metrics = w.meter.readMetrics(w.ctx)
	}
	w.stopWatching()
	w.tasks.Wait()
	return w.err
}

// read takes CPU times at once, and the nodes' metrics as soon as they answer.
func (w *window) read(r *reading) {
	*r = w.meter.readCPU()
	w.tasks.Go(func() { r.metrics = w.meter.readMetrics(w.ctx) })
}

func (w *window) background(task func() error) { w.tasks.Go(func() { w.note(task()) }) }

func (w *window) note(err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.err = errors.Join(w.err, err)
}
