package outbox

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/apiclient"
)

// These keep rows with made-up entities from filling the view.
const maxFeeds, maxFeedBytes = 256, 128

// herald is the loop that tells the cluster the types in rove.unsealed, as a connector tells its own.
// A rule that seeks one of those then doubts the past of any event that is not the database's.
// It also names the entities of all rows, whose doubt then waits for the database.
type herald struct {
	worker
	api  *apiclient.Client
	news chan struct{}
	// recorded has the types that the events' loop has lately found in the table, or put there.
	recorded   map[rulebook.Unnamed]bool
	recordedAt time.Time
	// feeds is sorted. Only the events' loop replaces it.
	feeds atomic.Pointer[[]string]
}

func newHerald(config Config) (*herald, error) {
	w, err := newWorker(config)
	if err != nil {
		return nil, err
	}
	api, err := apiclient.New(config.Cluster)
	h := &herald{worker: w, api: api, news: make(chan struct{}, 1)}
	h.feeds.Store(&[]string{})
	return h, err
}

// record adds the types of unsealed rows to the table, before those can be deleted. The events' loop calls it with its own connection.
func (h *herald) record(ctx context.Context, t *table, rows []row) error {
	if time.Since(h.recordedAt) > rulebook.AnnounceInterval { // an operator may have deleted a type
		h.recorded, h.recordedAt = map[rulebook.Unnamed]bool{}, time.Now()
	}
	var parser event.Parser
	var entities, types []string
	for i := range rows {
		h.noteEntity(rows[i].Entity)
		var e event.Event
		if !rows[i].isUnsealed() || parser.Parse(rows[i].Line, &e) != nil {
			continue
		}
		if kind := (rulebook.Unnamed{Entity: e.Entity, Type: e.Type}); !h.recorded[kind] {
			h.recorded[kind] = true
			entities, types = append(entities, e.Entity), append(types, e.Type)
		}
	}
	if len(types) == 0 {
		return nil
	}

	if err := t.run(ctx, execute(`
		INSERT INTO rove.relay_unsealed SELECT * FROM unnest($1::text[], $2::text[]) EXCEPT SELECT * FROM rove.relay_unsealed`, entities, types)); err != nil {
		clear(h.recorded)
		return err
	}
	h.wake()
	return nil
}

func (h *herald) noteEntity(entity string) {
	feeds := *h.feeds.Load()
	if i, known := slices.BinarySearch(feeds, entity); !known && len(feeds) < maxFeeds && len(entity) <= maxFeedBytes {
		h.feeds.Store(new(slices.Insert(slices.Clone(feeds), i, entity)))
		h.wake()
	}
}

func (h *herald) wake() {
	select {
	case h.news <- struct{}{}:
	default:
	}
}

// serve runs until ctx ends. It repeats itself, since a cluster may be made anew.
func (h *herald) serve(ctx context.Context) {
	defer h.table.close(ctx)
	tick := time.NewTicker(rulebook.AnnounceInterval)
	defer tick.Stop()
	for silent := false; ctx.Err() == nil; {
		c, err := h.table.asConnector(ctx)
		if c.Feeds = *h.feeds.Load(); err == nil && (len(c.Unnamed)+len(c.Feeds) > 0 || !silent) {
			_, err = h.api.Announce(ctx, schema.Announcement{Connector: c, Again: len(c.Unnamed) > 0})
			silent = len(c.Unnamed)+len(c.Feeds) == 0 && err == nil
		}
		if err != nil && ctx.Err() == nil {
			h.warn("the cluster may not know which events have no flow", "cause", err)
		}
		select {
		case <-h.news:
		case <-tick.C:
		case <-ctx.Done():
		}
	}
}

// asConnector returns what the cluster is to know of the database. With no types it takes back all that it had.
func (t *table) asConnector(ctx context.Context) (c rulebook.Connector, err error) {
	var log []struct{ Prefix string }
	if err := t.run(ctx, into(&log, `SELECT rove.log()`), into(&c.Unnamed, `SELECT DISTINCT entity, type FROM rove.relay_unsealed ORDER BY 1, 2`)); err != nil {
		return c, err
	}
	if c.Name = log[0].Prefix[:len(log[0].Prefix)-1]; len(c.Unnamed) > 0 {
		c.Log, c.Ordered = log[0].Prefix, true
	}
	return c, nil
}
