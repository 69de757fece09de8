// Command emit measures how long the client library's Emit takes, while the
// client's only node is up, frozen and dead.
//
//	go build -o rove ./cmd/rove && go run ./bench/emit -rove ./rove
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"rove.example/rove/client"
	"rove.example/rove/internal/local"
)

const rules = `entity: parcel
ends: [delivered]
rules:
  - name: loaded-first
    when: delivered
    require: loaded
`

// life is what one process emits for each parcel, with one context.
var life = []string{"unloaded", "scanned", "loaded", "delivered"}

var (
	binary   = flag.String("rove", "./rove", "the rove executable")
	rate     = flag.Int("rate", 50_000, "events a second, from all goroutines together")
	duration = flag.Duration("for", 10*time.Second, "length of each run")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	cluster, err := local.Start(ctx, local.Options{Binary: *binary, Nodes: 3})
	if err != nil {
		return err
	}
	defer cluster.Close()
	node := cluster.Nodes[0]
	if _, err := node.Client().PutRules(ctx, []byte(rules)); err != nil {
		return err
	}
	fmt.Println("| node | goroutines | p50 | p99 | p99.99 | max | emitted | dropped | evicted |\n|---|---|---|---|---|---|---|---|---|")
	for _, state := range []struct {
		name  string
		enter func() error
	}{
		{"up", func() error { return nil }},
		{"frozen", func() error { return node.Signal(syscall.SIGSTOP) }},
		{"dead", func() error { node.Kill(); return nil }},
	} {
		if err := state.enter(); err != nil {
			return err
		}
		for _, goroutines := range []int{1, 64} {
			if err := measure(ctx, node.URL, state.name, goroutines); err != nil {
				return err
			}
		}
	}
	return nil
}

// measure prints one row of the table, for a client with the default options.
func measure(ctx context.Context, url, state string, goroutines int) error {
	c, err := client.New(client.Options{Name: "depot", Nodes: []string{url}})
	if err != nil {
		return err
	}
	parts := make([]*hdrhistogram.Histogram, goroutines)
	var wg sync.WaitGroup
	for g := range parts {
		parts[g] = hdrhistogram.New(1, int64(time.Minute), 2)
		wg.Go(func() { emit(ctx, c, fmt.Sprintf("%s-%d-%d-", state, goroutines, g), *rate/goroutines, parts[g]) })
	}
	wg.Wait()
	all, stats := parts[0], c.Stats()
	for _, part := range parts[1:] {
		all.Merge(part)
	}
	at := func(percentile float64) time.Duration { return time.Duration(all.ValueAtPercentile(percentile)) }
	fmt.Printf("| %s | %d | %v | %v | %v | %v | %d | %d | %d |\n", state, goroutines, at(50), at(99), at(99.99), at(100), stats.Emitted, stats.Dropped, stats.Evicted)
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_ = c.Close(ctx) // it cannot flush to a node that is not up
	return nil
}

// emit sends events of about 600 bytes at a steady rate. Each time includes one reading of the clock.
func emit(ctx context.Context, c *client.Client, prefix string, perSecond int, times *hdrhistogram.Histogram) {
	note, start := strings.Repeat("x", 450), time.Now()
	for n := 0; time.Since(start) < *duration; {
		time.Sleep(time.Until(start.Add(time.Duration(n) * time.Second / time.Duration(max(perSecond, 1)))))
		flow, key := ctx, prefix+strconv.Itoa(n)
		for _, eventType := range life {
			before := time.Since(start)
			flow = c.Emit(flow, "parcel", key, eventType, client.Int("grams", n), client.String("depot", "Leeds"), client.String("note", note))
			_ = times.RecordValue(int64(time.Since(start) - before)) // fails only past a minute
			n++
		}
	}
}
