package node

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/protocol/core"
)

// runner is a core.Runner with a goroutine for each lane.
type runner struct {
	wake    func() // the loop
	workers []worker
	running sync.WaitGroup
	worked  atomic.Int64 // nanoseconds, in all turns
}

type worker struct {
	turns chan func()
	began time.Time
}

// run starts the goroutines.
func (r *runner) run(lanes int, wake func()) {
	r.wake, r.workers = wake, make([]worker, lanes)
	for i := range r.workers {
		w := &r.workers[i]
		w.turns = make(chan func(), 1)
		go func() {
			for turn := range w.turns {
				w.began = time.Now()
				turn()
				r.worked.Add(int64(time.Since(w.began)))
				r.running.Done()
				r.wake()
			}
		}()
	}
}

// stop ends the goroutines, after their turns.
func (r *runner) stop() {
	r.Wait()
	for i := range r.workers {
		close(r.workers[i].turns)
	}
}

// Start implements core.Runner.
func (r *runner) Start(lane int, turn func()) {
	r.running.Add(1)
	r.workers[lane].turns <- turn
}

// Wait implements core.Runner.
func (r *runner) Wait() { r.running.Wait() }

// Late implements core.Runner.
func (r *runner) Late(lane int) bool { return time.Since(r.workers[lane].began) > lateAfter }

func newRand() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

// coreLanes pairs the core's lanes with the store's.
func (n *node) coreLanes() (lanes []core.Lane) {
	for number, tables := range n.store.Lanes() {
		tables.OnFetched(func() {
			n.inbox.fetched.Or(1 << number)
			n.poller.Wake()
		})
		lanes = append(lanes, core.Lane{Disk: tables, Rand: newRand()})
	}
	return lanes
}
