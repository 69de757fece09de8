// Package measure runs one load on a fresh local cluster, and notes what it cost. It needs Linux's /proc.
package measure

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"sync"
	"time"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/load"
)

// Scenario is one run.
type Scenario struct {
	Name    string
	Cluster local.Options
	Load    load.Options // without Cluster and Workload.Machines
	// KillAfter, if set, is when the last node is killed, within the measured window.
	KillAfter time.Duration
	// Profiles, if set, is a folder for pprof profiles of the first node and of this process.
	Profiles string
}

// Result is a load's report, and the cost of its measured window.
type Result struct {
	Scenario string       `json:"scenario"`
	Report   *load.Report `json:"report"`

	// NodesCPU and LoadCPU are microseconds an event. LoadCPU is all of this
	// process: generator, client libraries or HTTP senders, and subscriber.
	NodesCPU float64 `json:"nodes_cpu_us"`
	LoadCPU  float64 `json:"load_cpu_us"`
	// RSS is the most that any node held in the window, and PeakRSS in its whole life.
	RSS     float64 `json:"rss_mib"`
	PeakRSS float64 `json:"peak_rss_mib"`

	PeerBytes  float64 `json:"peer_bytes_per_event"`
	Hops       float64 `json:"hops_per_event"`
	DirectHops float64 `json:"direct_hop_share"`
	Refolds    float64 `json:"refolds_per_event"`
	Syncs      float64 `json:"syncs_per_node_s"`
	SyncMS     float64 `json:"sync_ms"`
}

// Build compiles the rove command into dir, and returns its path.
func Build(ctx context.Context, dir string) (string, error) {
	binary := filepath.Join(dir, "rove")
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", binary, "rove.example/rove/cmd/rove").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build rove: %w\n%s", err, output)
	}
	return binary, nil
}

// Run starts the cluster, runs the load in this process, and stops the cluster. A dry run has no cluster.
func Run(ctx context.Context, s Scenario) (*Result, error) {
	debug.FreeOSMemory() // the last scenario's heap must not set the pace of this one's collections
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(load.GCPercent)
	}
	w := &window{Scenario: s}
	if s.Load.Via != load.Dry {
		cluster, err := local.Start(ctx, s.Cluster)
		if err != nil {
			return nil, err
		}
		defer cluster.Close()
		w.nodes, s.Load.Cluster.URLs, s.Load.Workload.Machines = cluster.Nodes, cluster.URLs(), len(cluster.Nodes)
	}
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	s.Load.OnWindow = func(open bool) {
		if open {
			w.open(ctx, watching)
		} else {
			w.close(ctx)
			stopWatching()
		}
	}
	report, err := load.Run(ctx, s.Load)
	w.tasks.Wait()
	for _, n := range w.nodes {
		err = errors.Join(err, n.Crashed())
	}
	if err = errors.Join(err, w.err); err != nil {
		return nil, fmt.Errorf("%s: %w", s.Name, err)
	}
	return w.result(report), nil
}

// window gathers the readings taken round the measured window.
type window struct {
	Scenario
	nodes []*local.Node
	tasks sync.WaitGroup

	mu            sync.Mutex
	err           error
	before, after reading
	rss, peakRSS  float64
}

func (w *window) result(report *load.Report) *Result {
	grew := func(metric string) float64 { return w.after.metrics[metric] - w.before.metrics[metric] }
	events, acked := float64(report.Events), grew("rove_events_acked_total")
	result := &Result{
		Scenario: w.Name, Report: report, RSS: math.Round(w.rss), PeakRSS: math.Round(w.peakRSS),
		LoadCPU: ratio(1e6*(w.after.ownCPU-w.before.ownCPU), events),
	}
	if w.KillAfter > 0 { // the dead node's counters died with it
		return result
	}
	result.NodesCPU = ratio(1e6*(w.after.nodesCPU-w.before.nodesCPU), events)
	result.PeerBytes = ratio(grew("rove_peer_sent_bytes_total"), acked)
	result.Hops = ratio(grew("rove_hops_total"), acked)
	result.DirectHops = ratio(grew("rove_direct_hops_total"), grew("rove_hops_total"))
	result.Refolds = ratio(grew("rove_refolds_total"), acked)
	result.Syncs = ratio(grew("rove_syncs_total"), report.Seconds*float64(len(w.nodes)))
	result.SyncMS = ratio(1000*grew("rove_sync_seconds_total"), grew("rove_syncs_total"))
	return result
}

// ratio returns a/b to three decimals, or 0 if b is.
func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return math.Round(1000*a/b) / 1000
}
