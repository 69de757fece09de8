package shard

import (
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// A census that took longer than slowCensus may have outlasted its asker, so its result is kept for keepCensus.
const slowCensus, keepCensus = 2 * time.Second, time.Minute

// census counts a shard's unfinished monitors by the version of their rules. It walks the
// index when someone asks, so a commit pays nothing for it, and any home gets the same result.
type census struct {
	counts  map[request.EntityVersion]uint64
	askers  []asker // none unless the walk is under way
	cursor  string
	began   time.Duration
	goodFor time.Duration // the counts answer questions until then
}

type asker struct {
	node cluster.NodeID
	id   uint64
}

func (h *home) askCensus(a asker) {
	c := &h.census
	switch {
	case h.env.Now < c.goodFor:
		h.answerCensus(a)
	case len(c.askers) == 0:
		*c = census{counts: map[request.EntityVersion]uint64{}, askers: []asker{a}, began: h.env.Now}
	case !slices.Contains(c.askers, a):
		c.askers = append(c.askers, a)
	}
}

// takeCensus goes on with the count, if someone waits for it.
func (h *home) takeCensus() {
	c := &h.census
	if len(c.askers) == 0 || !h.log.AppliedInherited() {
		return
	}
	unfinished := func(s replica.Standing) bool { return s != replica.Finished }
	c.cursor = h.set.walkIndex(&h.replica, c.cursor, unfinished, func(key string, rec *replica.Record) {
		if rec.Version != 0 && unfinished(rec.Standing()) && rec.Flags&peerproto.Expired == 0 {
			entity, _ := cluster.SplitKey(key)
			c.counts[request.EntityVersion{Entity: own(entity), Version: rec.Rules}]++
		}
	})
	if c.cursor != "" {
		return
	}
	for _, a := range c.askers {
		h.answerCensus(a)
	}
	c.askers = nil
	if h.env.Now-c.began > slowCensus {
		c.goodFor = h.env.Now + keepCensus
	}
}

func (h *home) answerCensus(a asker) {
	answer := peerproto.Surveyed{ID: a.id, Shards: []peerproto.Rest{{Shard: h.Shard}}}
	for _, v := range slices.SortedFunc(maps.Keys(h.census.counts), request.EntityVersion.Compare) {
		answer.Monitors = append(answer.Monitors, peerproto.MonitorCount{EntityVersion: v, N: h.census.counts[v]})
	}
	h.env.Out.Send(a.node, answer.Append(h.env.Out.Scratch()))
}
