package delivery

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

// WarnInterval is how often one kind of trouble is logged.
const WarnInterval = 10 * time.Second

// Outlet is all that a source writes to.
type Outlet struct {
	Sink
	*Counters
	Log *slog.Logger
	// Preview, unless it is 0, is how many records or spans to read. The source then stores no position.
	Preview int

	rejects *Rejects
	logged  *rate.Limiter
}

// NewOutlet returns an outlet. Without rejects, it only logs them.
func NewOutlet(sink Sink, counters *Counters, log *slog.Logger, rejects *Rejects) *Outlet {
	return &Outlet{Sink: sink, Counters: counters, Log: log, rejects: rejects, logged: rate.NewLimiter(1, 100)}
}

// Reject counts, names and keeps something that can't be mapped.
func (o *Outlet) Reject(name string, cause error, content any) {
	o.rejected.Inc()
	err := o.rejects.add(name, cause, content)
	if err != nil {
		o.unkept.Inc()
	}
	switch {
	case o.Preview == 0 && !o.logged.Allow():
	case err != nil:
		o.Log.Error("a record can be neither mapped nor kept", "record", name, "cause", cause, "failure", err)
	default:
		o.Log.Warn("a record can't be mapped", "record", name, "cause", cause)
	}
}

// SyncRejects is due before a source lets go of what it has rejected. A failure stops no source.
func (o *Outlet) SyncRejects() {
	if err := o.rejects.sync(); err != nil {
		o.Log.Error("the rejected records may not be on disk", "cause", err)
	}
}

// Counters are the metrics of one source.
type Counters struct {
	factory  promauto.Factory
	counters map[string]prometheus.Counter
	gauges   map[string]prometheus.Gauge
	Records  prometheus.Counter

	events, conflicts, rejected, unkept prometheus.Counter
	held                                prometheus.Gauge
}

// NewCounters registers the metrics of a source.
func NewCounters(registry prometheus.Registerer, source string) *Counters {
	c := &Counters{factory: promauto.With(prometheus.WrapRegistererWithPrefix("rove_connect_", prometheus.WrapRegistererWith(prometheus.Labels{"source": source}, registry)))}
	c.counters, c.gauges = map[string]prometheus.Counter{}, map[string]prometheus.Gauge{}
	c.Records = c.Counter("records_total", "Records or spans that were read.")
	c.events = c.Counter("events_total", "Events that the cluster has acknowledged, repeats included.")
	c.conflicts = c.Counter("conflicts_total", "Events that were sent before with other content.")
	c.rejected = c.Counter("rejected_total", "Records or spans that could not be mapped.")
	c.unkept = c.Counter("rejects_unkept_total", "Those of them that could not be written to the file of rejects.")
	c.held = c.Gauge("waiting_events", "Events that are not yet acknowledged.")
	return c
}

// Counter registers one more counter, unless an earlier run of the source has.
func (c *Counters) Counter(name, help string) prometheus.Counter {
	if c.counters[name] == nil {
		c.counters[name] = c.factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return c.counters[name]
}

// Breaks is the counter of a source that reads a log.
func (c *Counters) Breaks() prometheus.Counter {
	return c.Counter("breaks_total", "Places in a log where any key may lack an event.")
}

// Gauge does the same for a gauge.
func (c *Counters) Gauge(name, help string) prometheus.Gauge {
	if c.gauges[name] == nil {
		c.gauges[name] = c.factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	return c.gauges[name]
}
