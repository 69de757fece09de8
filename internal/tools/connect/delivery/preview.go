package delivery

import (
	"context"
	"errors"
	"io"
	"sync"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/schema"
)

// Preview is the Sink that prints events as JSON lines.
type Preview struct {
	Out io.Writer
	mu  sync.Mutex
}

// Send implements Sink.
func (p *Preview) Send(_ context.Context, b *Batch) error {
	var lines []byte
	for _, it := range b.items {
		lines = append(event.AppendJSON(lines, &it.Event), '\n')
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	defer close(b.done)
	_, err := p.Out.Write(lines)
	return err
}

// Sealer implements Sink. It lacks the cluster's secret.
func (*Preview) Sealer(context.Context) (*causal.Sealer, error) { return newSealer() }

// Announce implements Sink. It stores nothing.
func (*Preview) Announce(context.Context, rulebook.Connector) (rulebook.Connector, error) {
	return rulebook.Connector{}, nil
}

// Cursors implements Sink. A preview has no cluster.
func (*Preview) Cursors(context.Context, schema.CursorsCall) (schema.Cursors, error) {
	return schema.Cursors{}, errors.ErrUnsupported
}

// Waits implements Sink.
func (*Preview) Waits(string) bool { return false }
