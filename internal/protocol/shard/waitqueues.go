package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/protocol/replica"
)

// waitQueues is those of one home. Each outlives its last lease by seconds, to recognise what its hosts send again,
// so a busy home has hundreds. Those sleep, and cost a commit or a tick nothing. Every queue that is not idle is awake.
type waitQueues struct {
	byKey  map[string]*waitQueue
	awake  []*waitQueue
	asleep []sleepingQueue // oldest first. One may have woken or gone since
}

type sleepingQueue struct {
	*waitQueue
	since time.Duration
}

// idle reports whether a tick could only forget the queue's hosts.
func (t *waitQueue) idle() bool {
	return !t.active() && !t.due && t.loaded == nil && t.front() == nil && !t.hasDelegations()
}

// open returns a monitor's queue, which it makes or wakes.
func (q *waitQueues) open(key string) *waitQueue {
	t := q.byKey[key]
	if t == nil {
		if q.byKey == nil {
			q.byKey = map[string]*waitQueue{}
		}
		t = &waitQueue{key: own(key), hash: replica.HashKey(key)}
		q.byKey[t.key] = t
	}
	q.wake(t)
	return t
}

func (q *waitQueues) wake(t *waitQueue) {
	if !t.awake {
		t.awake, q.awake = true, append(q.awake, t)
	}
}

func (q *waitQueues) remove(t *waitQueue) {
	delete(q.byKey, t.key)
	q.awake = slices.DeleteFunc(q.awake, func(other *waitQueue) bool { return other == t })
}

// wakeOld wakes the queues whose hosts may be forgotten by now.
func (q *waitQueues) wakeOld(now time.Duration) {
	for ; len(q.asleep) > 0 && now-q.asleep[0].since >= forgetAfter; q.asleep = q.asleep[1:] {
		if t := q.asleep[0].waitQueue; q.byKey[t.key] == t {
			q.wake(t)
		}
	}
}

// tidy drops the queues that have no host, and puts the idle ones to sleep.
func (q *waitQueues) tidy(now time.Duration) {
	q.awake = slices.DeleteFunc(q.awake, func(t *waitQueue) bool {
		switch {
		case len(t.contenders) == 0:
			delete(q.byKey, t.key)
		case t.idle():
			t.awake, q.asleep = false, append(q.asleep, sleepingQueue{t, now})
		default:
			return false
		}
		return true
	})
	if q.byKey != nil && len(q.asleep) == 0 && len(q.byKey) == 0 {
		*q = waitQueues{}
	}
}
