package outbox

import (
	"context"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/apiclient"
)

// herald is the loop that tells the cluster the types in rove.unsealed, as a connector tells its own.
// A rule that seeks one of those then doubts the past of any event that is not the database's.
// It lists the database even if that has no such type, since all doubt must wait for its rows.
type herald struct {
	worker
	api  *apiclient.Client
	news chan struct{}
	// recorded has the types that the events' loop has lately found in the table, or put there.
	recorded   map[rulebook.Unnamed]bool
	recordedAt time.Time
}

func newHerald(config Config) (*herald, error) {
	w, err := newWorker(config)
	if err != nil {
		return nil, err
	}
	api, err := apiclient.New(config.Cluster)
	return &herald{worker: w, api: api, news: make(chan struct{}, 1)}, err
}

// record adds the types of unsealed rows to the table, before those can be deleted. The events' loop calls it with its own connection.
func (h *herald) record(ctx context.Context, t *table, rows []row) error {
	if time.Since(h.recordedAt) > rulebook.AnnounceInterval { // an operator may have deleted a type
		h.recorded, h.recordedAt = map[rulebook.Unnamed]bool{}, time.Now()
	}
	var parser event.Parser
	var entities, types []string
	for i := range rows {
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
	select {
	case h.news <- struct{}{}:
	default:
	}
	return nil
}

// serve runs until ctx ends. It repeats itself, since a cluster may be made anew.
func (h *herald) serve(ctx context.Context) {
	defer h.table.close(ctx)
	tick := time.NewTicker(rulebook.AnnounceInterval)
	defer tick.Stop()
	for ctx.Err() == nil {
		c, err := h.table.asConnector(ctx)
		if err == nil {
			_, err = h.api.Announce(ctx, schema.Announcement{Connector: c, Again: len(c.Unnamed) > 0})
		}
		if err != nil && ctx.Err() == nil {
			h.warn("the cluster may not know of the database, or which events have no flow", "cause", err)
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
	if c.Name, c.Outbox = log[0].Prefix[:len(log[0].Prefix)-1], true; len(c.Unnamed) > 0 {
		c.Log, c.Ordered = log[0].Prefix, true
	}
	return c, nil
}
