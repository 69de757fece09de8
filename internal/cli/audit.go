package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/verify/audit"
	"rove.example/rove/internal/verify/audit/fault"
	"rove.example/rove/internal/verify/audit/scenario"
)

// AuditCmd is `rove audit`.
type AuditCmd struct {
	Duration time.Duration `help:"How long the load runs (default 30s), or a scenario that has no natural end."`
	Rate     float64       `help:"Events a second (default 2000, or the scenario's own)."`
	Seed     uint64        `default:"1" help:"Seeds the workload and a scenario's choices."`

	Live           int           `group:"On a running cluster" help:"Parcels under way at once (default: half the rate)."`
	LibraryShare   float64       `group:"On a running cluster" default:"0.5" help:"The part of the parcels that goes through the client library, not HTTP."`
	BurstAt        time.Duration `group:"On a running cluster" help:"When a tenfold burst of 10 s draws 20,000 parcels to the first node (default: never)."`
	Allow          []string      `group:"On a running cluster" enum:"state-lost,data-lost,unacknowledged,over-marking" placeholder:"LOSS" help:"Losses that your faults can explain: ${enum}."`
	PendingTimeout time.Duration `group:"On a running cluster" default:"30s" help:"The nodes' --pending-timeout."`
	Retain         time.Duration `group:"On a running cluster" default:"24h" help:"The nodes' --retain."`
	Patience       time.Duration `group:"On a running cluster" default:"1m" help:"How long the cluster gets to recover after the load has stopped."`

	Scenario []string `group:"On a cluster of its own" placeholder:"NAME" help:"Scenarios to play, or all, or list."`
	Nodes    int      `group:"On a cluster of its own" help:"How many nodes, where a scenario does not need a certain number (default 5)."`
	Short    bool     `group:"On a cluster of its own" help:"Play the short forms, and judge no figures."`
	Dir      string   `group:"On a cluster of its own" type:"existingdir" help:"Where the nodes' data and logs go. They are kept if a scenario fails."`
	Connection
}

// Help is the long part of the command's help.
func (*AuditCmd) Help() string {
	return "The audit sends a made-up workload to the nodes that --url lists, records what comes back, and checks each promise. " +
		"It adds rules for the entity " + audit.DefaultEntity + ", and leaves the others as they are. Break the cluster meanwhile as you like.\n\n" +
		"With --scenario it starts a cluster on this machine and breaks that itself.\n\n" +
		"Exit 0: every promise held. 1: one did not, or a scenario missed a limit. 2: the audit could not run."
}

// Run audits a running cluster, or plays scenarios.
func (c *AuditCmd) Run(ctx context.Context, out *Output) error {
	switch {
	case c.Duration < 0 || c.Rate < 0 || min(c.PendingTimeout, c.Retain, c.Patience) <= 0:
		return errors.New("rates and durations must be above zero")
	case slices.Contains(c.Scenario, "list"):
		return listScenarios(out)
	case len(c.Scenario) > 0:
		return c.playScenarios(ctx, out)
	}
	a, err := audit.Start(ctx, c.config())
	if err != nil {
		return err
	}
	defer a.Close()
	duration := cmp.Or(c.Duration, 30*time.Second)
	out.Notef("The load runs for %s.", duration)
	a.StartLoad()
	a.Await(duration, func() bool {
		out.Progress("%.0f s, %d parcels", (a.Now() - a.LoadBegan).Seconds(), len(a.Histories()))
		return false
	})
	out.Notef("Checking the record.")
	report, err := a.Finish()
	if err != nil {
		return err
	}
	if err := printAudit(out, "", report); err != nil {
		return err
	}
	return unless(report.Held())
}

func (c *AuditCmd) config() audit.Config {
	rate := cmp.Or(c.Rate, 2000)
	config := audit.Config{
		Cluster: c.apiConfig(),
		Seed:    c.Seed, Rate: rate, Live: cmp.Or(c.Live, max(1, int(rate/2))), LibraryShare: c.LibraryShare,
		PendingTimeout: c.PendingTimeout, Retain: c.Retain, Patience: c.Patience,
		Tolerance: audit.Tolerance{
			StateLost: slices.Contains(c.Allow, "state-lost"), DataLost: slices.Contains(c.Allow, "data-lost"),
			Unacknowledged: slices.Contains(c.Allow, "unacknowledged"), OverMarking: slices.Contains(c.Allow, "over-marking"),
		},
	}
	if c.BurstAt > 0 {
		config.Burst = audit.Burst(c.BurstAt, 10*time.Second)
	}
	return config
}

