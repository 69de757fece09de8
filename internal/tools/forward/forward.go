// Package forward delivers a cluster's verdicts to a webhook or to Alertmanager, each at least once.
package forward

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
)

const (
	// roundSize is the most verdicts that are being delivered at one time.
	roundSize = 256
	// parallel is the most requests that a receiver gets at one time.
	parallel   = 8
	firstPause = 100 * time.Millisecond
	maxPause   = 30 * time.Second
	// patience is how often the receiver may fail one delivery before that is set aside, to let later ones pass.
	patience = 5
	// remindInterval is what Prometheus itself uses for alerts.
	remindInterval = time.Minute
	// endsPerReminder is how often in that time the cluster is asked for resolutions.
	endsPerReminder = 6
	// clockSlack is how far the time that a node gives a verdict or a reopening may be from this machine's.
	clockSlack = 10 * time.Minute
)

// Receiver is where verdicts go.
type Receiver interface {
	// BatchSize is the most verdicts that one Deliver takes.
	BatchSize() int
	// Deliver returns nil only once the receiver has accepted all the verdicts. It is called concurrently.
	Deliver(ctx context.Context, verdicts []verdict.Verdict) error
	// Notify returns nil only once the receiver has accepted the notice.
	Notify(ctx context.Context, n Notice) error
}

// forgetful is a Receiver that loses what it has accepted when it restarts.
type forgetful interface {
	// KeepIn names the file for what the receiver should still hold, and reads what an earlier run left there. It comes before any other call.
	KeepIn(path string) error
	// Remind delivers again what the receiver should still hold. It runs beside Deliver.
	Remind(ctx context.Context) error
	// RemindOfForgotten does so for what its file has had no room for.
	RemindOfForgotten(ctx context.Context, cluster *apiclient.Client) error
	// EndResolved has it hold no longer what the cluster has resolved. It runs beside those.
	EndResolved(ctx context.Context, cluster *apiclient.Client) error
	// RaiseUnresolved undoes that for the "*" verdicts whose resolutions the cluster has lost.
	RaiseUnresolved(ctx context.Context, cluster *apiclient.Client) error
}

// Config says what goes where.
type Config struct {
	Cluster  *apiclient.Client
	Outcomes verdict.Outcomes
	// CursorFile remembers how far delivery has come. Without one, it starts at the oldest verdict kept.
	CursorFile string
	Receiver   Receiver
	Log        *slog.Logger
	// Metrics, if set, gets the forwarder's.
	Metrics prometheus.Registerer

	count       counters
	retentions  *retentions
	remindEvery time.Duration
}

// item is a cursor, or else a verdict.
type item struct {
	cursor  string
	verdict verdict.Verdict
}

// Run forwards until ctx ends or the cluster refuses for good. It stores a
// cursor only after everything before it was accepted or set aside, so it may be killed at any time.
func Run(ctx context.Context, c Config) error {
	file, err := openCursorFile(c.CursorFile, c.Outcomes)
	if err != nil {
		return err
	}
	defer file.close()
	c.count = c.newCounters()
	c.Log.Info("forwarding", "outcomes", c.Outcomes.String(), "resuming", file.state.Cursor != "")

	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	every := cmp.Or(c.remindEvery, remindInterval)
	c.retentions = retentionsBeside(c.CursorFile)
	watchRetentions := func() { _ = c.retentions.look(ctx, c.Cluster) } // the stream tells of a cluster that is not reached
	watchRetentions()
	background.Go(func() {
		for sleep(ctx, remindInterval) {
			watchRetentions()
		}
	})
	receiver, forgets := c.Receiver.(forgetful)
	if forgets {
		if err := receiver.KeepIn(c.CursorFile + ".firing"); err != nil {
			return err
		}
		background.Go(func() { c.repeat(ctx, every, "reminder failed", func() error { return receiver.Remind(ctx) }) })
		background.Go(func() {
			c.repeat(ctx, every, "reminder failed", func() error { return receiver.RemindOfForgotten(ctx, c.Cluster) })
		})
	}
	reopened := reopeningsBeside(c.CursorFile)
	background.Go(func() { // in turn, or an old resolution could end the alert that a reopening has raised
		c.repeat(ctx, every/endsPerReminder, "resolutions not followed", func() (err error) {
			if forgets {
				err = receiver.EndResolved(ctx, c.Cluster)
			}
			if err = errors.Join(err, c.deliverReopened(ctx, reopened)); forgets {
				err = errors.Join(err, receiver.RaiseUnresolved(ctx, c.Cluster))
			}
			return err
		})
	})
	background.Go(func() { c.retryRefused(ctx) })

	var loss error
	for {
		err := c.follow(ctx, file, loss)
		switch {
		case !apiclient.RefusesCursor(err):
			return err
		case apiclient.CursorPastLoss(err) == "":
			err = fmt.Errorf("%w: remove %s to start again from the oldest verdict that is kept", err, c.CursorFile)
			return errors.Join(fmt.Errorf("%s: %w", cannotResume, err), c.reportLoss(ctx, file.state.Cursor, err))
		}
		loss = err
	}
}

