package main

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"rove.example/rove/bench/internal/measure"
	"rove.example/rove/internal/verify/kestrel"
	"rove.example/rove/internal/verify/load"
)

type scenario struct {
	name      string
	via       load.Via
	rate      float64 // at full speed, it only sets the workload's own timetable
	fullSpeed bool
	costed    bool // events per CPU-second is one of its figures
	adjust    func(*measure.Scenario)
}

const (
	peak             = 33000
	defaultScenarios = 8
)

var scenarios = []scenario{
	{name: "client-33k", via: load.Client, rate: peak, costed: true},
	{name: "client-100k", via: load.Client, rate: 100000},
	{name: "client-full", via: load.Client, rate: peak, fullSpeed: true, costed: true},
	{name: "http-33k", via: load.HTTP, rate: peak, costed: true},
	{name: "http-100k", via: load.HTTP, rate: 100000},
	{name: "http-full", via: load.HTTP, rate: peak, fullSpeed: true, costed: true},
	{name: "kill", via: load.Client, rate: peak, adjust: func(s *measure.Scenario) { s.KillAfter = s.Load.Duration / 3 }},
	{name: "burst", via: load.Client, rate: peak, adjust: func(s *measure.Scenario) {
		s.Load.Duration = 22 * time.Second
		s.Load.Workload.Burst = kestrel.Burst{At: 6 * time.Second, For: 10 * time.Second, Factor: 10, Parcels: 20000}
	}},
	{name: "shared-key", via: load.Client, rate: peak, adjust: func(s *measure.Scenario) {
		s.Load.Workload.Shared = kestrel.Shared{Writers: 50, Rate: 1000}
	}},
	{name: "overload", via: load.Client, rate: peak, fullSpeed: true, adjust: overload},
	{name: "http-overload", via: load.HTTP, rate: peak, fullSpeed: true, adjust: overload},
	{name: "stream-33k", via: load.Stream, rate: peak, costed: true},
	{name: "stream-full", via: load.Stream, rate: peak, fullSpeed: true, costed: true},
}

// overload keeps far more events unanswered than the nodes have room for, however fast the machine is.
func overload(s *measure.Scenario) { s.Load.Window = 500_000 }

// summary prints each scenario's result, and keeps the figures for the last line.
type summary struct {
	figures []string
	faults  int64
}

// add takes a result, and the CPU microseconds an event that the generator uses alone.
func (out *summary) add(s scenario, m *measure.Result, generator float64) {
	r, v := m.Report, m.Report.Verdicts
	out.faults += r.Faults()
	figure := func(name string, value float64) {
		out.figures = append(out.figures, s.name+"."+name+"="+strconv.FormatFloat(value, 'f', -1, 64))
	}
	times := func(what, name string, l *load.Latency) {
		if l == nil {
			return
		}
		fmt.Printf("  %-14s p50 %.2f, p99 %.2f, p99.9 %.2f, max %.1f ms\n", what, l.P50, l.P99, l.P999, l.Max)
		if name != "" {
			figure(name, l.P99)
		}
	}

	fmt.Printf("%s: %.0f events/s via %s, %d live or more, backlog up to %d\n", s.name, r.Rate, r.Via, r.Live, r.PeakBacklog)
	fmt.Printf("  %-14s %d expected: %d wrong, %d missing, %d doubled, %d inconclusive; %d events lost; %d false alarms in arrival order\n",
		"verdicts", v.Expected, v.Wrong, v.Missing, v.Doubled, v.Inconclusive, r.Unacknowledged, r.ArrivalOrder.FalseAlarms)
	for _, example := range v.Examples {
		fmt.Printf("    %q\n", example)
	}
	times("to verdict", "p99_ms", r.ToVerdict)
	times("hot keys", "hot_p99_ms", r.Hot)
	times("other keys", "others_p99_ms", r.Others)
	times("before burst", "before_p99_ms", r.BeforeBurst)
	times("to ack", "", r.ToAck)
	times("generator late", "", r.Pacing)
	if r.FullSpeed {
		figure("events_per_s", r.Rate)
	}
	if r.BurstDrained != nil {
		fmt.Printf("  %-14s %.0f ms after the burst\n", "drained", *r.BurstDrained)
		figure("drained_ms", math.Round(*r.BurstDrained))
	}
	fmt.Printf("  %-14s %.0f MiB in the largest node, %.0f at its peak\n", "memory", m.RSS, m.PeakRSS)
	figure("rss_mib", m.RSS)
	if s.name == "kill" && r.ToVerdict != nil {
		fmt.Printf("  %-14s %.0f ms for the slowest verdict, %.0f ms with none at all\n", "wait", r.ToVerdict.Max, r.LongestStall)
		figure("wait_ms", math.Round(r.ToVerdict.Max))
		return
	}

	fmt.Printf("  %-14s %.0f peer bytes, %.2f hops (%.0f%% direct), %.3f refolds; a node syncs %.0f times a second, %.2f ms each\n",
		"an event", m.PeerBytes, m.Hops, 100*m.DirectHops, m.Refolds, m.Syncs, m.SyncMS)
	fmt.Printf("  %-14s nodes %.2f µs an event, load process %.2f µs\n", "CPU", m.NodesCPU, m.LoadCPU)
	if s.costed {
		net := math.Round(1e6 / (m.NodesCPU + m.LoadCPU - generator))
		fmt.Printf("  %-14s %.0f events, without the generator's %.2f µs; %.0f with it; %.0f for nodes alone\n",
			"a CPU-second", net, generator, 1e6/(m.NodesCPU+m.LoadCPU), 1e6/m.NodesCPU)
		figure("events_per_cpu_s", net)
	}
	if s.costed && !r.FullSpeed {
		figure("peer_bytes", math.Round(m.PeerBytes))
		figure("direct_hops", m.DirectHops)
	}
}
