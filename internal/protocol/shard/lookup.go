package shard

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
)

// lookUp first gives the monitor any mark that it is owed.
func (h *home) lookUp(from cluster.NodeID, m peerproto.Lookup) {
	if m.Key = own(m.Key); !h.knowsSuspects(m.Key) || !h.resolveDoubt(m.Key) {
		return
	}
	h.afterBarrier(from, func() {
		if found, ok := h.describe(m.Key, m.From); ok {
			found.ID = m.ID
			h.env.Out.Send(from, found.Append(h.env.Out.Scratch()))
		}
	})
}

// describe says what is committed about a monitor. It fails while the rules are still on their way, or its verdicts are withheld.
func (h *home) describe(key string, from uint64) (found peerproto.Found, ok bool) {
	if from != 0 {
		found.Verdicts, found.Earlier = h.verdictsOf(key, from)
		return found, true
	}
	rec := h.replica.Committed(key)
	if rec.Version == 0 {
		return found, true
	}
	stored := len(rec.State)
	if !h.mayShow(rec.LastVerdict) || !h.load(key, &rec) {
		return found, false
	}
	if len(rec.State) < stored { // it is unreadable, and owed a mark
		h.prompt(key)
	}
	summary := h.set.monitor.Summary()
	found = peerproto.Found{Host: rec.Host, Hops: rec.Hops, Rules: rec.Rules, Events: summary.Events}
	survived := h.guard(key, func() { found.WaitingFor, found.Reach = h.set.monitor.Needs(), h.set.monitor.Reach() })
	switch {
	case !survived || len(rec.State) == 0 || h.set.monitor.Lacks() || h.forgetful(&rec) || rec.Flags&peerproto.Marked != 0 || summary.Incomplete:
		found.Status = request.Inconclusive
	case summary.Waiting || summary.Settling:
		found.Status = request.Pending
	case rec.Flags&peerproto.Ended != 0:
		found.Status = request.Ended
	default:
		found.Status = request.Live
	}
	found.Verdicts, found.Earlier = h.verdictsOf(key, rec.LastVerdict)
	return found, true
}

// verdictsOf returns a portion of a monitor's verdicts that ends with those at a log index, and the index of those before it.
func (h *home) verdictsOf(key string, last uint64) (verdicts []byte, earlier uint64) {
	var batches [][]byte
	bytes := 0
	for b := range h.replica.Chain(last) {
		if b.Key != key { // the monitor has expired since the last portion
			break
		}
		batches, bytes = append(batches, b.Verdicts), bytes+len(b.Verdicts)
		if bytes >= env.PortionBytes {
			earlier = b.Previous
			break
		}
	}
	slices.Reverse(batches)
	return slices.Concat(batches...), earlier
}
