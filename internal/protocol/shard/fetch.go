package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
)

const (
	// maxAsked bounds the monitors that one node is being asked about, over all shards. Each
	// may cost it a read from the disk, and a node that is slow to answer is declared down.
	maxAsked = 4 * fetchKeys
	// askOverhead is what a question costs, in the same unit.
	askOverhead = 16
	// ownTurn is how long a node goes on asking itself in one tick. Its answers come within the same iteration, which would otherwise last for a whole pass.
	ownTurn = 10 * time.Millisecond
)

// fetchQueue gives the repairs that ask one node a turn each, and has what they know of that node.
type fetchQueue struct {
	waiting, asking []*donor

	// The node last answered a question, in any shard, and the view last showed it working, at these times.
	answeredAt, workingAt time.Duration
	// awaitedUntil is a pending timeout after it last brought a state.
	awaitedUntil time.Duration
	ownTurnEnds  time.Time
}

func (s *Set) fetchQueue(node cluster.NodeID) *fetchQueue {
	if s.fetches == nil {
		s.fetches = map[cluster.NodeID]*fetchQueue{}
	}
	if s.fetches[node] == nil {
		s.fetches[node] = &fetchQueue{}
	}
	return s.fetches[node]
}

// join puts a donor at the end of the queue, unless it is waiting already.
func (q *fetchQueue) join(d *donor) {
	if !d.waiting {
		d.waiting, q.waiting = true, append(q.waiting, d)
	}
}

// advance asks as many questions as the node has room for.
func (q *fetchQueue) advance() {
	q.asking = slices.DeleteFunc(q.asking, func(d *donor) bool { return d.waiting || !d.busy || d.repair.over() })
	asked := 0
	for _, d := range q.asking {
		asked += d.cost()
	}
	for ; len(q.waiting) > 0 && asked < maxAsked; q.waiting = q.waiting[1:] {
		if d := q.waiting[0]; !d.repair.over() {
			d.waiting, q.asking = false, append(q.asking, d)
			d.ask()
			asked += d.cost()
		}
	}
}
