package sim

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"rove.example/rove/internal/verify/short"
)

var (
	firstSeed   = flag.Uint64("seed", 1, "the first seed")
	seeds       = flag.Uint64("seeds", 450, "how many seeds to run; a single one is logged")
	maxFailures = flag.Uint64("failures", 20, "stop after this many seeds have failed")
)

func TestRandomFaults(t *testing.T) {
	eachSeed(t, *seeds, func(seed uint64) error { return RunSeed(seed, seedLog()) })
}

// seedLog is where a single seed's run is logged.
func seedLog() io.Writer {
	if *seeds == 1 {
		return os.Stdout
	}
	return nil
}

// eachSeed runs so many seeds, on all processors.
func eachSeed(t *testing.T, count uint64, run func(seed uint64) error) {
	defer debug.SetGCPercent(debug.SetGCPercent(800)) // the heap is small, so the collector would never rest
	var next, failures atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < count && failures.Load() < *maxFailures; i = next.Add(1) - 1 {
				if err := surviving(run, *firstSeed+i); err != nil {
					failures.Add(1)
					t.Error(err)
				}
			}
		})
	}
	workers.Wait()
}

// surviving turns a node's panic into the failure of its seed.
func surviving(run func(seed uint64) error, seed uint64) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("seed %d panics: %v\n%s", seed, cause, debug.Stack())
		}
	}()
	return run(seed)
}

func TestRandomFaultsOnFiles(t *testing.T) {
	eachSeed(t, max(1, *seeds/6), func(seed uint64) error { return RunSeed(13*(100+seed)+fileSeeds, seedLog()) })
}

func TestSeedReplaysIdentically(t *testing.T) {
	t.Parallel()
	for seed := range short.Or[uint64](2, 12) {
		var first, second strings.Builder
		if err := errors.Join(RunSeed(seed, &first), RunSeed(seed, &second)); err != nil {
			t.Fatal(err)
		}
		if first.String() != second.String() || !strings.Contains(first.String(), "digest") {
			t.Errorf("seed %d gave two different runs", seed)
		}
	}
}
