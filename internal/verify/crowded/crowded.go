// Package crowded gives a test a processor that something else wants too.
package crowded

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Turn is how long the rival keeps the processor each time that it gets it.
const Turn = 2 * time.Millisecond

// Time returns how long some work takes on one processor, beside a rival that always wants it. Its test must not be parallel.
// A busy machine only adds to the result, so a test may rely on a lower bound.
func Time(work func()) time.Duration {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var rival sync.WaitGroup
	var over atomic.Bool
	defer rival.Wait()
	defer over.Store(true)
	rival.Go(func() {
		for !over.Load() {
			for began := time.Now(); time.Since(began) < Turn; {
				continue
			}
			runtime.Gosched()
		}
	})
	began := time.Now()
	work()
	return time.Since(began)
}
