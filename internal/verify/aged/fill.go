package aged

import (
	"context"
	"fmt"
	"time"

	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/kestrel"
	"rove.example/rove/internal/verify/load"
)

const shortestRound, longestRound = time.Second / 10, 20 * time.Second

// Fill sends a cluster at least so many parcels, at full speed and in checked runs. It returns how many it sent.
func Fill(ctx context.Context, cluster *local.Cluster, parcels int64) (sent int64, err error) {
	for round, length := 0, shortestRound; sent < parcels; round++ {
		released, err := fillRound(ctx, cluster, round, length, int(min(parcels, 5000)))
		if err != nil {
			return sent, err
		}
		sent += released
		needed := time.Duration(float64(length) * float64(parcels-sent) / float64(max(released, 1)))
		length = min(max(needed, shortestRound), longestRound)
	}
	return sent, nil
}

// fillRound runs one load, and returns how many parcels it took as far as their release.
func fillRound(ctx context.Context, cluster *local.Cluster, round int, length time.Duration, live int) (int64, error) {
	w := kestrel.Default()
	w.Prefix, w.Seed, w.BusyKeys = fmt.Sprintf("aged%d-", round), uint64(round), 0
	// Small events are quicker to send and leave the same monitors.
	w.Live, w.EventBytes = live, 150
	report, err := load.Run(ctx, load.Options{
		Workload: w, Cluster: apiclient.Config{URLs: cluster.URLs()},
		Via: load.Stream, FullSpeed: true, Window: 6 * live, Duration: length, Settle: time.Minute, SkipHistory: true,
	})
	if err != nil {
		return 0, err
	}
	if report.Faults() > 0 {
		return 0, fmt.Errorf("%d faults while filling it: %+v", report.Faults(), report.Verdicts)
	}
	return report.ArrivalOrder.Releases, nil
}
