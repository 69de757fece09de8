// Command emit measures how long the client library's Emit takes, while the
// client's only node is up, frozen and dead. Beside it is the tail of a control: a
// microsecond of arithmetic between the same calls, which only the machine and the runtime can delay.
//
//	go build -o rove ./cmd/rove && go run ./bench/emit -rove ./rove
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"rove.example/rove/client"
	"rove.example/rove/internal/tools/local"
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
	spool    = flag.String("spool", "", "the directory for the rings, or off; by default a temporary one in /dev/shm")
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
	if *spool == "" { // the rings of the runs with no node would stay for the next cluster
		if *spool, err = os.MkdirTemp("/dev/shm", "rove-bench-"); err != nil {
			return err
		}
		defer os.RemoveAll(*spool)
	}
	fmt.Println("| node | goroutines | p50 | p99 | p99.99 | max | over 1 ms | control p99.99 | control over 1 ms | emitted | dropped | evicted | CPU an event |\n|---|---|---|---|---|---|---|---|---|---|---|---|---|")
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
	c, err := client.New(client.Options{Name: "depot", Nodes: []string{url}, Spool: *spool, OnError: func(error) {}}) // the table counts the drops
	if err != nil {
		return err
	}
	before := cpuTime()
	parts := make([]times, goroutines)
	var wg sync.WaitGroup
	for g := range parts {
		parts[g] = times{newHistogram(), newHistogram()}
		wg.Go(func() { emit(ctx, c, fmt.Sprintf("%s-%d-%d-", state, goroutines, g), *rate/goroutines, parts[g]) })
	}
	wg.Wait()
	all, stats := parts[0], c.Stats()
	for _, part := range parts[1:] {
		all.emit.Merge(part.emit.Histogram)
		all.control.Merge(part.control.Histogram)
	}
	fmt.Printf("| %s | %d | %v | %v | %v | %v | %d | %v | %d | %d | %d | %d | %v |\n", state, goroutines,
		all.emit.at(50), all.emit.at(99), all.emit.at(99.99), all.emit.at(100), all.emit.slow(),
		all.control.at(99.99), all.control.slow(), stats.Emitted, stats.Dropped, stats.Evicted,
		(cpuTime()-before)/time.Duration(stats.Emitted))
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_ = c.Close(ctx) // it cannot flush to a node that is not up
	return nil
}

// cpuTime is that of the whole process: the client, and also the control and the pacing.
func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// emit sends events of about 600 bytes at a steady rate. Each time includes one reading of the clock.
func emit(ctx context.Context, c *client.Client, prefix string, perSecond int, took times) {
	note, start := strings.Repeat("x", 450), time.Now()
	var sum uint64
	for n := 0; time.Since(start) < *duration; {
		time.Sleep(time.Until(start.Add(time.Duration(n) * time.Second / time.Duration(max(perSecond, 1)))))
		flow, key := ctx, prefix+strconv.Itoa(n)
		for _, eventType := range life {
			before := time.Since(start)
			flow = c.Emit(flow, "parcel", key, eventType, client.Int("grams", n), client.String("depot", "Leeds"), client.String("note", note))
			between := time.Since(start)
			sum = control(sum)
			after := time.Since(start)
			took.emit.add(between - before)
			took.control.add(after - between)
			n++
		}
	}
}

// control takes about as long as Emit, and so is as likely to lose its processor. An empty function would not be.
//
//go:noinline
func control(sum uint64) uint64 {
	for i := range uint64(800) {
		sum = sum*0x9e3779b97f4a7c15 + i
	}
	return sum
}

// times is what one goroutine measures.
type times struct{ emit, control histogram }

type histogram struct{ *hdrhistogram.Histogram }

func newHistogram() histogram { return histogram{hdrhistogram.New(1, int64(time.Minute), 2)} }

func (h histogram) add(d time.Duration) { _ = h.RecordValue(int64(d)) } // fails only past a minute

func (h histogram) at(percentile float64) time.Duration {
	return time.Duration(h.ValueAtPercentile(percentile))
}

// slow counts the times over a millisecond.
func (h histogram) slow() (count int64) {
	for _, bar := range h.Distribution() {
		if bar.From >= int64(time.Millisecond) {
			count += bar.Count
		}
	}
	return count
}
