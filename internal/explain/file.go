package explain

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"rove.example/rove/internal/api/schema"
	"rove.example/rove/internal/event"
	"rove.example/rove/internal/monitor"
	"rove.example/rove/internal/request"
	"rove.example/rove/internal/rules"
)

// ErrNoEvents means that a file has nothing about the key.
var ErrNoEvents = errors.New("no event has that entity and key")

// FromFile runs a monitor over one key's JSON lines, as if all timeouts ran out at their end.
func FromFile(ctx context.Context, entity *rules.Entity, key string, lines io.Reader) (*Input, error) {
	arrivals, err := readKey(ctx, entity.Name, key, lines)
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
	for i := range arrivals {
		m.Fold(&arrivals[i].Event, time.Second, time.Second)
	}
	m.Expire(monitor.Forever)
	summary, status := m.Summary(), request.Live
	if summary.Marked {
		status = request.Inconclusive
	} else if summary.Ended {
		status = request.Ended
	}
	return &Input{Rules: entity, Arrivals: arrivals, Monitor: schema.Monitor{
		Entity: entity.Name, Key: key, Status: status, Events: summary.Events, WaitingFor: m.Needs(), Verdicts: m.Verdicts(),
	}}, nil
}

func readKey(ctx context.Context, entity, key string, lines io.Reader) (arrivals []Arrival, err error) {
	var scratch, keeper event.Parser
	scanner := bufio.NewScanner(lines)
	scanner.Buffer(make([]byte, 64<<10), 2*event.MaxBytes)
	number := 1
	for ; scanner.Scan() && ctx.Err() == nil; number++ {
		for _, line := range event.Lines(scanner.Bytes()) {
			var a Arrival
			scratch.Reset()
			if err = scratch.Parse(line, &a.Event); err == nil && a.Entity == entity && a.Key == key {
				err = keeper.Parse(bytes.Clone(line), &a.Event)
				arrivals = append(arrivals, a)
			}
			if err != nil {
				return nil, fmt.Errorf("line %d: %w", number, err)
			}
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return nil, fmt.Errorf("line %d: it is over the limit of %d bytes", number, event.MaxBytes)
	}
	return arrivals, errors.Join(scanner.Err(), ctx.Err())
}
