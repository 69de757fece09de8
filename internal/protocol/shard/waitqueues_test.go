package shard

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
)

func TestIdleWaitQueuesSleepUntilTheirHostsAreForgotten(t *testing.T) {
	h := &home{env: &env.Env{Now: time.Minute}}
	tickFor := func(d time.Duration) {
		for end := h.env.Now + d; h.env.Now < end; h.env.Now += env.TickEvery {
			h.tickLeases()
		}
	}
	serve := func(key string) { h.waitQueues.open(key).join(1, h.env.Now).serve(peerproto.Receipt{ID: 7}, 1) }
	for i := range 100 {
		serve(fmt.Sprint(i))
	}
	leased := h.waitQueues.open("leased")
	leased.join(2, h.env.Now)
	leased.advance(false)
	leased.until = time.Hour

	tickFor(forgetAfter - time.Second)
	if awake := h.waitQueues.awake; len(awake) != 1 || awake[0] != leased {
		t.Errorf("%d queues are awake, and not just the one with a lease", len(awake))
	}
	if !h.waitQueue("1").hasServed(1, 7) {
		t.Error("a sleeping queue does not recognise a repeat")
	}
	serve("2")
	tickFor(2 * time.Second)
	if h.waitQueue("1") != nil || !h.waitQueue("2").hasServed(1, 7) {
		t.Error("a silent host's queue is left, or that of a host that came back is gone")
	}
	leased.holder = nil
	tickFor(3 * forgetAfter)
	if q := h.waitQueues; len(q.all)+len(q.awake)+len(q.asleep) > 0 {
		t.Errorf("%+v is left", q)
	}
}
