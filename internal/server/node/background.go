package node

import (
	"context"
	"runtime"
	"time"

	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/sys/poll"
)

// lateAfter is how long an iteration may last before its long folds move to the background.
const lateAfter = 5 * time.Millisecond

// background is a host.Background. Its jobs share one processor.
type background struct {
	ctx            context.Context
	core           core.Timed
	poller         *poll.Poller
	processor      chan struct{}
	iterationBegan time.Time
}

// Late implements host.Background.
func (b *background) Late() bool { return time.Since(b.iterationBegan) > lateAfter }

// Run implements host.Background.
func (b *background) Run(work func(goOn func() bool), done func()) {
	go func() {
		b.processor <- struct{}{}
		work(b.yield)
		<-b.processor
		b.poller.Post(func() {
			b.core.Enter()
			done()
		})
	}()
}

func (b *background) yield() bool {
	<-b.processor
	runtime.Gosched()
	b.processor <- struct{}{}
	return b.ctx.Err() == nil
}

// aside runs work that can't pause, and so does not share a processor with the slow folds.
func (n *node) aside(work, done func()) {
	go func() {
		work()
		n.poller.Post(func() {
			n.core.Enter()
			done()
		})
	}()
}
