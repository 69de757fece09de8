package ingest

import (
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

// allowed returns how many events the stream may submit now. After 0, it is resumed once it may submit more.
func (st *Stream) allowed() int {
	st.mu.Lock()
	defer st.mu.Unlock()
	own := st.quota
	if !st.backlogged {
		own = max(own, int(st.server.freshQuota.Load()))
	}
	allowed := max(0, max(own, 1)-st.queued, int(st.server.sharedQuota.Load()-st.server.queued.Load()))
	st.awaitsQuota = allowed == 0
	if st.awaitsQuota {
		st.backlogged = true
		st.setRation(max(minRation, own*rationPerEvent))
	}
	st.heldBack = st.awaitsQuota
	return allowed
}

func (st *Stream) submit(events []event.Event, sink request.Sink) {
	st.mu.Lock()
	st.queued += len(events)
	st.mu.Unlock()
	st.server.queued.Add(int64(len(events)))
	arrived := st.conn.Arrived()
	st.transit.addTo(events, arrived)
	st.server.node.Submit(request.Batch{Events: events, Sink: sink, Arrived: arrived})
}

// dequeued takes up a new quota. A stream that waits goes on only once most of that is free,
// so that its events stand together in the core's queue, and one write answers many.
func (st *Stream) dequeued(events int, quota request.Quota) {
	st.server.queued.Add(int64(-events))
	st.server.sharedQuota.Store(int64(quota.Shared))
	st.server.freshQuota.Store(int64(quota.Fresh))
	if quota.Shared == 0 {
		st.server.startKeepAlive()
	}
	st.mu.Lock()
	st.queued, st.quota, st.pace = st.queued-events, quota.Own, quota.Pace
	resume := st.awaitsQuota && st.queued <= st.quota/4
	st.awaitsQuota = st.awaitsQuota && !resume
	st.mu.Unlock()
	if resume {
		st.granted()
	}
}
