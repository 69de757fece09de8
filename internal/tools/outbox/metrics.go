package outbox

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// scrapeTimeout is half of what Prometheus allows by default.
const scrapeTimeout = 5 * time.Second

type counters struct{ relayed, setAside, failures prometheus.Counter }

func newCounters(ctx context.Context, config Config) counters {
	add := promauto.With(config.Metrics)
	var turn sync.Mutex // scrapes take one connection at most
	add.NewGaugeFunc(prometheus.GaugeOpts{Name: "rove_outbox_oldest_seconds", Help: "The age of the oldest event that waits, or NaN if the database does not say."}, func() float64 {
		ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
		defer cancel()
		turn.Lock()
		defer turn.Unlock()
		return oldestSeconds(ctx, config.Database)
	})
	return counters{
		relayed:  add.NewCounter(prometheus.CounterOpts{Name: "rove_outbox_relayed_total", Help: "Events that the cluster acknowledged."}),
		setAside: add.NewCounter(prometheus.CounterOpts{Name: "rove_outbox_set_aside_total", Help: "Rows that can't be checked."}),
		failures: add.NewCounter(prometheus.CounterOpts{Name: "rove_outbox_failures_total", Help: "Calls to the cluster or the database that had to be repeated."}),
	}
}

// oldestSeconds asks the database itself, so the age grows even while the relay is stuck.
func oldestSeconds(ctx context.Context, database string) float64 {
	t, err := openTable(database)
	if err != nil {
		return math.NaN()
	}
	defer t.close(ctx)
	written, err := t.earliest(ctx)
	if err != nil {
		return math.NaN()
	}
	return max(time.Since(written), 0).Seconds()
}
