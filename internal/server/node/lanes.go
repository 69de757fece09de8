package node

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/sys/bell"
)

// runner is a core.Runner with a goroutine for each lane. Those wait for bells, since a channel would wake several threads for each turn.
type runner struct {
	workers []worker
	running sync.WaitGroup // the turns
	ended   sync.WaitGroup // the goroutines
	worked  atomic.Int64   // nanoseconds, in all turns
}

type worker struct {
	bell  *bell.Bell
	turn  func() // nil ends the goroutine
	began time.Time
}

// run starts the goroutines, unless they are running. They call wake after each turn.
func (r *runner) run(lanes int, wake func()) {
	if r.workers != nil {
		return
	}
	r.workers = make([]worker, lanes)
	for i := range r.workers {
		w := &r.workers[i]
		w.bell = bell.New()
		r.ended.Go(func() { r.serve(w, wake) })
	}
}

func (r *runner) serve(w *worker, wake func()) {
	for w.bell.Wait(0); w.turn != nil; w.bell.Wait(0) {
		w.began = time.Now()
		w.turn()
		r.worked.Add(int64(time.Since(w.began)))
		r.running.Done()
		wake()
	}
}

// stop ends the goroutines, after their turns.
func (r *runner) stop() {
	r.Wait()
	for i := range r.workers {
		r.workers[i].turn = nil
		r.workers[i].bell.Ring()
	}
	r.ended.Wait()
}

// Start implements core.Runner.
func (r *runner) Start(lane int, turn func()) {
	r.running.Add(1)
	r.workers[lane].turn = turn
	r.workers[lane].bell.Ring()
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
