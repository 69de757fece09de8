package query

import (
	"bytes"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
)

const (
	// Clients that overflow report again as soon as they are answered. So a node waits parcelTime for each parcel that it has sent, up to
	// longestDropsGap, and what comes meanwhile shares the next ones. It sends about bytesAtOnce in one go.
	parcelTime, longestDropsGap, bytesAtOnce = 3 * time.Millisecond, time.Second, 1 << 20
	// maxDropBytes bounds the parcels that shards have yet to take.
	maxDropBytes = 128 << 20
	// fetchByteTime is the rest after the fetch of a kept filter, for each of its bytes, up to longestDropsGap.
	fetchByteTime = time.Microsecond
)

// drops takes reports of drops to the shards. A report that is not answered in time goes on, since its client may end before the shard returns.
type drops struct {
	queue   []*parcel
	queued  map[address]*parcel
	sent    map[address]bool
	bytes   int
	sendAt  time.Duration
	reports []*dropReport // those that have a caller
}

// address has at most one parcel on its way, and one that waits behind it.
type address struct {
	shard int
	name  dropfilter.Name
	whole bool
}

// parcel is what some reports have for one shard.
type parcel struct {
	address
	dropfilter.Report
	reports []*dropReport
}

type dropReport struct {
	open   int // parcels
	giveUp time.Duration
	done   func(error) // nil once it was called
}

func (r *dropReport) end(err error) {
	if done := r.done; done != nil {
		r.done = nil
		done(err)
	}
}

// ReportDrops is done once every shard that may have one of a report's keys has committed its share. A report with no Latest is of the present.
func (c *Calls) ReportDrops(r dropfilter.Report, done func(error)) {
	d, shards := &c.drops, len(c.env.View.Shards)
	if d.bytes >= maxDropBytes {
		done(request.ErrUnavailable)
		return
	}
	if r.Latest == 0 {
		r.Wait = c.env.DropWait(r.Entity)
		r.Period = c.env.View.DropPeriod(r.Entity, r.Wait, c.env.Now)
	}
	waiting := []*dropReport{{giveUp: c.env.Now + giveUpAfter, done: done}}
	d.reports = append(d.reports, waiting...)
	if len(r.Whole) > 0 {
		d.post(cluster.KeeperShard, r, waiting)
		return
	}
	groups := r.Parts.Split(shards)
	for shard := range shards {
		if r.Parts = groups[shard%len(groups)]; r.All || len(r.Parts) > 0 {
			d.post(shard, r, waiting)
		}
	}
}

func (d *drops) post(shard int, r dropfilter.Report, reports []*dropReport) {
	if d.queued == nil {
		d.queued, d.sent = map[address]*parcel{}, map[address]bool{}
	}
	to := address{shard, r.Name, len(r.Whole) > 0}
	p := d.queued[to]
	if p == nil {
		p = &parcel{address: to, Report: r}
		d.queue, d.queued[to] = append(d.queue, p), p
	} else {
		d.bytes -= p.Bytes()
		p.Add(&r)
	}
	d.bytes += p.Bytes()
	p.reports = append(slices.DeleteFunc(p.reports, func(r *dropReport) bool { return r.done == nil }), reports...)
	for _, r := range reports {
		r.open++
	}
}

func (c *Calls) sendDrops() {
	d := &c.drops
	if len(d.queue) == 0 || c.env.Now < d.sendAt {
		return
	}
	count, size := 0, 0
	d.queue = slices.DeleteFunc(d.queue, func(p *parcel) bool {
		if d.sent[p.address] || size >= bytesAtOnce {
			return false
		}
		count, size, d.sent[p.address] = count+1, size+p.Bytes(), true
		delete(d.queued, p.address)
		c.startErrand(&errand{shard: p.shard, kind: peerproto.KindDrops, body: p.Append(nil), done: func(r *codec.Reader) { c.delivered(p, r) }})
		return true
	})
	d.sendAt = c.env.Now + min(max(time.Duration(count)*parcelTime, env.TickEvery), longestDropsGap)
}

func (c *Calls) delivered(p *parcel, answer *codec.Reader) {
	d := &c.drops
	delete(d.sent, p.address)
	d.bytes -= p.Bytes()
	if p.whole { // the keeper has it, so the shards can name it
		named := p.Report
		named.Origin, named.Revision, named.Whole = answer.Uint(), answer.Uint(), nil
		for shard := range c.env.View.Shards {
			d.post(shard, named, p.reports)
		}
	}
	for _, r := range p.reports {
		if r.open--; r.open == 0 {
			r.end(nil)
		}
	}
}

func (c *Calls) tickDrops() {
	var late []*dropReport
	c.drops.reports = slices.DeleteFunc(c.drops.reports, func(r *dropReport) bool {
		if c.env.Now >= r.giveUp {
			late = append(late, r)
		}
		return r.done == nil || c.env.Now >= r.giveUp
	})
	for _, r := range late {
		r.end(request.ErrUnavailable)
	}
	for _, kept := range c.env.KeptCopies() {
		if kept.Revision < kept.Wanted && !kept.Lost && !kept.Fetching && c.env.Now >= kept.FetchAt {
			c.fetchKept(kept)
		}
	}
}

func (c *Calls) fetchKept(kept *env.KeptCopy) {
	wanted := kept.Wanted
	kept.Fetching = true
	c.startErrand(&errand{call: c.newCall(giveUpAfter), shard: cluster.KeeperShard, kind: peerproto.KindAskKept, body: kept.Name.Append(nil), done: func(r *codec.Reader) {
		if kept.Fetching = false; r == nil {
			return
		}
		revision, whole := r.Uint(), dropfilter.Whole(bytes.Clone(r.Rest()))
		if kept.Lost = revision < wanted || !whole.Valid(); !kept.Lost {
			kept.Whole, kept.Load, kept.Revision = whole, whole.Load(), revision
		}
		kept.FetchAt = c.env.Now + min(time.Duration(len(whole))*fetchByteTime, longestDropsGap)
	}})
}

// DropFilters lists the filters in force. First it ends the one with an ID, unless that is "".
func (c *Calls) DropFilters(end string, done func(request.Survey)) {
	timeout := surveyTimeout
	if end != "" {
		timeout = giveUpAfter
	}
	c.count(&peerproto.Survey{Topic: peerproto.OfDrops, EndDrops: end}, timeout, done)
}

// addFilter adds one shard's share to a list in order.
func addFilter(list []request.DropFilter, share request.DropFilter) []request.DropFilter {
	i, found := slices.BinarySearchFunc(list, share.Period, func(f request.DropFilter, p dropfilter.Period) int { return f.Compare(p) })
	if !found {
		return slices.Insert(list, i, share)
	}
	f := &list[i]
	f.Keys, f.Strangers, f.Left = f.Keys+share.Keys, min(1, f.Strangers+share.Strangers), max(f.Left, share.Left)
	return list
}