// follow delivers verdicts until the stream fails for good. It begins at the stored cursor, or past the loss for which that was refused.
// It reads while it reports that loss, so that no more verdicts expire meanwhile.
func (c *Config) follow(ctx context.Context, file *cursorFile, loss error) error {
	refused := file.stored()
	query := apiclient.Query{After: cmp.Or(apiclient.CursorPastLoss(loss), refused), Outcomes: c.Outcomes, Follow: true, PastLoss: loss != nil}
	query.Stored = func() string {
		if stored := file.stored(); stored != refused {
			return stored
		}
		return query.After
	}
	ctx, cancel := context.WithCancel(ctx)
	items := make(chan item, roundSize)
	var reading sync.WaitGroup
	defer reading.Wait()
	defer cancel()
	var readErr error
	reading.Go(func() {
		readErr = c.read(ctx, query, items)
		close(items)
	})
	if loss != nil {
		if err := c.reportLoss(ctx, refused, fmt.Errorf("%w: it goes on with all that is left", loss)); err != nil {
			return err
		}
		file.state.LostAt = time.Now().UnixMilli()
		if err := file.advance(query.After); err != nil {
			return err
		}
	}
	sent := deliveredBeside(c.CursorFile)
	var known digests
	if file.state.LostAt != 0 {
		var err error
		if known, err = sent.read(); err != nil {
			return err
		}
	}
	for first := range items {
		// The first cursor says when the reading began. Without it, a restart could not know what has expired since.
		if file.state.Cursor == "" {
			if err := file.advance(first.cursor); err != nil {
				return err
			}
		}
		verdicts, cursor := takeRound(first, items)
		verdicts = c.withoutRepeats(ctx, verdicts, known, file.state.LostAt)
		if err := c.deliver(ctx, verdicts); err != nil {
			return err
		}
		if err := sent.add(verdicts); err != nil {
			return fmt.Errorf("storing what was delivered: %w", err)
		}
		if err := file.advance(cursor); err != nil {
			return err
		}
	}
	return readErr
}

// takeRound returns the verdicts that are at hand, and the last cursor among them.
func takeRound(next item, items <-chan item) (verdicts []verdict.Verdict, cursor string) {
	for ; ; next = <-items {
		if next.cursor != "" {
			cursor = next.cursor
		} else {
			verdicts = append(verdicts, next.verdict)
		}
		if len(items) == 0 || len(verdicts) == roundSize {
			return verdicts, cursor
		}
	}
}

