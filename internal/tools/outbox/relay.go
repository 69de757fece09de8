package outbox

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/url"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/tools/apiclient"
)

const (
	// pollInterval is how often an outbox with no backlog is read.
	pollInterval = 20 * time.Millisecond
	// retryInterval is the rest after a failure, and how long a key or an entity that a node did not take is passed over.
	retryInterval = 500 * time.Millisecond
	// forgetInterval is how often old rows of rove.late are deleted.
	forgetInterval = 5 * time.Second
	// warnInterval is how often one kind of trouble is logged.
	warnInterval = time.Minute
)

// Config says what to relay, and where to.
type Config struct {
	// Database is a PostgreSQL URL, or keywords and values. The PG variables fill in what it leaves out.
	Database string
	Cluster  apiclient.Config
	Log      *slog.Logger
}

type relay struct {
	Config
	table  *table
	nodes  []*url.URL
	secure *tls.Config
	dials  int
	steps  int
	// refusals counts the latest failures in a row that waiting won't mend.
	refusals int
	link     *link // nil between two nodes
	// wasOld says that the latest batch had grown old before it could be written.
	wasOld bool
	// forgotAt is when old rows of rove.late were last deleted.
	forgotAt time.Time

	stalled  stalls
	ruleless stalls // the entities that a node has refused
	warned   map[string]time.Time
}

// Relay sends the outbox's events to the cluster, oldest first, and deletes each once it is acknowledged.
// It returns when ctx ends, or at an error that needs an operator.
//
// Relays share nothing and claim no rows. A repeated event changes nothing, so any number may
// run, and one that dies or freezes holds back no event that later ones would wait for.
func Relay(ctx context.Context, config Config) error {
	r, err := newRelay(config)
	if err != nil {
		return err
	}
	defer r.table.close(ctx)
	defer r.leaveNode()
	r.Log.Info("relaying the outbox", "host", r.table.config.Host, "database", r.table.config.Database)
	for ctx.Err() == nil {
		err := r.step(ctx)
		if err == nil || ctx.Err() != nil {
			r.refusals = 0
			r.forgetLate(ctx)
			continue
		}
		if r.isFinal(err) {
			return err
		}
		r.warn("events wait in the outbox", "cause", err)
		select {
		case <-time.After(retryInterval):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func newRelay(config Config) (*relay, error) {
	r := &relay{Config: config, stalled: newStalls(bySource), ruleless: newStalls(byEntity), warned: map[string]time.Time{}}
	var errs [3]error
	r.table, errs[0] = openTable(config.Database)
	r.nodes, errs[1] = config.Cluster.ParseURLs()
	r.secure, errs[2] = config.Cluster.TLS()
	return r, errors.Join(errs[:]...)
}

// step sends a batch, and acts on the answers that have come.
func (r *relay) step(ctx context.Context) error {
	readAt := time.Now()
	rows, err := r.nextBatch(ctx)
	if err != nil {
		return err
	}
	answers, err := r.exchange(ctx, rows, readAt)
	unsettled := r.settle(ctx, answers)
	if err != nil {
		r.leaveNode() // its unanswered rows go to the next
	}
	return errors.Join(unsettled, err)
}

// forgetLate keeps rove.late small. A failure stops no event.
func (r *relay) forgetLate(ctx context.Context) {
	if time.Since(r.forgotAt) < forgetInterval {
		return
	}
	if err := r.table.forgetLate(ctx); err != nil && ctx.Err() == nil {
		r.warn("old rows stay in rove.late", "cause", err)
	}
	r.forgotAt = time.Now()
}

// nextBatch returns the oldest rows that are neither under way, stalled nor refused, and the probes that are due.
func (r *relay) nextBatch(ctx context.Context) (rows []row, err error) {
	if r.link == nil || r.link.hasRoom() {
		var ids []int64
		if r.link != nil {
			for _, open := range r.link.open {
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

func (r *relay) exchange(ctx context.Context, rows []row, readAt time.Time) (answers []answer, err error) {
	if r.link == nil {
		node := r.nodes[r.dials%len(r.nodes)]
		r.dials++
		r.link, err = dial(ctx, node, r.Cluster.Token, r.secure)
	}
	if err != nil {
		return nil, err
	}
	if len(rows) == 0 {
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
		for _, unanswered := range r.link.open {
			r.stalled.add(unanswered)
			if r.ruleless.has(unanswered) {
				r.ruleless.add(unanswered)
			}
		}
		r.link.close()
		r.link = nil
	}
}

// settle deletes the acknowledged rows. If it fails, they are sent again.
func (r *relay) settle(ctx context.Context, answers []answer) error {
	for _, a := range answers {
		if a.result == clientproto.Retry {
			r.stalled.add(a.row)
		} else {
			r.stalled.remove(a.row)
		}
		if a.result == clientproto.Refused {
			r.ruleless.add(a.row)
		} else if a.Probe {
			r.ruleless.remove(a.row)
		}
	}
	var acknowledged []row
	for _, a := range answers {
		var err error
		switch {
		case a.result == clientproto.Retry:
		case a.result == clientproto.Refused: // the event itself is valid, so its entity has no rules yet
			r.warn("an entity's events wait in the outbox", "entity", a.Entity, "cause", a.cause)
		case a.result == clientproto.Conflict:
			err = r.setAside(ctx, a.row, "its identity was used with other content")
		case a.Flaw != "":
			err = r.setAside(ctx, a.row, a.Flaw)
		case a.result == clientproto.Acked:
			acknowledged = append(acknowledged, a.row)
		}
		if err != nil {
			return err
		}
	}
	if len(acknowledged) == 0 {
		return nil
	}
	return r.table.remove(ctx, acknowledged)
}

func (r *relay) setAside(ctx context.Context, bad row, cause string) error {
	r.Log.Error("an event can't be checked, and its monitor is inconclusive", "row", bad.ID, "entity", bad.Entity, "key", bad.Key, "cause", cause)
	return r.table.setAside(ctx, bad, cause)
}

func (r *relay) warn(message string, args ...any) {
	if time.Since(r.warned[message]) > warnInterval {
		r.warned[message] = time.Now()
		r.Log.Warn(message, args...)
	}
}

// isFinal counts a failure, and reports whether it needs an operator.
func (r *relay) isFinal(err error) bool {
	if failure, ok := errors.AsType[databaseError](err); ok {
		return failure.lasting
	}
	if refusal, ok := errors.AsType[*clientproto.StatusError](err); ok {
		err = &apiclient.Error{Status: refusal.Status}
	}
	if apiclient.Temporary(err) {
		r.refusals = 0
		return false
	}
	r.refusals++
	return !apiclient.OfOneNode(err) || r.refusals >= len(r.nodes)
}
