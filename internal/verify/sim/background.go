package sim

import (
	"time"

	"rove.example/rove/internal/protocol/core"
)

// background is a host.Background for one process. Its iterations are late at random.
type background struct {
	node *Node
	core *core.Core
}

// Late implements host.Background.
func (b background) Late() bool { return b.node.luck.turns.chance(b.node.world.LateIterations) }

// Run implements host.Background. A few jobs outlast their senders' patience.
func (b background) Run(work func(goOn func() bool), done func()) {
	n, w := b.node, b.node.world
	longest := pick(n.luck.turns.Rand, time.Millisecond, 20*time.Millisecond, 300*time.Millisecond)
	if n.luck.turns.chance(0.01) {
		longest = clientTimeout
	}
	w.Notef("%s folds in the background", n.Name)
	w.After(n.luck.turns.between(0, longest), func() {
		if n.Core == b.core {
			work(func() bool { return true })
			n.input(done)
		}
	})
}

// aside compiles rules. That is slow in a world with late iterations.
func (n *Node) aside(work, done func()) {
	w, process := n.world, n.Core
	var takes time.Duration
	if w.LateIterations > 0 {
		takes = n.luck.turns.between(0, 500*time.Millisecond)
	}
	w.After(takes, func() {
		if n.Core == process {
			work()
			n.input(done)
		}
	})
}
