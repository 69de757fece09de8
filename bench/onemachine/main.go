// Command onemachine measures a cluster of real nodes on this machine, with every verdict checked.
//
//	go run ./bench/onemachine [scenario ...]
//
// Its last line starts with RESULT, and holds each figure as name=value.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"rove.example/rove/bench/internal/measure"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/kestrel"
	"rove.example/rove/internal/verify/load"
)

type flags struct {
	Scenarios []string `arg:"" optional:"" help:"Any of ${scenarios}. The default is all of the first eight."`

	Nodes    int           `default:"5" help:"Node processes."`
	Duration time.Duration `default:"15s" help:"Each scenario's measured window. A burst takes 22 s."`
	Warmup   time.Duration `default:"3s" help:"Time under load before it."`
	Binary   string        `type:"existingfile" help:"The rove binary to measure, in place of a fresh build."`
	NodeArg  []string      `sep:"none" help:"An argument for every node, as in --node-arg=--shards=256."`
	NodeEnv  []string      `sep:"none" help:"NAME=VALUE for every node."`
	Holders  int           `help:"Let only this many nodes hold shards: five or more, since the founders must."`
	Profiles string        `type:"path" placeholder:"DIR" help:"Save the binary there, with pprof profiles of one node and of the load."`
	JSON     string        `type:"path" placeholder:"FILE" help:"Append each scenario's whole result to a file."`

	Rate       float64       `help:"Events a second, in place of each scenario's."`
	Via        load.Via      `enum:",client,http,stream" default:"" help:"The way to send, in place of each scenario's."`
	Live       int           `default:"80000" help:"Live parcels."`
	Processes  int           `default:"1000" help:"Emitting processes."`
	Skew       float64       `default:"0.8" help:"How unevenly depots are busy; 0 for evenly."`
	EventBytes int           `default:"600" help:"Mean size of an event."`
	OneRule    bool          `help:"Check release-order alone, as the peers do."`
	Seed       uint64        `default:"1" help:"Chooses the workload."`
	Window     int           `help:"Most unacknowledged events at full speed."`
	Lanes      int           `help:"Generating goroutines."`
	Tick       time.Duration `help:"How often due events are sent."`
	Linger     time.Duration `help:"How long the client library waits to fill a batch."`
}

func main() {
	var f flags
	var names []string
	for _, s := range scenarios {
		names = append(names, s.name)
	}
	command := kong.Parse(&f, kong.Vars{"scenarios": strings.Join(names, ", ")})
	if len(f.Scenarios) == 0 {
		f.Scenarios = names[:defaultScenarios]
	}
	for _, name := range f.Scenarios {
		if !slices.Contains(names, name) {
			command.Fatalf("there is no scenario %q: choose from %s", name, strings.Join(names, ", "))
		}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := f.run(ctx)
	stop()
	command.FatalIfErrorf(err)
}

func (f *flags) run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "onemachine")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if f.Profiles != "" {
		if dir = f.Profiles; os.MkdirAll(dir, 0o755) != nil {
			return fmt.Errorf("can't make the folder %s", dir)
		}
	}
	if f.Binary == "" {
		if f.Binary, err = measure.Build(ctx, dir); err != nil {
			return err
		}
	}

	var out summary
	var failures error
	for _, name := range f.Scenarios {
		s := scenarios[slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == name })]
		if failures = errors.Join(failures, f.measure(ctx, s, &out)); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	if failures != nil {
		fmt.Println(failures)
		return errors.New("not every scenario ran")
	}
	fmt.Printf("RESULT %s faults=%d\n", strings.Join(out.figures, " "), out.faults)
	if out.faults > 0 {
		return errors.New("some verdicts were bad, or some events were lost")
	}
	return nil
}

func (f *flags) measure(ctx context.Context, s scenario, out *summary) error {
	setup := f.setUp(s)
	result, err := measure.Run(ctx, setup)
	if err != nil {
		return err
	}
	// The same load with nothing sent shows the generator's share of this process's CPU.
	var generator float64
	if s.costed {
		setup.Load.Via, setup.Load.Warmup, setup.Load.Duration, setup.Profiles = load.Dry, time.Second/2, 2*time.Second, ""
		dry, err := measure.Run(ctx, setup)
		if err != nil {
			return err
		}
		generator = dry.LoadCPU
	}
	out.add(s, result, generator)
	if f.JSON == "" {
		return nil
	}
	file, err := os.OpenFile(f.JSON, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(result), file.Close())
}

func (f *flags) setUp(s scenario) measure.Scenario {
	w := kestrel.Default()
	w.Seed, w.Live, w.Processes, w.EventBytes, w.Rate = f.Seed, f.Live, f.Processes, f.EventBytes, s.rate
	w.Skew = f.Skew
	started := 0
	setup := measure.Scenario{
		Name: s.name, Profiles: f.Profiles,
		Cluster: local.Options{Binary: f.Binary, Nodes: f.Nodes, Args: f.NodeArg, Env: f.NodeEnv, Prepare: func(n *local.Node) error {
			if started++; f.Holders > 0 && started > f.Holders {
				n.Args = append(n.Args, "--no-shards")
			}
			return nil
		}},
		Load: load.Options{
			Workload: w, Via: s.via, FullSpeed: s.fullSpeed, Warmup: f.Warmup, Duration: f.Duration,
			Window: f.Window, Lanes: f.Lanes, Tick: f.Tick, Linger: f.Linger,
		},
	}
	if f.Rate > 0 {
		setup.Load.Workload.Rate = f.Rate
	}
	if f.Via != "" {
		setup.Load.Via = f.Via
	}
	if f.OneRule {
		setup.Load.Rules = kestrel.ReleaseOrderRules
	}
	if s.adjust != nil {
		s.adjust(&setup)
	}
	return setup
}