// read follows the cluster's verdicts until it fails for good.
func (c *Config) read(ctx context.Context, query apiclient.Query, items chan<- item) error {
	put := func(i item) {
		select {
		case items <- i:
		case <-ctx.Done():
		}
	}
	broken := false
	query.OnCursor = func(cursor string) {
		broken = false
		if ctx.Err() == nil { // once ctx has ended, put may have skipped a verdict
			put(item{cursor: cursor})
		}
	}
	query.OnBreak = func(cause error) {
		if !broken {
			c.Log.Warn("verdict stream broken, resuming", "error", cause)
		}
		broken = true
		c.count.failures.Inc()
	}
	var stream *apiclient.Verdicts
	err := c.retry(ctx, "cluster not reached", apiclient.Temporary, func() (err error) {
		stream, err = c.Cluster.Verdicts(ctx, query)
		query.PastLoss = false // what expires in an outage is a loss of its own
		return err
	})
	if err != nil {
		return err
	}
	defer stream.Close()
	for {
		v, err := stream.Next()
		if err != nil {
			return err
		}
		put(item{verdict: *v})
	}
}

// deliver returns nil once all the verdicts are accepted or set aside.
func (c *Config) deliver(ctx context.Context, verdicts []verdict.Verdict) error {
	var wg sync.WaitGroup
	slots := make(chan struct{}, parallel)
	batches := slices.Collect(slices.Chunk(verdicts, c.Receiver.BatchSize()))
	errs := make([]error, len(batches))
	for i, batch := range batches {
		slots <- struct{}{}
		wg.Go(func() {
			defer func() { <-slots }()
			refusal := c.retry(ctx, "delivery failed", patiently(), func() error { return c.deliverOnce(ctx, batch) })
			if refusal == nil || ctx.Err() != nil {
				return
			}
			for _, v := range batch {
				errs[i] = cmp.Or(errs[i], c.setAside(v.ID(), verdict.AppendJSON(nil, &v), refusal))
			}
		})
	}
	wg.Wait()
	return cmp.Or(ctx.Err(), cmp.Or(errs...))
}

func (c *Config) deliverOnce(ctx context.Context, batch []verdict.Verdict) error {
	err := c.Receiver.Deliver(ctx, batch)
	if err == nil {
		c.count.delivered.Add(float64(len(batch)))
	}
	return err
}

// patiently returns the judge of one delivery's failures. It waits without end for a receiver that takes nothing now.
func patiently() func(error) bool {
	failures := 0
	return func(err error) bool {
		if !takesNothing(err) {
			failures++
		}
		return failures < patience
	}
}

// takesNothing reports whether a failure can't be due to what was sent: the receiver is out of reach, or asks for a pause.
func takesNothing(err error) bool {
	if refusal, ok := errors.AsType[*refusedError](err); ok {
		return refusal.code == http.StatusTooManyRequests || refusal.retryAfter > 0
	}
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && (failure.Op == "dial" || failure.Op == "proxyconnect")
}

// repeat does a job now and then, until ctx ends.
func (c *Config) repeat(ctx context.Context, every time.Duration, failure string, do func() error) {
	for goOn := true; goOn; goOn = sleep(ctx, every) {
		if err := do(); err != nil && ctx.Err() == nil {
			c.Log.Warn(failure, "error", err)
		}
	}
}

// retry repeats try while its error is worth it, with pauses that double and vary.
func (c *Config) retry(ctx context.Context, what string, worthIt func(error) bool, try func() error) error {
	for limit := firstPause; ctx.Err() == nil; limit = min(2*limit, maxPause) {
		err := try()
		if err == nil || !worthIt(err) {
			return err
		}
		if ctx.Err() != nil {
			break
		}
		c.count.failures.Inc()
		pause := max(limit/2+rand.N(limit/2), askedPause(err))
		c.Log.Warn(what, "error", err, "retry_in", pause.Round(time.Millisecond).String())
		sleep(ctx, pause)
	}
	return ctx.Err()
}

// askedPause is a refusal's Retry-After, or 0.
func askedPause(err error) time.Duration {
	if refusal, ok := errors.AsType[*refusedError](err); ok {
		return refusal.retryAfter
	}
	return 0
}

// sleep returns false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
