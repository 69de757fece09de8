// Command collector compares migrating monitors with shipping raw events to each key's home.
//
//	go run ./bench/collector
//
// The collector is a yardstick, not a product. It has rove's HTTP interface,
// trace log, transport, store and monitor, and rove's durability: an event's
// effect is synced on two machines before it is acknowledged, and a verdict on
// three before it is published. It has no failover, recovery, timeouts or
// retention, and only its first node serves verdicts.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"rove.example/rove/bench/internal/measure"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/kestrel"
	"rove.example/rove/internal/verify/load"
)

func main() {
	var commands struct {
		Compare compareCmd `cmd:"" default:"withargs" help:"Run each system on each workload, and print a table."`
		Node    nodeCmd    `cmd:"" help:"Run one collector node."`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	command := kong.Parse(&commands, kong.BindTo(ctx, (*context.Context)(nil)))
	err := command.Run()
	stop()
	command.FatalIfErrorf(err)
}

type compareCmd struct {
	Systems []string `default:"rove,copy-events,copy-states" enum:"rove,copy-events,copy-states" help:"rove, or a collector whose homes copy events or states to their backups."`
	Sizes   []int    `default:"200,600,2000" help:"Event sizes, each with runs of 3."`
	Runs    []int    `default:"1,10,50" help:"Mean lengths of a run of scans, each with events of 600 bytes."`
	Cross   bool     `help:"Try every size with every run length."`

	ScanGap  time.Duration `help:"Time between the scans of a run (default: as between other events)."`
	Rate     float64       `default:"33000" help:"Events a second; 0 for full speed."`
	Live     int           `default:"20000" help:"Live parcels."`
	Via      load.Via      `default:"stream" enum:"client,http,stream" help:"How to send events."`
	Duration time.Duration `default:"8s" help:"Each run's measured window."`
	Binary   string        `type:"existingfile" help:"The rove binary to measure, in place of a fresh build."`
}

// Run prints a Markdown table, a row as each run ends.
func (c *compareCmd) Run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "collector")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if c.Binary == "" {
		if c.Binary, err = measure.Build(ctx, dir); err != nil {
			return err
		}
	}
	fmt.Println("| event bytes | run | system | events/s | p50 ms | p99 ms | nodes' CPU, µs an event | peer bytes an event | hops an event |")
	fmt.Println("|---|---|---|---|---|---|---|---|---|")
	for _, w := range c.workloads() {
		for _, system := range c.Systems {
			if err := c.row(ctx, w, system); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *compareCmd) workloads() []kestrel.Config {
	base := kestrel.Default()
	base.Live, base.ScanGap = c.Live, c.ScanGap
	if c.Rate > 0 {
		base.Rate = c.Rate
	}
	var all []kestrel.Config
	add := func(size, run int) {
		w := base
		w.EventBytes, w.RunLength = size, run
		all = append(all, w)
	}
	for _, size := range c.Sizes {
		add(size, base.RunLength)
	}
	sizes := []int{base.EventBytes}
	if c.Cross {
		sizes = c.Sizes
	}
	for _, size := range sizes {
		for _, run := range c.Runs {
			add(size, run)
		}
	}
	return all
}

func (c *compareCmd) row(ctx context.Context, w kestrel.Config, system string) error {
	cluster := local.Options{Binary: c.Binary}
	if system != "rove" {
		cluster = local.Options{Args: []string{"--mode", system}} // this program
	}
	m, err := measure.Run(ctx, measure.Scenario{Name: system, Cluster: cluster, Load: load.Options{
		Workload: w, Via: c.Via, FullSpeed: c.Rate == 0, Warmup: 2 * time.Second, Duration: c.Duration,
	}})
	if err != nil {
		return err
	}
	r, p50, p99 := m.Report, "-", "-"
	if r.Faults() > 0 {
		return fmt.Errorf("%s lost %d events, and its verdicts were %+v", system, r.Unacknowledged, r.Verdicts)
	}
	if r.ToVerdict != nil {
		p50, p99 = fmt.Sprintf("%.2f", r.ToVerdict.P50), fmt.Sprintf("%.2f", r.ToVerdict.P99)
	}
	fmt.Printf("| %d | %d | %s | %.0f | %s | %s | %.1f | %.0f | %.2f |\n", w.EventBytes, w.RunLength, system, r.Rate, p50, p99, m.NodesCPU, m.PeerBytes, m.Hops)
	return nil
}
