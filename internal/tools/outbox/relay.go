package outbox

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/nodestream"
)

const (
	// pollInterval is how often an outbox with no backlog is read.
	pollInterval = 20 * time.Millisecond
	// retryInterval is the rest after a failure, and how long a key or an entity that a node did not take is passed over.
	retryInterval = 500 * time.Millisecond
	// warnInterval is how often one kind of trouble is logged.
	warnInterval = time.Minute
)

// Config says what to relay, and where to.
type Config struct {
	// Database is a PostgreSQL URL, or keywords and values. The PG variables fill in what it leaves out.
	Database string
	Cluster  apiclient.Config
	Log      *slog.Logger
	// Metrics, if set, gets the relay's.
	Metrics prometheus.Registerer
}

// worker is what each of a relay's loops has for itself.
type worker struct {
	Config
	table  *table
	nodes  *nodestream.Nodes
	warned map[string]time.Time
}

func newWorker(config Config) (worker, error) {
	w := worker{Config: config, warned: map[string]time.Time{}}
	var errs [2]error
	w.table, errs[0] = openTable(config.Database)
	w.nodes, errs[1] = nodestream.NewNodes(config.Cluster)
	return w, errors.Join(errs[:]...)
}

func (w *worker) warn(message string, args ...any) {
	if time.Since(w.warned[message]) > warnInterval {
		w.warned[message] = time.Now()
		w.Log.Warn(message, args...)
	}
}

// rest waits after a failure.
func rest(ctx context.Context) {
	select {
	case <-time.After(retryInterval):
	case <-ctx.Done():
	}
}

// relay is the loop that sends events.
type relay struct {
	worker
	count counters
	steps int
	link  *link // nil between two nodes
	// wasOld says that the latest batch had grown old before it could be written.
	wasOld bool

	stalled  stalls
	ruleless stalls // the entities that a node has refused
	herald   *herald
	seen     sightings
}

// Relay sends the outbox's events to the cluster, oldest first, and deletes each once it is acknowledged.
// It also tells the cluster which events each transaction had.
// It returns when ctx ends, or at an error that needs an operator.
//
// Relays share nothing and claim no rows. A repeated event changes nothing, so any number may
// run, and one that dies or freezes holds back no event that later ones would wait for.
func Relay(ctx context.Context, config Config) error {
	events, err := newWorker(config)
	if err != nil {
		return err
	}
	notes, err := newWorker(config)
	if err != nil {
		return err
	}
	herald, err := newHerald(config)
	if err != nil {
		return err
	}
	r := &relay{worker: events, herald: herald, count: newCounters(ctx, config), stalled: newStalls(bySource), ruleless: newStalls(byEntity)}
	var answering sync.WaitGroup
	defer answering.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	startOthers := sync.OnceFunc(func() {
		answering.Go(func() { (&notary{worker: notes}).serve(ctx) })
		answering.Go(func() { herald.serve(ctx) })
	})
	defer r.table.close(ctx)
	defer r.leaveNode()
	r.Log.Info("relaying the outbox", "host", r.table.config.Host, "database", r.table.config.Database)
	for ctx.Err() == nil {
		err := r.step(ctx)
		if r.link != nil {
			startOthers()
		}
		if err == nil || ctx.Err() != nil {
			r.nodes.Worked()
			continue
		}
		if r.isFinal(err) {
			return err
		}
		r.count.failures.Inc()
		r.warn("events wait in the outbox", "cause", err)
		rest(ctx)
	}
	return ctx.Err()
}

// step sends a batch, and acts on the answers that have come.
func (r *relay) step(ctx context.Context) error {
	readAt := time.Now()
	whole := (r.link == nil || r.link.hasRoom()) && len(r.stalled.all)+len(r.ruleless.all) == 0
	rows, err := r.nextBatch(ctx)
	if err != nil {
		return err
	}
	r.seen.date(rows, r.table.latest, whole)
	answers, err := r.exchange(ctx, rows, readAt)
	unsettled := r.settle(ctx, answers)
	if err == nil && unsettled == nil {
		err = r.answerRoll(ctx)
	}
	if err != nil {
		r.leaveNode() // its unanswered rows go to the next
	}
	return errors.Join(unsettled, err)
}

