package explain

import (
	"context"
	"errors"
	"io"
	"time"

	"rove.example/rove/internal/engine/check"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

// ErrNoEvents means that a file has nothing about the key.
var ErrNoEvents = errors.New("no event has that entity and key")

// FromFile runs a monitor over one key's JSON lines, as if all timeouts ran out at their end.
func FromFile(ctx context.Context, entity *rules.Entity, key string, lines io.Reader) (*Input, error) {
	var arrivals []Arrival
	err := check.Scan(lines, func(_ int, e *event.Event) error {
		if err := check.Admit(entity, e); err != nil { // another key's event shows the connector too
			return err
		}
		if e.Entity == entity.Name && e.Key == key {
			e.Replayed = true // a file has no clock but its own
			arrivals = append(arrivals, Arrival{Event: e.Clone()})
		}
		return ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	if len(arrivals) == 0 {
		return nil, ErrNoEvents
	}
	var m monitor.Monitor
	if err := m.Load(entity, key, nil); err != nil {
		return nil, err
	}
	m.Supervise(func() bool { return ctx.Err() == nil })
	for i := range arrivals {
		if m.Fold(&arrivals[i].Event, time.Second, time.Second) == monitor.Abandoned {
			return nil, ctx.Err()
		}
	}
	m.Expire(monitor.Forever)
	return InputOf(&m, key, arrivals, m.Verdicts()), nil
}

// InputOf describes a monitor that has run with no cluster.
func InputOf(m *monitor.Monitor, key string, arrivals []Arrival, verdicts []verdict.Verdict) *Input {
	summary, status := m.Summary(), request.Live
	if summary.Marked {
		status = request.Inconclusive
	} else if summary.Ended {
		status = request.Ended
	}
	return &Input{Rules: m.Rules(), Arrivals: arrivals, Reach: m.Reach(), Monitor: schema.Monitor{
		Entity: m.Rules().Name, Key: key, Status: status, Events: summary.Events, WaitingFor: m.Needs(), Verdicts: verdicts,
	}}
}
