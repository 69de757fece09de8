// Command soak measures real nodes on this machine among millions of sleeping monitors, with every verdict checked.
//
//	go run ./bench/soak [--live 2000000] [step ...]
//	go run ./bench/soak --node-cores 3 --post 25 --duration 1m --share 0.8 --spare-last fill full full kill  # a death at 80% of the capacity
//	go run ./bench/soak --node-cores 3 --post 25 --duration 1m --share 2 fill full full calm                 # twice the capacity
//
// It prints a line for each step, and for each minute of a longer one.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"rove.example/rove/bench/internal/measure"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/kestrel"
	"rove.example/rove/internal/verify/load"
)

type bench struct {
	Steps []string `arg:"" enum:"fill,idle,calm,full,endless,due,restart,kill,pause,add,remove,soak" default:"fill,calm,full,due,restart,kill" help:"What to do, in order: ${enum}."`

	Binary    string        `type:"existingfile" help:"A rove binary to measure, in place of a fresh build."`
	Dir       string        `type:"path" help:"Keep the nodes' data there, so that a later run can leave out the fill. The nodes then take ports from 7701 and 7801 on."`
	Nodes     int           `default:"5" help:"Node processes."`
	NodeArg   []string      `sep:"none" help:"An argument for every node, as in --node-arg=--shards=256."`
	NodeCores int           `help:"Confine the nodes to so many cores, and the load to the others."`
	Pin       bool          `help:"Give each node one of those cores."`
	SpareLast bool          `help:"Send the last node no events, so that the figures of its kill or pause leave out how senders find another."`
	Post      int           `help:"The most events in a post, after the fill."`
	Live      int           `default:"2000000" help:"Sleeping monitors, and endless keys."`
	Rate      float64       `default:"3000" help:"Events a second."`
	Share     float64       `help:"After a full step, offer this share of its speed in place of --rate."`
	Duration  time.Duration `default:"10s" help:"The least length of a step."`
	Every     time.Duration `default:"1m" help:"How often a long step prints a line."`
	Due       int           `default:"1000000" help:"Deadlines that fall due together."`
	Lead      time.Duration `default:"20s" help:"The time for setting them."`
	Churn     time.Duration `default:"3m" help:"How long a soak rests between replacing two nodes."`
	Patience  time.Duration `default:"10m" help:"How long a step waits for all shards to have their copies again."`
	Profiles  string        `type:"existingdir" placeholder:"DIR" help:"Save there a pprof profile of the first node, for the first 3 s of each step."`

	cluster *local.Cluster
	drill   *load.Drill
	usage   *measure.Usage
	faults  int64
}

func main() {
	var b bench
	command := kong.Parse(&b)
	debug.SetGCPercent(load.GCPercent)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := b.run(ctx)
	stop()
	command.FatalIfErrorf(err)
}

func (b *bench) run(ctx context.Context) error {
	scratch, err := os.MkdirTemp("", "soak")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	if b.Binary == "" {
		if b.Binary, err = measure.Build(ctx, scratch); err != nil {
			return err
		}
	}
	options := local.Options{Binary: b.Binary, Dir: b.Dir, Nodes: b.Nodes, Args: append([]string{"--trace-size=32MiB"}, b.NodeArg...)}
	if b.Dir != "" {
		options.HTTPPort, options.PeerPort = 7701, 7801
	}
	if err := b.divideCores(&options); err != nil {
		return err
	}
	if b.cluster, err = local.Start(ctx, options); err != nil {
		return err
	}
	defer b.cluster.Close()
	urls := b.cluster.URLs()
	if b.SpareLast {
		urls = urls[:len(urls)-1]
	}
	b.drill, err = load.NewDrill(ctx, load.Options{Cluster: apiclient.Config{URLs: urls}, Workload: kestrel.Config{Live: b.Live, Seed: 1}, Settle: time.Minute})
	if err != nil {
		return err
	}
	defer b.drill.Close()
	b.usage = measure.WatchUsage(ctx, b.cluster)
	fmt.Println("step     seconds events_per_s   p50_ms   p99_ms   max_ms late_s node_us  cores rss_mib written_b  read_b disk_mb faults")
	for _, step := range b.Steps {
		if err := b.step(ctx, step); err != nil {
			return fmt.Errorf("%s: %w", step, err)
		}
	}
	if b.faults > 0 {
		return errors.New("some verdicts were bad")
	}
	return nil
}

func (b *bench) divideCores(options *local.Options) error {
	cores, started := measure.Cores(), 0
	if b.NodeCores <= 0 {
		return nil
	} else if b.NodeCores >= len(cores) {
		return fmt.Errorf("the nodes and the load need more than the %d cores that there are", len(cores))
	}
	options.Prepare = func(n *local.Node) error {
		own := cores[:b.NodeCores]
		if b.Pin {
			own = own[started%len(own):][:1]
		}
		n.Wrap, started = []string{"taskset", "-c", measure.CoreList(own)}, started+1
		return nil
	}
	return measure.MoveTo(cores[b.NodeCores:])
}

// show prints a lap, with the nodes' costs for each of its events.
func (b *bench) show(l load.Lap, cost measure.Cost) {
	events := float64(max(l.Events, 1))
	fmt.Printf("%-8s %7.1f %12.0f %8.2f %8.2f %8.1f %6.2f %7.0f %6.3f %7.0f %9.0f %7.0f %7.0f %6d\n", l.Name, l.Seconds, float64(l.Events)/l.Seconds,
		l.ToVerdict.P50, l.ToVerdict.P99, l.ToVerdict.Max, l.Late.Max/1000, 1e6*cost.CPU/events, cost.CPU/l.Seconds, cost.RSS, cost.Written/events, cost.Read/events, b.stored()/1e6, l.Faults())
	if b.faults += l.Faults(); l.Faults() > 0 {
		fmt.Printf("  %+v\n", l.Verdicts)
	}
}

// stored returns the bytes in all running nodes' folders.
func (b *bench) stored() (bytes float64) {
	for _, n := range b.cluster.All() {
		if n.Running() {
			bytes += float64(n.Stored())
		}
	}
	return bytes
}

// profile saves one, if that was asked for.
func (b *bench) profile(ctx context.Context, step string) {
	if b.Profiles == "" {
		return
	}
	data, err := b.cluster.All()[0].Client().Do(ctx, "GET", "/debug/pprof/profile?seconds=3", nil)
	if err = errors.Join(err, os.WriteFile(filepath.Join(b.Profiles, step+".pprof"), data, 0o644)); err != nil {
		fmt.Println("  no profile:", err)
	}
}
