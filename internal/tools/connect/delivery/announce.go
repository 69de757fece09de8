package delivery

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/tools/apiclient"
)

// Announce implements Sink.
func (s *Sender) Announce(ctx context.Context, c rulebook.Connector) (rulebook.Connector, error) {
	warned := rate.Sometimes{Interval: WarnInterval}
	stored, err := apiclient.Retry(ctx, func() (rulebook.Connector, error) {
		stored, err := s.api.Announce(ctx, c)
		if apiclient.Temporary(err) {
			warned.Do(func() { s.log.Warn("the source waits until the cluster knows of it", "cause", err) })
		}
		return stored, err
	})
	if ctx.Err() != nil {
		return stored, ctx.Err()
	} else if err != nil {
		return stored, fmt.Errorf("announcing %s: %w", c.Name, err)
	}
	s.announced.Store(&c)
	return stored, nil
}

// announceAgain follows a new connection, which may be to a cluster that was made anew.
func (s *Sender) announceAgain(ctx context.Context) {
	const patience = time.Minute
	if c := s.announced.Swap(nil); c != nil {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			_, _ = s.Announce(ctx, *c) // which warns, and the next connection tries again
			s.announced.Store(c)
		}()
	}
}
