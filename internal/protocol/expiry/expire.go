package expiry

import (
	"slices"
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/invariant"
	"rove.example/rove/internal/protocol/catalog"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// listing lists a monitor's batches of verdicts for its Expire entry. That takes reading
// them all, so one with more than a portion of them goes on in later ticks.
type listing struct {
	key    string
	header replica.Header
	next   uint64 // the newest batch that is not listed yet
	listed []byte
	alone  catalog.Deletions // unless it joins a group
}

const (
	// mostRunsInExpiry bounds an Expire entry. A monitor with more sheds its older verdicts first, and expires in the next sweep.
	mostRunsInExpiry = 1 << 17
	// A group of entries has so many monitors, each with a part of the batches and bytes that it may delete.
	monitorsInGroup, batchesEach = 16, catalog.BatchesInGroup / 16
)

// Offer takes a committed monitor for ExpireOffered, and reports that, unless something keeps it. The tables do not change.
func (x *Expiry) Offer(key string, rec *replica.Record) (taken bool) {
	if rec.Deadline != 0 || !x.PastRetention(key, rec) {
		return false
	}
	if x.shard.InTail(replica.HashKey(key)) || x.isHeld(key, rec) || x.awaitsEvents(key, rec) {
		x.sweep.heldBack = true
		return false
	}
	x.offered = append(x.offered, listing{key: strings.Clone(key), header: rec.Header, next: rec.LastVerdict})
	return true
}

// ExpireOffered is due after a run of Offer, before anything else is logged.
func (x *Expiry) ExpireOffered() {
	offered := x.offered
	if x.offered = nil; !x.catalog.Current() {
		return
	}
	for some := range slices.Chunk(offered, monitorsInGroup) {
		var group catalog.Deletions
		for _, l := range some {
			begun := slices.ContainsFunc(x.listing, func(other listing) bool { return other.key == l.key }) || slices.Contains(group.Keys, l.key)
			if !begun && !x.catalog.IsDeleting(l.key) && x.shard.KnowsMarks(l.key) && !x.expire(&l, &group) {
				x.listing = append(x.listing, l)
			}
		}
		x.catalog.Delete(&group)
	}
}

// Tick takes the oldest listing a portion further, or drops it if its monitor has changed.
func (x *Expiry) Tick() {
	if len(x.listing) == 0 || x.shard.Full() {
		return
	}
	if l := &x.listing[0]; x.shard.Latest(l.key).Version != l.header.Version || x.expire(l, nil) {
		x.listing = slices.Delete(x.listing, 0, 1)
	}
}

// Shed logs an entry that deletes some batches of a monitor that lives on. judged has their instances' fingerprints, if a machine may return with them.
func (x *Expiry) Shed(key string, header *replica.Header, judged []byte, d *catalog.Deletions) {
	x.buryJudged(key, header, judged)
	x.listing = slices.DeleteFunc(x.listing, func(l listing) bool { return l.key == key }) // it may have listed these
	x.catalog.Delete(d)
}

// expire lists a portion of the batches. If those are the last, it proposes the entry, or adds it to a group if they are few.
// It reports whether the expiry is over.
func (x *Expiry) expire(l *listing, group *catalog.Deletions) bool {
	batches := make([]replica.Batch, 0, batchesEach)
	var judged []byte
	bytes, more := 0, false
	_, expectsStrays := x.shard.StraysUntil()
	for b := range x.shard.Chain(l.next) {
		if x.OutlastsRetention(&b, l.header.LastVerdict) {
			return true
		}
		l.listed, l.next = codec.Uint(l.listed, b.Index), b.Previous
		batches = append(batches, b)
		if expectsStrays {
			for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
				judged = replica.AppendJudged(judged, &v)
			}
		}
		bytes += len(b.Verdicts)
		if more = bytes >= env.PortionBytes && l.next != 0; more {
			break
		}
	}
	gone, joins := &l.alone, group != nil && !more && len(batches) <= batchesEach && bytes <= env.PortionBytes/monitorsInGroup
	if joins {
		gone = group
	}
	for _, b := range batches {
		gone.AddBatch(b)
	}
	x.buryJudged(l.key, &l.header, judged)
	if more && l.alone.Runs() >= mostRunsInExpiry && len(x.shard.Batch(l.next).Verdicts) > 0 {
		x.shard.ShedFrom(l.key, x.shard.Batch(l.header.LastVerdict).Previous)
		return true
	}
	if more {
		return false
	}
	invariant.Check(l.header.Deadline == 0 && x.shard.Latest(l.key).Version == l.header.Version, "only a latest version with no deadline expires")
	x.orphanRows(l.key, &l.header)
	tombstone := x.tombstoneFor(l.key, &l.header)
	e := replica.Entry{
		Op: replica.Expire, Key: l.key, Header: tombstone.Append(nil), Keep: x.shard.CountPieces(l.key), Data: l.listed,
	}
	if gone.AddEntry(l.key, &e); !joins {
		x.catalog.Delete(gone)
	}
	x.expiredAt = x.env.Now
	return true
}

// orphanRows is due before a monitor's Expire entry. There may be too many for one entry, and none may go before the monitor.
func (x *Expiry) orphanRows(key string, header *replica.Header) {
	if header.Eras > 0 {
		keys := replica.PiecesOf(key)
		x.record(replica.OrphansPrefix+keys.RowPrefix(), codec.Uint(nil, x.env.Now))
	}
}
