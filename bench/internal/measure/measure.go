// Package measure runs one load on a local cluster, perhaps with a fault, and notes what it cost. It needs Linux's /proc.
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
	"time"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/aged"
	"rove.example/rove/internal/verify/load"
)

// Scenario is one run.
type Scenario struct {
	Name    string
	Cluster local.Options
	Load    load.Options // without Cluster and Workload.Machines
	// Fault, if set, strikes at Load.Split.
	Fault *Fault
	// Repair is how long after the window the cluster may take to be fully copied again, before the run stops counting.
	Repair time.Duration
	// Aged, if set, is what the nodes' disks hold at the start.
	Aged *aged.Image
	// Unsettled starts the load on an aged cluster at once, though it may still be moving shards.
	Unsettled bool
	// Profiles, if set, is a folder for pprof profiles of the first node and of this process.
	Profiles string
}

// Result is a load's report, and the cost of its measured window.
type Result struct {
	Scenario string       `json:"scenario"`
	Binary   string       `json:"binary"`
	Report   *load.Report `json:"report"`
	// Busy is how many of the cores that this process may use were kept busy by others, on average.
	Busy float64 `json:"cores_busy_with_others"`
	// UnderReplicated is how long some shard lacked a copy. Unrepaired says that one still did at the end.
	UnderReplicated float64 `json:"under_replicated_s"`
	Unrepaired      bool    `json:"unrepaired,omitempty"`
	// Copied is what the nodes sent each other from the fault on, beyond their rate before it.
	Copied float64 `json:"copied_mb"`
	// Notes are figures that only this scenario has.
	Notes map[string]float64 `json:"notes,omitempty"`

	// NodesCPU and LoadCPU are microseconds an event. LoadCPU is all of this
	// process: generator, client libraries or HTTP senders, and subscriber.
	NodesCPU float64 `json:"nodes_cpu_us"`
	LoadCPU  float64 `json:"load_cpu_us"`
	// RSS is the most that any node held in the window, and PeakRSS in its whole life.
	RSS     float64 `json:"rss_mib"`
	PeakRSS float64 `json:"peak_rss_mib"`

	PeerBytes float64 `json:"peer_bytes_per_event"`
	Hops      float64 `json:"hops_per_event"`
	Refolds   float64 `json:"refolds_per_event"`
	Syncs     float64 `json:"syncs_per_node_s"`
	SyncMS    float64 `json:"sync_ms"`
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
	stage := &Stage{}
	defer stage.close()
	if s.Load.Via != load.Dry {
		if err := stage.open(ctx, s); err != nil {
			return nil, fmt.Errorf("%s: %w", s.Name, err)
		}
		s.Load.Cluster.URLs, s.Load.Workload.Machines = stage.WellURLs(), len(stage.Well)
	}
	w := newWindow(ctx, s, stage)
	s.Load.OnWindow, s.Load.SkipHistory = w.edge, true
	report, err := load.Run(ctx, s.Load)
	err = errors.Join(err, w.finish(err == nil))
	for _, n := range stage.nodes() {
		err = errors.Join(err, n.Crashed())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.Name, err)
	}
	return w.result(report), nil
}

func (w *window) result(report *load.Report) *Result {
	grew := func(metric string) float64 { return w.closed.metrics[metric] - w.opened.metrics[metric] }
	events, acked := float64(report.Events), grew("rove_events_acked_total")
	if w.Fault != nil && w.Fault.SendsEvents {
		events = acked
	}
	ownCPU, nodesCPU := w.closed.ownCPU-w.opened.ownCPU, w.closed.nodesCPU-w.opened.nodesCPU
	result := &Result{
		Scenario: w.Name, Binary: w.Cluster.Binary, Report: report, Notes: w.stage.notes,
		RSS: math.Round(w.meter.rss), PeakRSS: math.Round(w.meter.peakRSS),
		LoadCPU: ratio(1e6*ownCPU, events), NodesCPU: ratio(1e6*nodesCPU, events),
		Busy:            ratio(max(0, w.closed.coresCPU-w.opened.coresCPU-ownCPU-nodesCPU), report.Seconds),
		UnderReplicated: ratio(w.underReplicated.Seconds(), 1), Unrepaired: w.unrepaired,

		PeerBytes: ratio(grew(peerBytes), acked),
		Hops:      ratio(grew("rove_hops_total"), acked),
		Refolds:   ratio(grew("rove_refolds_total"), acked),
		Syncs:     ratio(grew("rove_syncs_total"), report.Seconds*float64(len(w.stage.nodes()))),
		SyncMS:    ratio(1000*grew("rove_sync_seconds_total"), grew("rove_syncs_total")),
	}
	if w.Fault != nil && !w.Fault.SendsEvents {
		calmRate := (w.struck.metrics[peerBytes] - w.opened.metrics[peerBytes]) / w.struck.at.Sub(w.opened.at).Seconds()
		sent := w.repaired.metrics[peerBytes] - w.struck.metrics[peerBytes]
		result.Copied = ratio(max(0, sent-calmRate*w.closed.at.Sub(w.struck.at).Seconds()), 1e6)
	}
	return result
}

const peerBytes = "rove_peer_sent_bytes_total"

// ratio returns a/b to three decimals, or 0 if b is.
func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return math.Round(1000*a/b) / 1000
}
