package node

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/host"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/storage/spill"
	"rove.example/rove/internal/sys/poll"
)

// maxBacklog is how many bytes may wait for the disk before the node stops storing for others.
const maxBacklog = 128 << 20

// loops counts the nodes that run in this process. If their loops kept all its processors, nothing else would get one.
var loops atomic.Int32

// loop runs the core on the poller's goroutine, until ctx ends or the node can't go on.
// In each iteration the poller gives it frames from peers, events from streams, and posted calls.
func (n *node) loop(ctx context.Context) error {
	defer n.inbox.close()
	n.runner.run(n.cfg.Lanes, n.poller.Wake)
	defer n.runner.stop()
	slow := &background{ctx: ctx, core: n.core, poller: n.poller, processor: make(chan struct{}, 1)}
	n.core.Enter().UseBackground(slow)
	spilled := spill.New(n.cfg.Dir)
	n.core.Enter().UseShelves(func() host.Shelf { return spilled.Region() })
	begin := func() { slow.iterationBegan = time.Now() }
	// A core that kept the only processor would make each sync wait for the scheduler to take it away.
	dedicated := runtime.GOMAXPROCS(0) > 2*int(loops.Add(1))
	defer loops.Add(-1)
	spare := runtime.GOMAXPROCS(0) >= processors && runtime.NumCPU() >= spareCores
	waking := new(waking)
	end := func(tick bool) error { return n.endIteration(tick, waking) }
	return n.poller.Run(ctx, poll.Loop{Begin: begin, End: end, Tick: env.TickEvery, Dedicated: dedicated, Spare: spare, Pause: n.pause, Doze: n.doze})
}

func (n *node) pause(began time.Time) (rest, due time.Duration) {
	p, now := n.core.Peek().Pause(began.Sub(n.began)), time.Since(n.began)
	return p.Rest - now, p.Due - now
}

func (n *node) doze() (wait time.Duration, dozes bool) {
	until, dozes := n.core.Peek().Doze()
	return until - time.Since(n.began), dozes
}

// send is silent once the disk has failed. A block that could not be read looks like no
// entry, and in the moment before the process ends a peer must not store what the core made of that.
func (n *node) send(addr string, frame []byte) {
	switch {
	case n.store.Failed():
	case frame[0] == peerproto.Control: // a heartbeat that waits behind a large state gets a node declared down
		n.peers.SendUrgent(addr, frame)
	default:
		n.peers.Send(addr, frame)
	}
}

func (n *node) deliver(frame []byte) {
	switch {
	case len(frame) > 0 && frame[0] == peerproto.Ask:
		n.receiveAsk(frame[1:])
	case len(frame) > 0 && frame[0] != peerproto.Control && n.store.Backlog() > maxBacklog:
		n.framesUnread++
	default:
		if err := n.core.Enter().Receive(frame); err != nil {
			n.complain.Do(func() { n.cfg.Log.Warn("refused a peer's message", "error", err) })
		}
	}
}

// submitWaiting gives the core the events that have come, unless they may be stale.
func (n *node) submitWaiting(w *waking) {
	view := n.core.Peek().View()
	batches, woke := w.take(&n.inbox, time.Now)
	if woke && view != nil && w.outlasted(view.SendersRetention()) {
		n.core.Enter().RefuseOld()
	}
	for _, b := range batches {
		core := n.core.Enter()
		if b.Age = n.ageOf(b.Arrived); view != nil && w.stale(b.Events, &view.Settings) {
			core.Refuse(b)
		} else {
			core.Submit(b)
		}
	}
}

// ageOf goes by the core's own reading of the clock, since a pause could come between that and any other.
func (n *node) ageOf(arrived time.Time) time.Duration {
	if arrived.IsZero() {
		return 0
	}
	return n.core.Peek().ProcessTime() - arrived.Sub(n.began)
}

func (n *node) endIteration(tick bool, waking *waking) error {
	n.submitWaiting(waking)
	if through := disk.Position(n.inbox.synced.Load()); through > n.inbox.reported {
		n.inbox.reported = through
		n.core.Enter().Synced(through)
	}
	if tick {
		n.core.Enter().Tick()
		n.detours.Store(n.core.Peek().Router().Detours() > 0)
		n.store.Pace(n.core.Peek().Strain())
		n.reviewLanes()
		period, at := n.core.Peek().NextBeat()
		n.tickCallers(period, n.began.Add(at))
		n.tickHealth()
	}
	if tick && n.spread { // a tick is a meeting
		n.checkpoint()
	}
	if n.inbox.fetched.Load() != 0 {
		n.core.Peek().Fetched(n.inbox.fetched.Swap(0))
	}
	n.core.Enter().Flush(n.store.Flush)
	if !n.spread {
		n.checkpoint()
	}
	if tick || n.core.Peek().View() != n.Standing().View {
		n.publishStanding()
		return n.core.Peek().Control().Fatal()
	}
	return nil
}

// checkpoint begins one if it is due. No lane may be away.
func (n *node) checkpoint() {
	if n.store.WantsCheckpoint() {
		n.core.Enter().PrepareCheckpoint()
		n.store.Checkpoint()
	}
}
