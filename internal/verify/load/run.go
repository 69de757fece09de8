package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/verify/kestrel"
	"rove.example/rove/internal/verify/oracle"
)

// driver sends events in one of the ways.
type driver interface {
	// newEmitter returns what one lane sends through.
	newEmitter() emitter
	// answered counts the events that were acknowledged, and those that never will be.
	answered() (acked, failed int64)
	close()
}

type emitter interface {
	// emit sends a step. due is on the run's clock, or untimed.
	emit(item kestrel.Item, due time.Duration)
	// flush sends on whatever emit has gathered.
	flush()
}

// untimed stands for the due time of an event outside the measured window.
const untimed = -1

// run is the state that a run's goroutines share. Its clock starts with it; the workload's time 0 is at zero.
type run struct {
	Options
	w       *kestrel.Workload
	parcels kestrel.Slice // those of Part
	rules   *oracle.Rules
	driver  driver
	lanes   []*lane
	heard   *subscriber
	fail    context.CancelCauseFunc

	began   time.Time
	zero    time.Duration
	phase   atomic.Pointer[string]
	emitted atomic.Int64
	live    atomic.Int64
	acks    sharedLatency
	samples []sample // from zero on

	opened, closed sample // the ends of the measured window
}

func (r *run) now() time.Duration {
	if r.player != nil {
		return time.Since(r.began) + time.Duration(r.player.offset.Load())
	}
	return time.Since(r.began)
}

// Run puts the workload on a cluster. Bad verdicts are in the report, and are no error.
func Run(ctx context.Context, o Options) (*Report, error) {
	if err := o.complete(); err != nil {
		return nil, err
	}
	r := &run{Options: o, began: time.Now(), heard: &subscriber{}}
	ctx, r.fail = context.WithCancelCause(ctx)
	defer r.fail(nil)
	var err error
	if r.w, err = kestrel.New(o.Workload); err != nil {
		return nil, err
	}
	if r.rules, err = oracle.Compile([]byte(o.Rules)); err != nil {
		return nil, err
	}
	if r.parcels, err = o.parcels(ctx); err != nil {
		return nil, err
	}
	sent := r.parcels
	if r.player != nil {
		sent = r.player.Timetable.parcels(r.w, r.Warmup+r.Duration)
	}
	for i := range r.Lanes {
		r.lanes = append(r.lanes, newLane(r, sent.Split(i, r.Lanes)))
	}
	if err := r.connect(ctx); err != nil {
		return nil, err
	}
	var background sync.WaitGroup
	defer func() {
		r.fail(nil)
		background.Wait()
		r.driver.close()
	}()
	r.enter("populating")
	background.Go(func() { r.reportProgress(ctx) })
	if err := r.populate(ctx); err != nil {
		return nil, err
	}
	r.measure(ctx)
	r.enter("checking")
	report, err := r.check(ctx)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return report, err
}

func (r *run) connect(ctx context.Context) (err error) {
	if r.Via == Dry {
		r.driver = dryDriver{r}
		return nil
	}
	cluster, err := apiclient.New(r.verdictSource())
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, cluster.Close)
	if r.player == nil || r.player.Machine == 0 {
		if err := r.installRules(ctx, cluster); err != nil {
			return err
		}
	}
	if r.meet(); r.player.reads() {
		if err := r.heard.start(ctx, r, cluster); err != nil {
			return fmt.Errorf("subscribe to verdicts: %w", cmp.Or(context.Cause(ctx), err))
		}
	}
	switch r.Via {
	case Client:
		r.driver, err = newClientDriver(ctx, r)
	case HTTP:
		r.driver, err = newHTTPDriver(ctx, r)
	case Stream:
		r.driver, err = newStreamDriver(ctx, r)
	case Local:
		r.driver, err = newLocalDriver(ctx, r)
	default:
		err = fmt.Errorf("%q is no way to send events", r.Via)
	}
	return err
}

// ErrOtherRules means that the cluster has rules that a run would replace.
var ErrOtherRules = errors.New("the cluster has rules of its own, which the workload's would replace")

