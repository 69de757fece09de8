package shard

import (
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// usage finds the versions of the rules that a shard's monitors have, ended ones too, so that the others can be freed.
//
// It begins with a barrier. Once that is committed, the tables have every monitor that was born before, and
// no leader of the shard will take a birth under a version older than the newest that this home had then.
type usage struct {
	monitors map[uint64]uint64 // by version
	askers   []asker           // none unless the walk is under way
	newest   uint64
	barrier  uint64
	cursor   string
	began    time.Duration
	goodFor  time.Duration // as in a census
}

// askUsage is for an asker that means to free versions before newest. One that can't be answered yet asks again.
func (h *home) askUsage(a asker, newest uint64) {
	switch u := &h.timers.usage; {
	case newest <= u.newest && h.env.Now < u.goodFor:
		h.answerUsage(a)
	case len(u.askers) == 0 && newest <= h.env.NewestRules():
		h.propose(&replica.Entry{Op: replica.Barrier})
		*u = usage{monitors: map[uint64]uint64{}, askers: []asker{a}, newest: h.env.NewestRules(), barrier: h.replica.End(), began: h.env.Now}
	case len(u.askers) > 0 && newest <= u.newest && !slices.Contains(u.askers, a):
		u.askers = append(u.askers, a)
	}
}

// findUsage goes on with the walk, if someone waits for it.
func (h *home) findUsage() {
	u, budget := &h.timers.usage, &h.set.sweepBudget
	if len(u.askers) == 0 || h.replica.Applied() < u.barrier {
		return
	}
	*budget -= sweepOverhead
	steps := 0
	for key, rec := range h.replica.Monitors(u.cursor) {
		*budget--
		steps++
		if steps%stepsPerCheck == 0 && (*budget < overdraft || h.set.sliceOver()) {
			u.cursor = own(key)
			return
		}
		if rec.Version != 0 {
			u.monitors[rec.Rules]++
		}
	}
	for _, a := range u.askers {
		h.answerUsage(a)
	}
	u.askers = nil
	if h.env.Now-u.began > slowCensus {
		u.goodFor = h.env.Now + keepCensus
	}
}

func (h *home) answerUsage(a asker) {
	answer, monitors := peerproto.Surveyed{ID: a.id, Shards: []peerproto.Rest{{Shard: h.Shard}}}, h.timers.usage.monitors
	for _, v := range slices.Sorted(maps.Keys(monitors)) {
		answer.Monitors = append(answer.Monitors, peerproto.MonitorCount{EntityVersion: request.EntityVersion{Version: v}, N: monitors[v]})
	}
	h.env.Out.Send(a.node, answer.Append(h.env.Out.Scratch()))
}
