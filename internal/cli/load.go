package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime/debug"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/verify/kestrel"
	"rove.example/rove/internal/verify/load"
)

// LoadCmd is `rove load`.
type LoadCmd struct {
	Connection
	LoadWorkload `group:"Workload"`

	Workload    string        `enum:"kestrel,sleeping,endless" default:"kestrel" group:"Workload" help:"Kestrel's parcels, sleeping monitors with open deadlines, or endless keys."`
	Filled      bool          `group:"Sleeping and endless workloads" help:"Wake the sleeping monitors that an earlier run with this --live and --seed made."`
	DueTogether int           `group:"Sleeping and endless workloads" placeholder:"N" help:"At the end, let so many deadlines fall due together."`
	Lead        time.Duration `default:"30s" group:"Sleeping and endless workloads" help:"The time for setting those deadlines."`
	ReportEvery time.Duration `default:"1m" group:"Sleeping and endless workloads" help:"How often to print a line."`

	Via          load.Via      `enum:"client,http,stream,dry" default:"client" help:"How to send events: client, http, stream or dry."`
	Duration     time.Duration `default:"30s" help:"Length of the measured window."`
	Warmup       time.Duration `default:"3s" help:"Time under load before the measured window."`
	FullSpeed    bool          `help:"Send as fast as events are acknowledged."`
	Window       int           `default:"32768" help:"Most unacknowledged events at full speed and while populating."`
	Tick         time.Duration `help:"How often due events are sent (default 250us, or 1ms for http)."`
	Linger       time.Duration `help:"How long the client library waits to fill a batch (default: its own)."`
	Lanes        int           `help:"Generating goroutines (default: by the rate)."`
	Calls        int           `default:"64" help:"Most batches under way for each machine, with http and stream. Each needs a connection."`
	Settle       time.Duration `default:"15s" help:"How long to wait for answers that have stopped coming."`
	OneRule      bool          `help:"Check release-order alone."`
	ReplaceRules bool          `help:"Replace the cluster's rules even if they are not the workload's."`

	Part        cluster.Part `default:"1/1" group:"Several load machines" placeholder:"I/N" help:"Send and check only part I of N of the parcels."`
	StartAt     time.Time    `group:"Several load machines" placeholder:"TIME" help:"Populate, then begin the warm-up at this RFC 3339 time."`
	SubscribeAt string       `group:"Several load machines" placeholder:"URL" help:"Read verdicts from this node, which need not be one that gets events."`
	WholeStream bool         `group:"Several load machines" help:"Read the verdicts of all parts, and not only of this one."`
	Merge       []string     `xor:"mode" group:"Several load machines" placeholder:"FILE" help:"Print the sum of the parts' JSON reports, and send nothing."`

	Conduct string `xor:"mode" group:"Load on each node's machine" placeholder:"ADDRESS" help:"Listen here for --machines machines, give each its timetable, and print the sum of their reports."`
	Readers int    `default:"64" group:"Load on each node's machine" help:"How many of those read and check a part of the verdicts."`
	Join    string `xor:"mode" group:"Load on each node's machine" placeholder:"ADDRESS" help:"Emit this machine's events to the node at --url, as the conductor at this address says."`

	Out        string `xor:"mode" group:"Without a cluster" placeholder:"FILE" help:"Write events to a file (- for standard output)."`
	Parcels    int    `default:"100000" group:"Without a cluster" help:"How many parcels --out writes."`
	PrintRules bool   `xor:"mode" group:"Without a cluster" help:"Print the workload's rules."`
}