func (o *Options) installRules(ctx context.Context, cluster *apiclient.Client) error {
	ctx, cancel := context.WithTimeout(ctx, o.Settle)
	defer cancel()
	text, err := cluster.Rules(ctx)
	if err != nil && apiclient.StatusOf(err) != http.StatusNotFound {
		return fmt.Errorf("read the cluster's rules: %w", err)
	}
	switch string(text) {
	case o.Rules:
		return nil
	case "", kestrel.Rules, kestrel.ReleaseOrderRules, DrillRules:
	default:
		if strings.Contains(string(text), o.Rules) {
			return nil
		} else if !o.ReplaceRules {
			return ErrOtherRules
		}
	}
	if _, err := cluster.PutRules(ctx, []byte(o.Rules)); err != nil {
		return fmt.Errorf("install the workload's rules: %w", err)
	}
	return nil
}

// populate sends all that happens before time 0, and then waits for the start.
func (r *run) populate(ctx context.Context) error {
	if r.player != nil {
		return r.populateTogether(ctx)
	}
	var lanes sync.WaitGroup
	for _, l := range r.lanes {
		l.out = r.driver.newEmitter()
		lanes.Go(func() { l.populate(ctx, 0) })
	}
	lanes.Wait()
	r.drainPast(ctx)
	if !r.StartAt.IsZero() {
		r.enter("waiting to start")
		if late := time.Since(r.StartAt); late > 0 {
			r.fail(fmt.Errorf("populating the cluster ended %v after the start time", late.Round(time.Millisecond)))
		}
		wait(ctx, time.Until(r.StartAt))
	}
	r.zero = r.now()
	return context.Cause(ctx)
}

func (r *run) drainPast(ctx context.Context) {
	if left := r.drain(ctx); left > 0 {
		r.fail(fmt.Errorf("%d events were not acknowledged while populating the cluster", left))
	}
}

// measure runs the warm-up and the measured window, and waits for the last acknowledgements.
func (r *run) measure(ctx context.Context) {
	var lanes sync.WaitGroup
	if r.player != nil {
		lanes.Go(func() { r.keepInTune(ctx) })
	}
	for _, l := range r.lanes {
		lanes.Go(func() { l.drive(ctx) })
	}
	r.enter("warming up")
	r.sampleUntil(ctx, r.zero+r.Warmup)
	r.opened = r.windowEdge(true)
	r.enter("measuring")
	r.sampleUntil(ctx, r.zero+r.Warmup+r.Duration)
	r.closed = r.windowEdge(false)
	r.enter("draining")
	lanes.Wait()
	r.drain(ctx)
	r.meet()
}

func (r *run) windowEdge(open bool) sample {
	if r.OnWindow != nil {
		r.OnWindow(open)
	}
	return r.sample()
}

// reached returns a time of the workload before which all steps are emitted.
func (r *run) reached() time.Duration {
	least := kestrel.Forever
	for _, l := range r.lanes {
		least = min(least, time.Duration(l.position.Load()))
	}
	return least
}

// backlog counts the events that were emitted and have no answer.
func (r *run) backlog() int64 {
	emitted := r.emitted.Load()
	acked, failed := r.driver.answered()
	return emitted - acked - failed
}

// awaitBacklog waits until at most limit events have no answer, or none has been answered for Settle.
// It returns how many are left.
func (r *run) awaitBacklog(ctx context.Context, limit int64) int64 {
	left := r.backlog()
	for last, changed := left, r.now(); left > limit && ctx.Err() == nil && r.now()-changed < r.Settle; {
		time.Sleep(time.Millisecond)
		left = r.backlog()
		if left != last {
			last, changed = left, r.now()
		}
	}
	return left
}

func (r *run) drain(ctx context.Context) int64 { return r.awaitBacklog(ctx, 0) }

// sample is a run's counters at one moment.
type sample struct {
	at                   time.Duration
	emitted, acked, live int64
}

const sampleEvery = 100 * time.Millisecond

func (r *run) sample() sample {
	acked, _ := r.driver.answered()
	s := sample{at: r.now(), emitted: r.emitted.Load(), acked: acked, live: r.live.Load()}
	r.samples = append(r.samples, s)
	return s
}

func (r *run) sampleUntil(ctx context.Context, end time.Duration) {
	for next := r.now() + sampleEvery; wait(ctx, min(next, end)-r.now()) && next < end; next += sampleEvery {
		r.sample()
	}
}

func (r *run) enter(phase string) { r.phase.Store(&phase) }

func (r *run) reportProgress(ctx context.Context) {
	for r.OnSecond != nil && wait(ctx, time.Second) {
		acked, _ := r.driver.answered()
		r.OnSecond(Progress{*r.phase.Load(), r.emitted.Load(), acked, r.heard.count.Load()})
	}
}

// wait sleeps, and reports false if ctx ended first.
func wait(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