// unless is the exit for bad news.
func unless(good bool) error {
	if good {
		return nil
	}
	return ExitError{Code: ExitFound}
}

func listScenarios(out *Output) error {
	table := out.Table("SCENARIO", "WHAT HAPPENS")
	for _, s := range scenario.All() {
		table.Row(s.Name, s.About)
	}
	return table.Flush()
}

func (c *AuditCmd) playScenarios(ctx context.Context, out *Output) error {
	scenarios := scenario.All()
	if !slices.Contains(c.Scenario, "all") {
		scenarios = nil
		for _, name := range c.Scenario {
			s, err := scenario.Find(name)
			if err != nil {
				return err
			}
			scenarios = append(scenarios, s)
		}
	}
	var failed, skipped []string
	for _, s := range scenarios {
		out.Notef("\n%s: %s", s.Name, s.About)
		options := scenario.Options{Dir: c.Dir, Seed: c.Seed, Short: c.Short, Rate: c.Rate, Duration: c.Duration, Nodes: c.Nodes}
		good, err := play(ctx, out, s, options, func(r *audit.Report) bool { return r.Held() && (c.Short || r.InTime()) })
		switch {
		case errors.Is(err, fault.ErrUnsupported) && len(scenarios) > 1:
			out.Notef("Skipped: %v", err)
			skipped = append(skipped, s.Name)
		case err != nil:
			return err
		case !good:
			failed = append(failed, s.Name)
		}
	}
	out.Notef("\nPassed: %d. Failed: %v. Skipped: %v.", len(scenarios)-len(failed)-len(skipped), failed, skipped)
	return unless(len(failed) == 0)
}

// play runs a scenario in a new directory under o.Dir, prints its report, and keeps the directory if that is not good.
func play(ctx context.Context, out *Output, s scenario.Scenario, o scenario.Options, isGood func(*audit.Report) bool) (good bool, err error) {
	if o.Dir, err = os.MkdirTemp(o.Dir, "rove-"+s.Name+"-"); err != nil {
		return false, err
	}
	o.Say = func(format string, args ...any) { out.Notef(time.Now().Format("15:04:05.000  ")+format, args...) }
	report, err := s.Run(ctx, o)
	if err == nil {
		good, err = isGood(report), printAudit(out, s.Name, report)
	}
	if good || ctx.Err() != nil || errors.Is(err, fault.ErrUnsupported) {
		return good, errors.Join(err, os.RemoveAll(o.Dir))
	}
	out.Notef("The nodes' logs are in %s.", o.Dir)
	return false, err
}

func printAudit(out *Output, name string, report *audit.Report) error {
	if !out.Terminal {
		return out.JSON(struct {
			Scenario string `json:"scenario,omitempty"`
			Held     bool   `json:"held"`
			*audit.Report
		}{name, report.Held(), report})
	}
	var verdicts []string
	for _, kind := range slices.Sorted(maps.Keys(report.Verdicts)) {
		verdicts = append(verdicts, fmt.Sprint(report.Verdicts[kind], " ", kind))
	}
	out.Printf("\n%d events for %d keys: %d acknowledged, %d dropped.\nVerdicts: %s.\n\n",
		report.Events, report.Keys, report.Acknowledged, report.Dropped, cmp.Or(strings.Join(verdicts, ", "), "none"))
	promises := out.Table("PROMISE", "CASES", "RESULT")
	for _, f := range report.Findings {
		promises.Row(f.Promise, f.Cases, f.Result())
	}
	err := promises.Flush()
	for _, f := range report.Findings {
		if f.Broken > 0 {
			out.Printf("\nBroken: %s\n  %s\n", f.Promise, strings.Join(f.Examples, "\n  "))
		}
	}
	out.Printf("\n")
	figures := out.Table("FIGURE", "VALUE", "LIMIT")
	for _, f := range report.Figures {
		if f.Missed {
			f.Limit += "  MISSED"
		}
		figures.Row(f.Name, f.Value, f.Limit)
	}
	return errors.Join(err, figures.Flush())
}