// LoadWorkload holds the flags that shape the Kestrel workload.
type LoadWorkload struct {
	Shape      kestrel.Shape `enum:"returning,onward,deciding" default:"returning" help:"How parcels travel: returning to their hub, onward to new machines, or deciding something at most events."`
	Rate       float64       `default:"33000" help:"Events a second, over all parts."`
	Live       int           `default:"80000" help:"Live parcels, over all parts."`
	EventBytes int           `default:"600" help:"Mean size of an event as JSON."`
	RunLength  int           `default:"3" help:"Mean number of scans in a run at one depot."`
	ScanGap    time.Duration `help:"Time between the scans of a run (default: as between other events)."`
	BusyKeys   int           `default:"4" help:"Live parcels with about 5,000 events."`
	Processes  int           `default:"1000" help:"Emitting processes."`
	Lifetime   time.Duration `default:"10m" help:"How long a process runs before a new one replaces it; 0 for ever."`
	Skew       float64       `default:"0.8" help:"How unevenly depots are busy, as the exponent of Zipf's law; 0 for evenly."`
	Machines   int           `help:"Machines that the processes run on (default: one for each URL)."`
	Seed       uint64        `default:"1" help:"Chooses the workload."`
	Prefix     *string       `help:"Goes before every key (default: a new one for each run on a cluster)."`

	BurstFor      time.Duration `help:"Length of a burst at the first machine."`
	BurstAt       time.Duration `default:"5s" help:"When the burst begins, in the measured window."`
	BurstFactor   float64       `default:"10" help:"That machine's rate in the burst, as a multiple of the mean machine's."`
	BurstParcels  int           `default:"20000" help:"Live parcels that the burst draws there."`
	SharedWriters int           `help:"Machines that write one key at once."`
	SharedRate    float64       `default:"1000" help:"Events a second on that key."`
}

func (f *LoadWorkload) config(machines int, prefix string) kestrel.Config {
	c := kestrel.Default()
	c.Rate, c.Live, c.EventBytes, c.RunLength, c.ScanGap = f.Rate, f.Live, f.EventBytes, f.RunLength, f.ScanGap
	c.BusyKeys, c.Processes, c.Lifetime, c.Skew, c.Seed = f.BusyKeys, f.Processes, f.Lifetime, f.Skew, f.Seed
	c.Burst = kestrel.Burst{At: f.BurstAt, For: f.BurstFor, Factor: f.BurstFactor, Parcels: f.BurstParcels}
	c.Shared = kestrel.Shared{Writers: f.SharedWriters, Rate: f.SharedRate}
	c.Shape, c.Machines, c.Prefix = f.Shape, machines, prefix
	if f.Machines != 0 {
		c.Machines = f.Machines
	}
	if f.Prefix != nil {
		c.Prefix = *f.Prefix
	}
	return c
}

// Run runs the workload, or does what a flag asks instead.
func (c *LoadCmd) Run(ctx context.Context, out *Output) error {
	rules := kestrel.Rules
	if c.OneRule {
		rules = kestrel.ReleaseOrderRules
	}
	if c.Workload != "kestrel" {
		rules = load.DrillRules
	}
	if os.Getenv("GOGC") == "" {
		defer debug.SetGCPercent(debug.SetGCPercent(load.GCPercent))
	}
	var report *load.Report
	var err error
	switch {
	case c.PrintRules:
		_, err := io.WriteString(out.Stdout, rules)
		return err
	case c.Workload != "kestrel" && (c.Out != "" || len(c.Merge) > 0 || c.Conduct != "" || c.Join != ""):
		return errors.New("--out, --merge, --conduct and --join are only for the kestrel workload")
	case c.Workload != "kestrel":
		return c.drill(ctx, out)
	case c.Out != "":
		return c.writeFile(ctx, out)
	case c.Join != "":
		report, err = load.Join(ctx, c.Join, c.runOptions(out, rules))
		err = adviseOnRules(err)
	case c.Conduct != "":
		report, err = c.conduct(ctx, out, rules)
	case len(c.Merge) > 0:
		report, err = mergeLoadReports(out, c.Merge)
	default:
		report, err = c.drive(ctx, out, rules)
	}
	if err != nil {
		return err
	}
	out.EndProgress()
	if err := printLoadReport(out, report); err != nil {
		return err
	}
	if report.Faults() > 0 {
		return ExitError{Code: ExitFound}
	}
	return nil
}

func (c *LoadCmd) options() load.Options {
	return load.Options{
		Workload: c.config(len(c.URL), load.NewPrefix()), ReplaceRules: c.ReplaceRules,
		Cluster: c.apiConfig(), Via: c.Via,
		Warmup: c.Warmup, Duration: c.Duration, Settle: c.Settle,
		FullSpeed: c.FullSpeed, Window: c.Window, Tick: c.Tick, Linger: c.Linger, Lanes: c.Lanes, Calls: c.Calls,
		Part: c.Part, StartAt: c.StartAt, SubscribeAt: c.SubscribeAt, WholeStream: c.WholeStream, SkipHistory: c.Prefix == nil,
	}
}

