package shard

import (
	"slices"

	"rove.example/rove/internal/request"
	"rove.example/rove/internal/wire"
)

// describe says what is committed about a monitor. It fails while the rules are still on their way.
func (h *home) describe(key string) (found wire.Found, ok bool) {
	rec := h.replica.Committed(key)
	if rec.Version == 0 {
		return found, true
	}
	if !h.load(key, &rec) {
		return found, false
	}
	summary := h.set.monitor.Summary()
	found = wire.Found{Host: rec.Host, Hops: rec.Hops, Rules: rec.Rules, Events: summary.Events, WaitingFor: h.set.monitor.Needs()}
	switch {
	case len(rec.State) == 0 || h.set.monitor.Lacks() || h.forgetful(&rec) || rec.Flags&wire.Marked != 0:
		found.Status = request.Inconclusive
	case summary.Waiting:
		found.Status = request.Pending
	case rec.Flags&wire.Ended != 0:
		found.Status = request.Ended
	default:
		found.Status = request.Live
	}
	for _, b := range slices.Backward(slices.Collect(h.replica.Chain(rec.LastVerdict))) {
		found.Verdicts = append(found.Verdicts, b.Verdicts...)
	}
	return found, true
}
