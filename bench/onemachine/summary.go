package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"rove.example/rove/bench/internal/measure"
	"rove.example/rove/internal/verify/load"
)

// column is a figure that every run has a place for.
type column struct {
	name     string
	decimals int
}

var columns = []column{
	{"events_per_s", 0}, {"p50_ms", 2}, {"p99_ms", 2}, {"max_ms", 1}, {"calm_p99", 2}, {"calm_max", 1}, {"node_us", 1},
	{"peer_bytes", 0}, {"rss_mib", 0}, {"under_s", 1}, {"copied_mb", 0}, {"pacing_p99", 2}, {"others_cores", 1}, {"faults", 0},
}

// figuresOf names a run's figures. With a fault, the times are of the verdicts due after its start, and the calm ones before.
// In a burst they are of the keys that it doesn't draw.
func figuresOf(m *measure.Result) map[string]float64 {
	r := m.Report
	figures := map[string]float64{
		"events_per_s": r.Rate, "node_us": m.NodesCPU, "peer_bytes": m.PeerBytes, "rss_mib": m.RSS,
		"others_cores": m.Busy, "faults": float64(r.Faults()),
	}
	maps.Copy(figures, m.Notes)
	if _, costed := m.Notes["events_per_cpu_s"]; costed {
		figures["load_us"], figures["syncs_per_node_s"], figures["sync_ms"] = m.LoadCPU, math.Round(m.Syncs), m.SyncMS
	}
	times := func(l *load.Latency, p50, p99, slowest string) {
		if l != nil {
			figures[p50], figures[p99], figures[slowest] = l.P50, l.P99, l.Max
		}
		delete(figures, "")
	}
	times(cmp.Or(r.AfterSplit, r.Others, r.ToVerdict), "p50_ms", "p99_ms", "max_ms")
	times(cmp.Or(r.BeforeSplit, r.BeforeBurst), "", "calm_p99", "calm_max")
	times(r.Hot, "", "hot_p99_ms", "")
	times(r.Pacing, "", "pacing_p99", "")
	if r.BeforeSplit != nil || m.UnderReplicated > 0 {
		figures["under_s"], figures["copied_mb"] = m.UnderReplicated, m.Copied
	}
	if r.BurstDrained != nil {
		figures["drained_ms"] = math.Round(*r.BurstDrained)
	}
	if m.Unrepaired {
		figures["unrepaired"] = 1
	}
	return figures
}

// summary prints each run's result, and keeps the figures for the last lines.
type summary struct {
	binaries []string
	jsonPath string
	figures  map[string]map[string][]float64 // by binary, then by scenario.figure
	faults   int64
	failed   bool
}

func newSummary(binaries []string, jsonPath string) *summary {
	out := &summary{binaries: binaries, jsonPath: jsonPath, figures: map[string]map[string][]float64{}}
	for i, binary := range binaries {
		out.figures[binary] = map[string][]float64{}
		fmt.Printf("binary %d is %s\n", i+1, binary)
	}
	fmt.Printf("%-13s %s", "scenario", "binary")
	for _, c := range columns {
		fmt.Printf(" %8s", c.name)
	}
	fmt.Println()
	return out
}

func (out *summary) lead(scenario, binary string) string {
	return fmt.Sprintf("%-13s %6d", scenario, slices.Index(out.binaries, binary)+1)
}

func (out *summary) fail(s scenario, binary string, err error) {
	out.failed = true
	fmt.Println(out.lead(s.name, binary), "FAILED:", err)
}

func (out *summary) add(m *measure.Result) error {
	figures, line := figuresOf(m), out.lead(m.Scenario, m.Binary)
	for name, value := range figures {
		key := m.Scenario + "." + name
		out.figures[m.Binary][key] = append(out.figures[m.Binary][key], value)
	}
	for _, c := range columns {
		value, ok := figures[c.name]
		line += fmt.Sprintf(" %*s", max(8, len(c.name)), pick(ok, strconv.FormatFloat(value, 'f', c.decimals, 64), "-"))
		delete(figures, c.name)
	}
	for _, name := range slices.Sorted(maps.Keys(figures)) {
		line += " " + pair(name, figures[name])
	}
	fmt.Println(line)
	if r, v := m.Report, m.Report.Verdicts; r.Faults() > 0 {
		out.faults += r.Faults()
		fmt.Printf("  of %d verdicts: %d wrong, %d missing, %d doubled, %d inconclusive; %d events unacknowledged; %q\n",
			v.Expected, v.Wrong, v.Missing, v.Doubled, v.Inconclusive, r.Unacknowledged, v.Examples[:min(2, len(v.Examples))])
	}
	if out.jsonPath == "" {
		return nil
	}
	file, err := os.OpenFile(out.jsonPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(m), file.Close())
}

func pair(name string, value float64) string {
	return name + "=" + strconv.FormatFloat(value, 'f', -1, 64)
}

// finish prints each binary's medians, unless a run failed. Faults are summed, so that one bad run shows.
func (out *summary) finish() error {
	if out.failed {
		return errors.New("not every scenario ran")
	}
	for _, binary := range out.binaries {
		line, faults := "RESULT", 0.0
		for _, key := range slices.Sorted(maps.Keys(out.figures[binary])) {
			values := slices.Sorted(slices.Values(out.figures[binary][key]))
			if !strings.HasSuffix(key, ".faults") {
				line += " " + pair(key, values[len(values)/2])
				continue
			}
			for _, count := range values {
				faults += count
			}
		}
		fmt.Println(line, pair("faults", faults), "binary="+binary)
	}
	if out.faults > 0 {
		return errors.New("some verdicts were bad, or some events were lost")
	}
	return nil
}
