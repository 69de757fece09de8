package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/machine"
)

const (
	// maxAsked bounds the monitors that one node is being asked about, over all shards. Each
	// may cost it a read from the disk, and a node that is slow to answer is declared down.
	maxAsked = 4 * fetchKeys
	// askOverhead is what a question costs, in the same unit.
	askOverhead = 16
	// leastPatience stands in for a shorter pending timeout, which a busy node could miss.
	leastPatience = 10 * time.Second
)

// fetchQueue gives the repairs that ask one node a turn each.
type fetchQueue struct {
	waiting, asking []*donor
	// unanswered is how long the node has been asked since its last answer, most recently at askedAt.
	unanswered, askedAt time.Duration
	// awaitedUntil is a pending timeout after it last brought a state.
	awaitedUntil time.Duration
}

func patience(env *machine.Env) time.Duration { return max(env.Pending, leastPatience) }

// silent reports whether the node has answered nothing for the pending timeout, and so is as good as gone.
func (q *fetchQueue) silent(env *machine.Env) bool { return q.unanswered > patience(env) }

// noteQuestion counts the time since the last one. Little of a node's absence counts, but only a long
// one starts the count again: a node that crashes whenever it is asked must not be awaited for ever.
func (q *fetchQueue) noteQuestion(env *machine.Env) {
	if gap := env.Now - q.askedAt; q.askedAt == 0 || gap > patience(env) {
		q.unanswered = 0
	} else {
		q.unanswered += min(gap, fetchGrace)
	}
	q.askedAt = env.Now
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
	q.asking = slices.DeleteFunc(q.asking, func(d *donor) bool { return d.waiting || d.serial == 0 || d.repair.over() })
	asked := 0
	for _, d := range q.asking {
		asked += d.cost()
	}
	for ; len(q.waiting) > 0 && asked < maxAsked; q.waiting = q.waiting[1:] {
		if d := q.waiting[0]; !d.repair.over() {
			d.waiting, q.asking = false, append(q.asking, d)
			d.repair.ask(d)
			asked += d.cost()
		}
	}
}

// cost is that of the donor's last question.
func (d *donor) cost() int {
	if d.next != "" {
		return fetchKeys
	}
	return askOverhead + len(d.asked)
}