func (c *LoadCmd) runOptions(out *Output, rules string) load.Options {
	o := c.options()
	o.Rules, o.OnSecond = rules, func(p load.Progress) {
		out.Progress("%s: %d events sent, %d acknowledged, %d verdicts", p.Phase, p.Emitted, p.Acked, p.Verdicts)
	}
	return o
}

func (c *LoadCmd) conduct(ctx context.Context, out *Output, rules string) (*load.Report, error) {
	if c.Machines < 1 {
		return nil, errors.New("--conduct needs --machines, which says how many will join")
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", c.Conduct)
	if err != nil {
		return nil, fmt.Errorf("--conduct: %w", err)
	}
	o := c.runOptions(out, rules)
	o.OnSecond = func(p load.Progress) { out.Progress("%s", p.Phase) }
	return load.Conduct(ctx, listener, o, c.Readers)
}

func (c *LoadCmd) drive(ctx context.Context, out *Output, rules string) (*load.Report, error) {
	report, err := load.Run(ctx, c.runOptions(out, rules))
	return report, adviseOnRules(err)
}

func adviseOnRules(err error) error {
	if errors.Is(err, load.ErrOtherRules) {
		return fmt.Errorf("%w: use another cluster, or pass --replace-rules", err)
	}
	return err
}

func (c *LoadCmd) writeFile(ctx context.Context, out *Output) (err error) {
	w, err := kestrel.New(c.config(kestrel.Default().Machines, ""))
	switch {
	case err != nil:
		return err
	case c.Parcels < 1:
		return fmt.Errorf("--parcels must be 1 or more, not %d", c.Parcels)
	}
	to := out.Stdout
	if c.Out != "-" {
		file, createErr := os.Create(c.Out)
		if createErr != nil {
			return createErr
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		to = file
	}
	events, err := load.WriteEvents(ctx, to, w, c.Parcels, func(events int) { out.Progress("%d events written", events) })
	if err == nil {
		out.Notef("wrote %d events of %d parcels", events, c.Parcels)
	}
	return err
}

func mergeLoadReports(out *Output, paths []string) (*load.Report, error) {
	sum := &load.Report{}
	for _, path := range paths {
		in, err := out.OpenInput(path)
		if err != nil {
			return nil, err
		}
		for decoder := json.NewDecoder(in); err == nil; {
			var part load.Report
			if err = decoder.Decode(&part); err == nil {
				err = sum.Merge(&part)
			}
		}
		in.Close()
		if !errors.Is(err, io.EOF) {
			return nil, in.Wrap(err)
		}
	}
	if sum.Parts == 0 {
		return nil, errors.New("there is no report to merge")
	}
	return sum, nil
}

func printLoadReport(out *Output, r *load.Report) error {
	if !out.Terminal {
		return out.JSON(r)
	}
	v, a := r.Verdicts, r.ArrivalOrder
	out.Printf("%d events in %.1f s via %s: %.0f a second, with at least %d live parcels\n", r.Events, r.Seconds, r.Via, r.Rate, r.Live)
	out.Printf("%d verdicts expected, %d of them violations: %d wrong, %d missing, %d doubled, %d inconclusive\n",
		v.Expected, v.Violations, v.Wrong, v.Missing, v.Doubled, v.Inconclusive)
	for _, example := range v.Examples {
		out.Printf("  %s\n", Text(example))
	}
	out.Printf("checking %d releases in arrival order would raise %d false alarms and miss %d violations\n", a.Releases, a.FalseAlarms, a.Missed)
	out.Printf("%d events never acknowledged; at most %d waiting; longest stall %.1f ms\n", r.Unacknowledged, r.PeakBacklog, r.LongestStall)
	if r.ClockError != nil {
		out.Printf("each machine's clock was set to within %.2f ms\n", *r.ClockError)
	}
	if r.BurstDrained != nil {
		out.Printf("the burst was drained %.0f ms after its end\n", *r.BurstDrained)
	}
	out.Printf("\n")
	table := out.Table("MILLISECONDS", "COUNT", "P50", "P99", "P99.9", "MAX")
	row := func(name string, l *load.Latency) {
		if l != nil {
			table.Row(name, l.Count, l.P50, l.P99, l.P999, l.Max)
		}
	}
	row("to verdict", r.ToVerdict)
	row("  hot keys", r.Hot)
	row("  other keys", r.Others)
	row("  before the burst", r.BeforeBurst)
	row("to acknowledgement", r.ToAck)
	row("generator's lateness", r.Pacing)
	return table.Flush()
}