// nextBatch returns the oldest rows that are neither under way, stalled nor refused, and the probes that are due.
func (r *relay) nextBatch(ctx context.Context) (rows []row, err error) {
	if r.link == nil || r.link.hasRoom() {
		var ids []int64
		if r.link != nil {
			for open := range r.link.Unanswered {
				ids = append(ids, open.ID)
			}
		}
		rows, err = r.table.oldest(ctx, ids, r.stalled.names(), r.ruleless.names())
	}
	if err != nil || r.link == nil || !r.link.hasRoomToProbe() {
		return rows, err
	}
	// A failed query must not keep probes back that count as sent, so each step asks for one kind.
	r.steps++
	probes, err := [...]stalls{r.stalled, r.ruleless}[r.steps%2].probes(ctx, r.table)
	return append(rows, probes...), err
}

func (r *relay) exchange(ctx context.Context, rows []row, readAt time.Time) (answers []nodestream.Answer[row], err error) {
	if r.link == nil {
		stream, err := nodestream.Dial[row](ctx, r.nodes)
		if err != nil {
			return nil, err
		}
		r.link = &link{Stream: stream}
		if err := r.introduce(ctx); err != nil {
			return nil, err
		}
	}
	if err := findForgotten(ctx, r.table, rows, r.link.Conn.RetainIdle); err != nil {
		return nil, err
	}
	if err := r.herald.record(ctx, r.table, rows); err != nil {
		return nil, err
	}
	if rows = r.inRuns(rows); len(rows) == 0 {
		r.wasOld = r.wasOld && len(r.stalled.all) > 0 // its rows come back as probes
	} else if err := r.link.send(rows, func() error { return r.checkAge(rows, readAt) }); err != nil {
		return nil, err
	}
	if len(rows) >= batchRows {
		return r.link.receive(0)
	}
	return r.link.receive(pollInterval)
}

// checkAge refuses a batch that has grown old, unless the one before had too. Then the way is slow, and no younger one is to be had.
func (r *relay) checkAge(rows []row, readAt time.Time) error {
	err := r.link.checkFresh(rows, readAt)
	again := r.wasOld
	r.wasOld = err != nil
	if again {
		return nil
	}
	return err
}

func (r *relay) leaveNode() {
	if r.link != nil {
		for unanswered := range r.link.Unanswered {
			r.stalled.add(unanswered)
			if r.ruleless.has(unanswered) {
				r.ruleless.add(unanswered)
			}
		}
		r.link.Close()
		r.link = nil
	}
	r.stalled.endProbes()
	r.ruleless.endProbes()
}

// settle deletes the acknowledged rows. If it fails, they are sent again.
func (r *relay) settle(ctx context.Context, answers []nodestream.Answer[row]) error {
	for _, a := range answers {
		if a.Result == clientproto.Retry {
			r.stalled.add(a.Item)
		} else {
			r.stalled.remove(a.Item)
		}
		if a.Result == clientproto.Refused {
			r.ruleless.add(a.Item)
		} else if a.Item.Probe {
			r.ruleless.remove(a.Item)
		}
	}
	var acknowledged []row
	for _, a := range answers {
		var err error
		switch {
		case a.Result == clientproto.Retry:
		case a.Result == clientproto.Refused: // the event itself is valid, so its entity has no rules yet
			r.warn("an entity's events wait in the outbox", "entity", a.Item.Entity, "cause", a.Cause)
		case a.Item.isRun():
			r.stalled.all[a.Item.Source] = a.Item.afterRun()
		case a.Result == clientproto.Conflict:
			err = r.setAside(ctx, a.Item, "its identity was used with other content")
		case a.Item.Flaw != "":
			err = r.setAside(ctx, a.Item, a.Item.Flaw)
		case a.Result == clientproto.Acked:
			acknowledged = append(acknowledged, a.Item)
			delete(r.seen.spans, a.Item.digest)
		}
		if err != nil {
			return err
		}
	}
	if len(acknowledged) == 0 {
		return nil
	}
	r.count.relayed.Add(float64(len(acknowledged)))
	return r.table.remove(ctx, acknowledged)
}

func (r *relay) setAside(ctx context.Context, bad row, cause string) error {
	r.Log.Error("an event can't be checked, and its monitor is inconclusive", "row", bad.ID, "entity", bad.Entity, "key", bad.Key, "cause", cause)
	r.count.setAside.Inc()
	return r.table.setAside(ctx, bad, cause)
}

// isFinal counts a failure, and reports whether it needs an operator.
func (r *relay) isFinal(err error) bool {
	if failure, ok := errors.AsType[databaseError](err); ok {
		return failure.lasting
	}
	return r.nodes.IsFinal(err)
}
