package otlp

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
)

// openBatches has those that may not be acknowledged yet.
type openBatches struct {
	mu   sync.Mutex
	done []<-chan struct{}
}

func (o *openBatches) add(done <-chan struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.done = append(slices.DeleteFunc(o.done, isClosed), done)
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

// Store implements delivery.Writer. An exporter repeats what is not acknowledged, so a restart loses nothing.
func (s *Source) Store() (name string, endsWithProcess bool) {
	host, _ := os.Hostname() // without it, only connectors with the same address share the name
	return fmt.Sprintf("?%.200s", s.Name()+"@"+host), true
}

// Drain implements delivery.Writer.
func (s *Source) Drain(ctx context.Context) error {
	s.open.mu.Lock()
	open := slices.Clone(s.open.done)
	s.open.mu.Unlock()
	return awaitAll(ctx, open)
}
