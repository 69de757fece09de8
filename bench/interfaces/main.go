// Command interfaces times the commands and the reading calls on generated rules and events that are not Kestrel's.
// It fails unless the cluster lists the verdicts that `rove check` gives.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"rove.example/rove/bench/internal/measure"
	"rove.example/rove/internal/tools/local"
)

func main() {
	var b bench
	flag.StringVar(&b.binary, "binary", "./rove", "the program to time")
	flag.Uint64Var(&b.seed, "seed", 1, "of the input")
	flag.IntVar(&b.entities, "entities", 100, "entities")
	flag.IntVar(&b.rules, "rules", 10, "rules of each entity")
	flag.IntVar(&b.events, "events", 1_000_000, "events")
	flag.IntVar(&b.alive, "live", 20_000, "keys that are live at a time")
	flag.Parse()
	if err := b.run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

type bench struct {
	shape
	binary  string
	cluster *local.Cluster
	keys    []key
}

func (b *bench) run(ctx context.Context) (err error) {
	if b.cluster, err = local.Start(ctx, local.Options{Binary: b.binary}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.cluster.Close()) }()
	var lines, checked, listed, violations []byte
	lines, b.keys = b.eventsFile()
	rules, events := filepath.Join(b.cluster.Dir(), "rules.yaml"), filepath.Join(b.cluster.Dir(), "events.jsonl")
	if err := errors.Join(os.WriteFile(rules, b.rulesFile(), 0o600), os.WriteFile(events, lines, 0o600), b.cluster.WaitHealthy(ctx)); err != nil {
		return err
	}
	usage := measure.WatchUsage(ctx, b.cluster)
	for _, step := range []struct {
		name string
		do   func(context.Context) error
	}{
		{"check", b.command(&checked, "check", "--rules", rules, events)},
		{"rules put", b.command(new([]byte), "rules", "put", rules)},
		{"emit", b.command(new([]byte), "emit", events)},
		{"all verdicts", b.command(&listed, "verdicts")},
		{"violations", b.command(&violations, "verdicts", "--outcome", "violated")},
		{"newest 100", b.command(new([]byte), "verdicts", "-n", "100")},
		{"newest of a rare rule", b.command(new([]byte), "verdicts", "-n", "100", "--entity", fmt.Sprint("thing", b.entities-1), "--rule", "r0")},
		{"rules", b.command(new([]byte), "rules")},
		{"1,000 lookups in turn", b.lookups(1, 1000)},
		{"32,000, 32 at once", b.lookups(32, 1000)},
		{"explain", b.command(new([]byte), "explain", fmt.Sprint("thing", b.keys[0].entity), fmt.Sprint("K", b.keys[0].number))},
	} {
		usage.Take()
		began := time.Now()
		if err := step.do(ctx); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
		fmt.Printf("%-22s %7.2f s, nodes' CPU %6.2f s\n", step.name, time.Since(began).Seconds(), usage.Take().CPU)
	}
	return compare(checked, listed, violations)
}

// command takes exit code 1, which says that there are violations, for success.
func (b *bench) command(out *[]byte, args ...string) func(context.Context) error {
	return func(ctx context.Context) (err error) {
		cmd := exec.CommandContext(ctx, b.binary, args...)
		cmd.Env = append(os.Environ(), "ROVE_URL="+b.cluster.URLs()[0])
		*out, err = cmd.Output()
		if exit, ended := errors.AsType[*exec.ExitError](err); ended && exit.ExitCode() == 1 {
			return nil
		} else if ended {
			return fmt.Errorf("%w: %s", err, exit.Stderr)
		}
		return err
	}
}

func (b *bench) lookups(callers, each int) func(context.Context) error {
	return func(ctx context.Context) error {
		var all errgroup.Group
		for caller := range callers {
			all.Go(func() (err error) {
				client := b.cluster.Nodes[caller%len(b.cluster.Nodes)].Client()
				for i := 0; i < each && err == nil; i++ {
					k := b.keys[(caller*each+i)%len(b.keys)]
					_, err = client.Monitor(ctx, fmt.Sprint("thing", k.entity), fmt.Sprint("K", k.number))
				}
				return err
			})
		}
		return all.Wait()
	}
}

type judged struct{ ID, Outcome string }

func tally(lines []byte, outcome string) (map[judged]int, error) {
	counts := map[judged]int{}
	for line := range bytes.Lines(lines) {
		var v judged
		if err := json.Unmarshal(line, &v); err != nil {
			return nil, err
		}
		if outcome == "" || v.Outcome == outcome {
			counts[v]++
		}
	}
	return counts, nil
}

func compare(checked, listed, violations []byte) error {
	for outcome, lines := range map[string][]byte{"": listed, "violated": violations} {
		want, wantErr := tally(checked, outcome)
		got, gotErr := tally(lines, "")
		if err := errors.Join(wantErr, gotErr); err != nil {
			return err
		}
		if !maps.Equal(got, want) || len(checked) == 0 {
			return fmt.Errorf("the cluster lists %d verdicts, and they differ from the file's %d", len(got), len(want))
		}
	}
	fmt.Printf("All %d verdicts were right.\n", bytes.Count(listed, []byte("\n")))
	return nil
}
