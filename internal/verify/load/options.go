// Package load puts the Kestrel workload on a cluster, checks every verdict, and times them.
//
// A run first sends the history of the live population as fast as the cluster
// takes it. Then it keeps to the workload's timetable, however the cluster
// does, or goes on at full speed. Verdicts are only noted while it runs, and
// are compared with the oracle's afterwards.
package load

import (
	"cmp"
	"crypto/rand"
	"errors"
	"runtime"
	"strings"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/verify/kestrel"
)

// Via names a way to send events.
type Via string

// The ways.
const (
	Client Via = "client" // the client library: a Client for each process, and real tokens
	HTTP   Via = "http"   // POST /v1/events, batched for each machine
	Stream Via = "stream" // the client library's binary protocol, batched for each machine, with computed clocks and hints
	Local  Via = "local"  // the same protocol, on a stream for each process of one machine: see Join
	Dry    Via = "dry"    // nowhere: measures the generator
)

// Options describe a run.
type Options struct {
	// Workload's Burst.At counts from the start of the measured window.
	// Its machine m sends to Cluster.URLs[m], counted round.
	Workload kestrel.Config
	Rules    string // kestrel.Rules, the default, or kestrel.ReleaseOrderRules
	// ReplaceRules allows the run to replace rules that are not Kestrel's.
	ReplaceRules bool
	Cluster      apiclient.Config
	Via          Via

	Warmup   time.Duration // under load, before the measured window
	Duration time.Duration // of the measured window
	Settle   time.Duration // how long to wait for answers that have stopped coming; default 15 s

	// FullSpeed sends as fast as events are acknowledged, with Window of them unacknowledged at most.
	FullSpeed bool
	Window    int           // default 32,768
	Tick      time.Duration // how often due events are sent; default 250 µs, or 1 ms for HTTP
	Linger    time.Duration // the client library's, if not its default
	Lanes     int           // generating goroutines; by default as many as the rate needs
	Calls     int           // batches under way for each machine, beyond which they merge; default 64

	Part    cluster.Part // the parcels that this run sends and checks; default all
	StartAt time.Time    // when the warm-up begins, if not as soon as it can
	// SubscribeAt is the URL of the node that gives the verdicts. By default each part uses another of Cluster.URLs.
	SubscribeAt string
	// SkipHistory trusts that the key prefix is new, and doesn't read through the cluster's earlier verdicts to be sure.
	SkipHistory bool
	// Split, if set, is a time in the measured window. The verdicts due before and after it are also timed apart.
	Split time.Duration
	// WholeStream reads every verdict, where a part would read only its own.
	WholeStream bool

	// OnSecond is called about once a second. OnWindow is called as the measured
	// window opens and closes. Both are optional, and should return quickly.
	OnSecond func(Progress)
	OnWindow func(open bool)

	player *player // nil unless the run is one machine's
}

// Progress is how far a run has come.
type Progress struct {
	Phase                    string
	Emitted, Acked, Verdicts int64
}

// eventsPerLane is a rate at which a lane is mostly asleep.
const eventsPerLane = 50000

func (o *Options) complete() error {
	o.Rules, o.Via = cmp.Or(o.Rules, kestrel.Rules), cmp.Or(o.Via, Client)
	o.Settle, o.Window = cmp.Or(o.Settle, 15*time.Second), cmp.Or(o.Window, 1<<15)
	if o.Via == HTTP {
		o.Tick = cmp.Or(o.Tick, time.Millisecond)
	}
	o.Tick, o.Calls = cmp.Or(o.Tick, 250*time.Microsecond), cmp.Or(o.Calls, 64)
	switch {
	case o.Duration <= 0 || o.Warmup < 0:
		return errors.New("the duration must be above zero, and the warm-up not below it")
	case o.Settle < 0 || o.Window < 0 || o.Tick < 0 || o.Calls < 0 || o.Lanes < 0 || o.Lanes > 1024:
		return errors.New("the settling time, window, tick, calls and lanes can't be negative, and there are 1024 lanes at most")
	case o.Workload.Burst.For > 0 && (o.FullSpeed || o.Workload.Burst.At+o.Workload.Burst.For > o.Duration):
		return errors.New("a burst must end within the measured window of a run at a fixed rate")
	}
	if o.FullSpeed {
		o.Lanes = cmp.Or(o.Lanes, min(4, runtime.GOMAXPROCS(0)))
	}
	o.Lanes = cmp.Or(o.Lanes, min(1+int(max(0, o.Workload.Rate))/o.Part.Count()/eventsPerLane, runtime.GOMAXPROCS(0)))
	o.Workload.Burst.At += o.Warmup
	return nil
}

// nearestFirst returns the cluster as machine m sees it: its own node, then those to fall back on.
func (o *Options) nearestFirst(m int) apiclient.Config {
	const fallbacks = 4
	c, urls := o.Cluster, o.Cluster.URLs
	c.URLs = nil
	for i := range min(len(urls), 1+fallbacks) {
		c.URLs = append(c.URLs, urls[(m+i)%len(urls)])
	}
	return c
}

// verdictSource returns the nodes that a run's subscriber uses.
func (o *Options) verdictSource() apiclient.Config {
	c := o.nearestFirst(o.Part.Index)
	if o.SubscribeAt != "" {
		c.URLs = []string{o.SubscribeAt}
	}
	return c
}

// GCPercent is a setting for debug.SetGCPercent under which collections are too rare to shape a run's tail.
const GCPercent = 400

// NewPrefix returns a short key prefix that earlier runs have not used.
func NewPrefix() string { return strings.ToLower(rand.Text()[:6]) + "-" }
