// Command finding times searches and summaries among a day's verdicts, and what they cost live traffic. Run it from the repository's root.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/kestrel"
	"rove.example/rove/internal/verify/load"
)

var (
	verdicts = flag.Int("verdicts", 10_000_000, "how many the cluster is filled with; one in 1,000 is violated")
	triggers = flag.Int("triggers", 1, "for each key; each gets five verdicts")
	rate     = flag.Float64("rate", 10_000, "live events a second")
	window   = flag.Duration("window", 10*time.Second, "the length of each of the six live runs")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	dir, err := os.MkdirTemp("", "finding")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	keys, began := *verdicts / *triggers / rulesPerTrigger, time.Now().Add(-24*time.Hour).Truncate(time.Minute)
	binary, err := buildBackdating(ctx, dir, began, keys)
	if err != nil {
		return err
	}
	cluster, err := local.Start(ctx, local.Options{Binary: binary, Dir: dir, Args: []string{"--trace-size=16MiB"}})
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := fill(ctx, cluster, keys); err != nil {
		return err
	}
	questions := questionsFor(cluster.Nodes[0].Client(), began, keys)
	fmt.Println("question                        first_ms median_ms slowest_ms")
	for _, q := range questions {
		var took []int64
		for range 5 {
			ms, err := q.time(ctx)
			if took = append(took, ms); err != nil {
				return err
			}
		}
		fmt.Printf("%-31s %8d %9d %10d\n", q.name, took[0], slices.Sorted(slices.Values(took))[2], slices.Max(took))
	}
	fmt.Println("asking   p50_ms   p99_ms answers slowest_ms")
	for round := range 6 {
		if err := runLive(ctx, cluster, round, questions[:len(questions)*(round%2)]); err != nil {
			return err
		}
	}
	return nil
}

type question struct {
	name string
	want int
	ask  func(context.Context) (verdicts, missing int, err error)
}

func (q question) time(ctx context.Context) (ms int64, err error) {
	began := time.Now()
	got, missing, err := q.ask(ctx)
	if err == nil && (got != q.want || missing != 0) {
		err = fmt.Errorf("%s: %d verdicts and not %d, without %d shards", q.name, got, q.want, missing)
	}
	return time.Since(began).Milliseconds(), err
}

func questionsFor(client *apiclient.Client, began time.Time, keys int) []question {
	page := func(f request.Filter) func(context.Context) (int, int, error) {
		return func(ctx context.Context) (int, int, error) {
			found, err := client.Search(ctx, f, "", 100)
			return len(found.Verdicts), found.ShardsMissing, err
		}
	}
	count := func(f request.Filter, by request.Grouping) func(context.Context) (int, int, error) {
		return func(ctx context.Context) (int, int, error) {
			s, err := client.Summary(ctx, f, by, 0)
			return int(s.Total.Satisfied + s.Total.Violated), s.ShardsMissing, err
		}
	}
	all := request.Filter{Entity: entity, Outcomes: verdict.AllOutcomes, Since: began.UnixMilli()}
	violated, earlier, none := all, all, all
	violated.Outcomes, earlier.Until, none.Rule = 1<<verdict.Violated, began.Add(12*time.Hour+time.Second).UnixMilli(), "none"
	earlierViolated := violated
	earlierViolated.Until = earlier.Until
	total, violations := keys**triggers*rulesPerTrigger, (keys+violatingOneIn-1)/violatingOneIn**triggers
	return []question{
		{"newest 100 violations", 100, page(violated)},
		{"100 violations 12 hours ago", 100, page(earlierViolated)},
		{"100 of all 12 hours ago", 100, page(earlier)},
		{"a search that finds nothing", 0, page(none)},
		{"violations by rule, cause, link", violations, count(violated, request.ByRule|request.ByCause|request.ByLink)},
		{"violations by minute", violations, count(violated, request.ByMinute)},
		{"all by rule", total, count(all, request.ByRule)},
		{"all by minute", total, count(all, request.ByMinute)},
	}
}

// runLive checks and times a load, while it asks one of the questions a second.
func runLive(ctx context.Context, cluster *local.Cluster, round int, questions []question) error {
	asking, stop := context.WithCancel(ctx)
	answers, slowest, failed := 0, int64(0), make(chan error)
	go func() {
		var err error
		for tick := time.Tick(time.Second); len(questions) > 0 && err == nil && asking.Err() == nil; <-tick {
			var ms int64
			ms, err = questions[answers%len(questions)].time(ctx)
			answers, slowest = answers+1, max(slowest, ms)
		}
		failed <- err
	}()
	w := kestrel.Default()
	w.Prefix, w.Seed, w.Rate, w.Live = fmt.Sprintf("live%d-", round), uint64(round), *rate, int(*rate)
	report, err := load.Run(ctx, load.Options{
		Workload: w, Cluster: apiclient.Config{URLs: cluster.URLs()},
		Via: load.Stream, Warmup: 2 * time.Second, Duration: *window, Settle: time.Minute, SkipHistory: true,
	})
	stop()
	if err = errors.Join(err, <-failed); err != nil {
		return err
	}
	if report.Faults() > 0 {
		return fmt.Errorf("the live run had faults: %+v", report.Verdicts)
	}
	fmt.Printf("%-6t %8.2f %8.2f %7d %10d\n", len(questions) > 0, report.ToVerdict.P50, report.ToVerdict.P99, answers, slowest)
	return nil
}
