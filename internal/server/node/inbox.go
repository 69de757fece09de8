package node

import (
	"sync"
	"sync/atomic"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/sys/poll"
)

// inbox carries events and syncs from any goroutine to the core's next iteration.
type inbox struct {
	poller  *poll.Poller
	synced  atomic.Uint64
	fetched atomic.Uint64 // has a bit for each lane whose disk has something to report

	mu      sync.Mutex
	batches []request.Batch
	closed  bool

	// These belong to the core's goroutine.
	taken    []request.Batch
	reported disk.Position
}

// addBatch reports false once the core has stopped.
func (in *inbox) addBatch(b request.Batch) bool {
	in.mu.Lock()
	open := !in.closed
	if open {
		in.batches = append(in.batches, b)
	}
	in.mu.Unlock()
	in.poller.Wake()
	return open
}

func (in *inbox) addSynced(through disk.Position) {
	in.synced.Store(uint64(through))
	in.poller.Wake()
}

// takeBatches returns what waits, valid until the next call.
func (in *inbox) takeBatches() []request.Batch {
	clear(in.taken)
	in.mu.Lock()
	defer in.mu.Unlock()
	in.taken, in.batches = in.batches, in.taken[:0]
	return in.taken
}

func (in *inbox) close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
}
