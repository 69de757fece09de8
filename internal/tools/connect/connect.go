// Package connect sends a cluster the events of systems that have no client library.
package connect

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/connect/delivery"
	"rove.example/rove/internal/tools/exporter"
)

// restartInterval is the rest before a source starts over.
const restartInterval = 500 * time.Millisecond

// Config says where the sources' events go.
type Config struct {
	Cluster apiclient.Config
	// Rejects is the path of the file for what can't be mapped.
	Rejects string
	// Metrics, if set, is the address at which to serve them.
	Metrics string
	Log     *slog.Logger
}

// Run returns when ctx ends, or at an error that needs an operator.
func Run(ctx context.Context, sources []Source, config Config) error {
	rejects, err := delivery.OpenRejects(config.Rejects)
	if err != nil {
		return fmt.Errorf("--rejects: %w", err)
	}
	defer rejects.Close()
	registry, stop, err := exporter.Serve(config.Metrics)
	if err != nil {
		return err
	}
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	for _, source := range sources {
		group.Go(func() error {
			log, counters := config.Log.With("source", source.Name()), delivery.NewCounters(registry, source.Name())
			restarts := counters.Counter("restarts_total", "Times that the source has started over.")
			warned := rate.Sometimes{First: 10, Interval: delivery.WarnInterval}
			for {
				sender, err := delivery.NewSender(config.Cluster, log, counters)
				if err != nil {
					return err
				}
				both, running := errgroup.WithContext(ctx)
				both.Go(func() error { return sender.Run(running, source) })
				both.Go(func() error { return source.Run(running, delivery.NewOutlet(sender, counters, log, rejects)) })
				if err = both.Wait(); !errors.Is(err, delivery.ErrStartOver) {
					return err
				}
				restarts.Inc()
				if warned.Do(func() { log.Warn("reading was interrupted", "cause", err) }); !delivery.Rest(ctx, restartInterval) {
					return ctx.Err()
				}
			}
		})
	}
	return group.Wait()
}

// Preview prints the events of each source's first records. It needs no cluster, and stores no position.
func Preview(ctx context.Context, sources []Source, records int, to io.Writer, log *slog.Logger) error {
	if records < 1 {
		return errors.New("--limit must be at least 1")
	}
	sink := &delivery.Preview{Out: to}
	group, ctx := errgroup.WithContext(ctx)
	for _, source := range sources {
		out := delivery.NewOutlet(sink, delivery.NewCounters(prometheus.NewRegistry(), source.Name()), log.With("source", source.Name()), nil)
		out.Preview = records
		group.Go(func() error { return source.Run(ctx, out) })
	}
	return group.Wait()
}
