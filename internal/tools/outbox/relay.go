package outbox

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/apiclient"
)

const (
	// pollInterval is the rest after finding the outbox empty.
	pollInterval = 20 * time.Millisecond
	// retryInterval is the rest after a failure, and how long an entity with no rules is passed over.
	retryInterval = 500 * time.Millisecond
	// warnInterval is how often one kind of trouble is logged.
	warnInterval = time.Minute
)

// Config says what to relay, and where to.
type Config struct {
	// Database is a PostgreSQL URL, or keywords and values. The PG variables fill in what it leaves out.
	Database string
	Cluster  *apiclient.Client
	Log      *slog.Logger
}

type relay struct {
	Config
	table *table
	// unknown holds the entities that had no rules, and when.
	unknown map[string]time.Time
	warned  map[string]time.Time
}

// Relay sends the outbox's events to the cluster, oldest first, and deletes each once it is acknowledged.
// It returns when ctx ends, or at an error that needs an operator.
//
// Relays share nothing and claim no rows. A repeated event changes nothing, so any number may
// run, and one that dies or freezes holds back no event that later ones would wait for.
func Relay(ctx context.Context, config Config) error {
	table, err := openTable(config.Database)
	if err != nil {
		return err
	}
	defer table.close(ctx)
	r := &relay{Config: config, table: table, unknown: map[string]time.Time{}, warned: map[string]time.Time{}}
	r.Log.Info("relaying the outbox", "host", table.config.Host, "database", table.config.Database)
	for ctx.Err() == nil {
		found, err := r.step(ctx)
		switch {
		case ctx.Err() != nil:
		case err != nil && !temporary(err):
			return err
		case err != nil:
			r.warn("events wait in the outbox", "cause", err)
			rest(ctx, retryInterval)
		case !found:
			rest(ctx, pollInterval)
		}
	}
	return ctx.Err()
}

// step handles one batch, and reports whether there was one.
func (r *relay) step(ctx context.Context) (found bool, err error) {
	maps.DeleteFunc(r.unknown, func(_ string, at time.Time) bool { return time.Since(at) > retryInterval })
	rows, err := r.table.oldest(ctx, slices.Collect(maps.Keys(r.unknown)))
	if err != nil || len(rows) == 0 {
		return false, err
	}
	return true, r.send(ctx, rows)
}

// send posts a batch. A refusal names one line and takes nothing, so the rest is posted again.
func (r *relay) send(ctx context.Context, rows []row) error {
	for len(rows) > 0 {
		var body []byte
		for i := range rows {
			body = append(append(body, rows[i].Line...), '\n')
		}
		answer, err := r.Cluster.Post(ctx, body)
		if err == nil {
			return r.finish(ctx, rows, answer.Conflicts)
		}
		refusal, ok := errors.AsType[*apiclient.Error](err)
		if !ok || refusal.Body.Line < 1 || refusal.Body.Line > len(rows) {
			return err
		}
		bad := rows[refusal.Body.Line-1]
		if refusal.Body.Code == schema.UnknownEntity {
			r.passOver(bad.Entity)
			rows = slices.DeleteFunc(rows, func(other row) bool { return other.Entity == bad.Entity })
			continue
		}
		rows = slices.Delete(rows, refusal.Body.Line-1, refusal.Body.Line)
		if err := r.drop(ctx, bad, refusal.Body.Message); err != nil {
			return err
		}
	}
	return nil
}

// finish takes the rows that the cluster has answered out of the queue.
func (r *relay) finish(ctx context.Context, rows []row, conflicts []schema.Conflict) error {
	for _, conflict := range conflicts {
		const cause = "its identity was used with other content, as after a restore of the database"
		if err := r.setAside(ctx, rows[conflict.Line-1], cause); err != nil {
			return err
		}
	}
	return r.table.remove(ctx, rows)
}

// passOver leaves an entity's events in the outbox until it has rules.
func (r *relay) passOver(entity string) {
	r.unknown[entity] = time.Now()
	r.warn("events wait in the outbox for their entity's rules", "entity", entity)
}

// drop marks the monitor of an event that the cluster will never take.
func (r *relay) drop(ctx context.Context, bad row, cause string) error {
	notice := event.Event{Entity: bad.Entity, Key: bad.Key, ID: event.ID{Source: bad.Source, Seq: bad.Seq}, Dropped: true}
	_, err := r.Cluster.Post(ctx, event.AppendJSON(nil, &notice))
	if refusal, ok := errors.AsType[*apiclient.Error](err); ok && refusal.Body.Code == schema.UnknownEntity {
		r.passOver(bad.Entity)
		return nil
	}
	if err != nil {
		return err
	}
	return r.setAside(ctx, bad, cause)
}

func (r *relay) setAside(ctx context.Context, bad row, cause string) error {
	r.Log.Error("the cluster refused an event, and its monitor is inconclusive", "row", bad.ID, "entity", bad.Entity, "key", bad.Key, "cause", cause)
	return r.table.setAside(ctx, bad, cause)
}

func (r *relay) warn(message string, args ...any) {
	if time.Since(r.warned[message]) > warnInterval {
		r.warned[message] = time.Now()
		r.Log.Warn(message, args...)
	}
}

func temporary(err error) bool {
	if failure, ok := errors.AsType[databaseError](err); ok {
		return failure.temporary()
	}
	return apiclient.Temporary(err)
}

func rest(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}
