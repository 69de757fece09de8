package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/codec"
	"rove.example/rove/internal/disk"
	"rove.example/rove/internal/machine"
	"rove.example/rove/internal/request"
	"rove.example/rove/internal/wire"
)

const (
	// maxInbox is how many bytes of frames may wait for the core before their readers do.
	maxInbox = 4 << 20
	// maxBacklog is how many bytes may wait for the disk before the node stops storing for others.
	maxBacklog = 128 << 20
)

// inputs is what waits for the core's next turn.
type inputs struct {
	frames  []byte // each behind its length
	batches []request.Batch
	calls   []func()
}

// inbox carries inputs from any goroutine to the core's.
type inbox struct {
	mu      sync.Mutex
	room    sync.Cond
	waiting inputs
	closed  bool
	synced  atomic.Uint64
	wake    chan struct{}
}

func newInbox() *inbox {
	in := &inbox{wake: make(chan struct{}, 1)}
	in.room.L = &in.mu
	return in
}

func (in *inbox) signal() {
	select {
	case in.wake <- struct{}{}:
	default:
	}
}

func (in *inbox) addFrame(frame []byte) {
	in.mu.Lock()
	for len(in.waiting.frames) > maxInbox && !in.closed {
		in.room.Wait()
	}
	if !in.closed {
		in.waiting.frames = codec.Bytes(in.waiting.frames, frame)
	}
	in.mu.Unlock()
	in.signal()
}

// addBatch reports false once the core has stopped.
func (in *inbox) addBatch(b request.Batch) bool {
	in.mu.Lock()
	open := !in.closed
	if open {
		in.waiting.batches = append(in.waiting.batches, b)
	}
	in.mu.Unlock()
	in.signal()
	return open
}

func (in *inbox) addCall(call func()) {
	in.mu.Lock()
	if !in.closed {
		in.waiting.calls = append(in.waiting.calls, call)
	}
	in.mu.Unlock()
	in.signal()
}

func (in *inbox) addSynced(through disk.Position) {
	in.synced.Store(uint64(through))
	in.signal()
}

// swap returns what waits, and keeps the buffers of the last turn for the next.
func (in *inbox) swap(used inputs) inputs {
	clear(used.batches)
	clear(used.calls)
	if cap(used.frames) > maxInbox/4 {
		used.frames = nil
	}
	in.mu.Lock()
	taken := in.waiting
	in.waiting = inputs{used.frames[:0], used.batches[:0], used.calls[:0]}
	in.mu.Unlock()
	in.room.Broadcast()
	return taken
}

func (in *inbox) close() {
	in.mu.Lock()
	in.closed = true
	in.mu.Unlock()
	in.room.Broadcast()
}

// loop runs the core until ctx ends or the node can't go on.
func (n *node) loop(ctx context.Context) error {
	defer n.inbox.close()
	ticker := time.NewTicker(machine.TickEvery)
	defer ticker.Stop()
	var in inputs
	var synced disk.Position
	for {
		tick := false
		select {
		case <-n.inbox.wake:
		case <-ticker.C:
			tick = true
		}
		in = n.inbox.swap(in)
		n.core.Advance(time.Since(n.began))
		if through := disk.Position(n.inbox.synced.Load()); through > synced {
			synced = through
			n.core.Synced(through)
		}
		n.feed(in)
		if tick {
			n.core.Tick()
		}
		n.core.Flush()
		n.store.Flush()
		if n.store.WantsCheckpoint() {
			n.core.PrepareCheckpoint()
			n.store.Checkpoint()
		}
		if tick || n.core.View() != n.Standing().View {
			n.publishStanding()
			if err := n.core.Control().Fatal(); err != nil || ctx.Err() != nil {
				return err
			}
		}
	}
}

func (n *node) feed(in inputs) {
	overloaded := n.store.Backlog() > maxBacklog
	for r := codec.NewReader(in.frames); r.Len() > 0; {
		frame := r.Bytes()
		if overloaded && frame[0] == wire.Data {
			continue
		}
		if err := n.core.Receive(frame); err != nil {
			n.complain.Do(func() { n.cfg.Log.Warn("refused a peer's message", "error", err) })
		}
	}
	for _, b := range in.batches {
		n.core.Submit(b)
	}
	for _, call := range in.calls {
		call()
	}
}
