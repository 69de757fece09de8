package shard

import (
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/invariant"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// expiry lists a monitor's batches of verdicts for its Expire entry. That takes reading
// them all, so one with more than a portion of them goes on in later ticks.
type expiry struct {
	key    string
	header replica.Header
	next   uint64 // the newest batch that is not listed yet
	listed []byte
	newest newestByOutcome
	gone   sheet // unless they are in that of its group
}

// mostRunsInExpiry bounds an Expire entry. A monitor with more sheds its older verdicts first, and expires in the next sweep.
const mostRunsInExpiry = 1 << 17

// expireAll is for monitors that are not in the tail.
func (h *home) expireAll(expired []expiry) {
	if len(expired) == 0 || !h.timeline.current {
		return
	}
	for some := range slices.Chunk(expired, monitorsInGroup) {
		var group deletions
		for _, x := range some {
			begun := slices.ContainsFunc(h.expiring, func(other expiry) bool { return other.key == x.key }) || slices.Contains(group.keys, x.key)
			if !begun && !h.isDeleting(x.key) && h.knowsSuspects(x.key) && !h.expire(&x, &group) {
				h.expiring = append(h.expiring, x)
			}
		}
		h.proposeDeletions(&group)
	}
}

// goOnExpiring takes the oldest expiry a portion further, or drops it if its monitor has changed.
func (h *home) goOnExpiring() {
	if len(h.expiring) == 0 || h.full() {
		return
	}
	if x := &h.expiring[0]; h.replica.Latest(x.key).Version != x.header.Version || h.expire(x, nil) {
		h.expiring = slices.Delete(h.expiring, 0, 1)
	}
}

// expire lists a portion of the batches. If those are the last, it proposes the entry, or adds it to a group if they are few.
// It reports whether the expiry is over.
func (h *home) expire(x *expiry, group *deletions) bool {
	batches := make([]replica.Batch, 0, batchesInGroup/monitorsInGroup)
	var judged []byte
	bytes, more, expectsStrays := 0, false, h.expectsStrays()
	for b := range h.replica.Chain(x.next) {
		if h.outlastsRetention(&b, x.header.LastVerdict) {
			return true
		}
		x.listed, x.next = codec.Uint(x.listed, b.Index), b.Previous
		x.newest.add(b)
		batches = append(batches, b)
		if expectsStrays {
			for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
				judged = replica.AppendJudged(judged, &v)
			}
		}
		bytes += len(b.Verdicts)
		if more = bytes >= env.PortionBytes && x.next != 0; more {
			break
		}
	}
	gone, joins := &x.gone, group != nil && !more && len(batches) <= batchesInGroup/monitorsInGroup && bytes <= env.PortionBytes/monitorsInGroup
	if joins {
		gone = &group.gone
	}
	for _, b := range batches {
		gone.addApart(b)
	}
	h.buryJudged(x.key, &x.header, judged)
	if more && x.gone.runs >= mostRunsInExpiry && len(h.replica.Batch(x.next).Verdicts) > 0 {
		h.addShedding(shedding{key: x.key, before: h.env.Now, next: h.replica.Batch(x.header.LastVerdict).Previous})
		return true
	}
	if more {
		return false
	}
	invariant.Check(x.header.Deadline == 0 && h.replica.Latest(x.key).Version == x.header.Version, "only a latest version with no deadline expires")
	h.orphanRows(x.key, &x.header)
	tombstone := h.tombstoneFor(x.key, &x.header)
	e := replica.Entry{
		Op: replica.Expire, Key: x.key, Header: tombstone.Append(nil), Keep: h.replica.CountPieces(x.key), Data: x.listed,
	}
	if joins {
		group.add(x.key, &e, x.newest)
	} else {
		h.proposeDeletion(x.key, &e, x.newest, gone)
	}
	h.timers.expiredAt = h.env.Now
	return true
}
