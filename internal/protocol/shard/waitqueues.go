package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/hashindex"
	"rove.example/rove/internal/protocol/replica"
)

// waitQueues is those of one home. Each outlives its last lease by seconds, to recognise what its hosts send again,
// so a busy home has hundreds. Those sleep, and cost a commit or a tick nothing. Every queue that is not idle is awake.
type waitQueues struct {
	index  hashindex.Index[uint32] // of their places, from 1
	all    []*waitQueue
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

// find returns a monitor's queue, or nil.
func (q *waitQueues) find(key string, hash replica.KeyHash) *waitQueue {
	for place := range q.index.Matches(uint32(hash)) {
		if t := q.all[place-1]; t.key == key {
			return t
		}
	}
	return nil
}

// open returns a monitor's queue, which it makes or wakes.
func (q *waitQueues) open(key string) *waitQueue {
	hash := replica.HashKey(key)
	t := q.find(key, hash)
	if t == nil {
		t = &waitQueue{key: own(key), hash: hash, place: uint32(len(q.all) + 1)}
		t.contenders, q.all = t.room[:0], append(q.all, t)
		q.index.Add(uint32(hash), t.place)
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
	q.forget(t)
	q.awake = slices.DeleteFunc(q.awake, func(other *waitQueue) bool { return other == t })
}

// forget gives a queue's place to the last one.
func (q *waitQueues) forget(t *waitQueue) {
	last := q.all[len(q.all)-1]
	if q.index.Remove(uint32(t.hash), t.place); last != t {
		q.index.Remove(uint32(last.hash), last.place)
		q.index.Add(uint32(last.hash), t.place)
		q.all[t.place-1], last.place = last, t.place
	}
	q.all, t.place = slices.Delete(q.all, len(q.all)-1, len(q.all)), 0
}

// wakeOld wakes the queues whose hosts may be forgotten by now.
func (q *waitQueues) wakeOld(now time.Duration) {
	for ; len(q.asleep) > 0 && now-q.asleep[0].since >= forgetAfter; q.asleep = q.asleep[1:] {
		if t := q.asleep[0].waitQueue; t.place != 0 {
			q.wake(t)
		}
	}
}

// tidy drops the queues that have no host, and puts the idle ones to sleep.
func (q *waitQueues) tidy(now time.Duration) {
	q.awake = slices.DeleteFunc(q.awake, func(t *waitQueue) bool {
		switch {
		case len(t.contenders) == 0:
			q.forget(t)
		case t.idle():
			t.awake, q.asleep = false, append(q.asleep, sleepingQueue{t, now})
		default:
			return false
		}
		return true
	})
	if q.all != nil && len(q.asleep)+len(q.all) == 0 {
		*q = waitQueues{}
	}
}
