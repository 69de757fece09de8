package delivery

import (
	"context"
	"errors"
	"io"
	"sync"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
)

// Preview is the Sink that prints events as JSON lines.
type Preview struct {
	Out io.Writer
	mu  sync.Mutex
}

// Send implements Sink.
func (p *Preview) Send(_ context.Context, b *Batch) error {
	var decoded clientproto.Batch
	err := decoded.Decode(b.wire)
	var lines []byte
	for i := range decoded.Events {
		lines = append(event.AppendJSON(lines, &decoded.Events[i]), '\n')
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	defer close(b.done)
	_, unwritten := p.Out.Write(lines)
	return errors.Join(err, unwritten)
}

// Sealer implements Sink. It lacks the cluster's secret.
func (*Preview) Sealer(context.Context) (*causal.Sealer, error) { return newSealer() }

// Announce implements Sink. It stores nothing.
func (*Preview) Announce(context.Context, rulebook.Connector) (rulebook.Connector, error) {
	return rulebook.Connector{}, nil
}
