package forward

import (
	"os"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type counters struct{ delivered, failures prometheus.Counter }

func (c *Config) newCounters() counters {
	add := promauto.With(c.Metrics)
	add.NewGaugeFunc(prometheus.GaugeOpts{Name: "rove_forward_set_aside", Help: "Deliveries that the receiver keeps failing."}, func() float64 {
		files, _ := os.ReadDir(c.refusedDir()) // it is made with the first
		return float64(len(files))
	})
	return counters{
		delivered: add.NewCounter(prometheus.CounterOpts{Name: "rove_forward_delivered_total", Help: "Verdicts that the receiver accepted."}),
		failures:  add.NewCounter(prometheus.CounterOpts{Name: "rove_forward_failures_total", Help: "Calls to the cluster or the receiver that had to be repeated."}),
	}
}
