package delivery

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/apiclient"
)

// Announce implements Sink.
func (s *Sender) Announce(ctx context.Context, c rulebook.Connector) (rulebook.Connector, error) {
	warned := rate.Sometimes{Interval: WarnInterval}
	for c.Log != "" {
		err := s.checkCluster(ctx)
		if err == nil {
			break
		} else if !apiclient.Temporary(err) && !errors.Is(err, errUnfinalized) {
			return c, fmt.Errorf("announcing %s: %w", c.Name, err)
		}
		if warned.Do(func() { s.log.Warn("the source waits for the cluster", "cause", err) }); !Rest(ctx, retryInterval) {
			return c, ctx.Err()
		}
	}
	stored, err := apiclient.Retry(ctx, func() (rulebook.Connector, error) {
		stored, err := s.announce(ctx, c, false)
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

func (s *Sender) announce(ctx context.Context, c rulebook.Connector, again bool) (rulebook.Connector, error) {
	c.Tracked = c.Log != ""
	return s.api.Announce(ctx, schema.Announcement{Connector: c, Again: again})
}

// keepAnnounced claims the source's types until ctx ends, since the cluster may be made anew, or hear of fewer from another process.
func (s *Sender) keepAnnounced(ctx context.Context) {
	warned := rate.Sometimes{Interval: WarnInterval}
	for Rest(ctx, rulebook.AnnounceInterval) {
		c := s.announced.Load()
		if c == nil {
			continue
		}
		_, err := s.announce(ctx, *c, true)
		if err != nil && ctx.Err() == nil {
			warned.Do(func() { s.log.Warn("the cluster may not know of the source", "cause", err) })
		}
	}
}

// Rest waits for a while, and reports false if ctx ends first.
func Rest(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Every does something at once, and then at an interval or when it is asked to, until ctx ends.
func Every(ctx context.Context, interval time.Duration, sooner <-chan struct{}, do func()) {
	for tick := time.Tick(interval); ctx.Err() == nil; {
		do()
		select {
		case <-tick:
		case <-sooner:
		case <-ctx.Done():
		}
	}
}
