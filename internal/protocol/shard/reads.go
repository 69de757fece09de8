package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

const (
	// watchLease is how long a follower is sent verdicts after its last Read.
	watchLease = 6 * time.Second
	// A reader that is farBehind log entries is told to ask for a larger page. Its verdicts may have left the
	// cache, where finding the place costs more than a large page, and it asks all shards for a small one at once.
	farBehind = 500
	// Fetching one batch is as much work as scanning the log entries since the last,
	// at workPerEntry bytes each, until they are so far apart that it takes a block of its own.
	workPerEntry, farApart = 16, 256
)

// watcher is a follower that has been sent every wanted verdict through `sent`, and none lies beyond.
type watcher struct {
	node, via cluster.NodeID
	id        uint64
	outcomes  verdict.Outcomes
	sent      uint64
	until     time.Duration
}

// publish counts a commit's verdicts and sends them to the followers.
func (h *home) publish(b replica.Batch) {
	var outcomes verdict.Outcomes
	for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
		outcomes |= 1 << v.Outcome
		h.env.CountVerdict(&v)
	}
	if h.alarms.note(b.Index, outcomes); len(h.watchers) == 0 {
		return
	}
	var room [512]byte
	items := peerproto.AppendItem(room[:0], b.Index, b.Key, b.Verdicts)
	h.watchers = slices.DeleteFunc(h.watchers, func(w watcher) bool { return w.until < h.env.Now })
	for i := range h.watchers {
		if w := &h.watchers[i]; w.outcomes&outcomes != 0 {
			h.push(w, b.Index, items)
		}
	}
}

func (h *home) push(w *watcher, index uint64, items []byte) {
	out := &h.env.Out
	m := peerproto.Relay{To: w.node, Page: peerproto.Page{ID: w.id, Shard: h.Shard, After: w.sent, Through: index, Items: items}}
	// A relay does not hold its own pages: if it failed with one, that would have to wait for a new home.
	if w.sent = index; w.via != 0 && w.via != h.env.Self() {
		out.Send(w.via, m.Append(out.Scratch()))
	} else {
		out.Send(w.node, m.Page.Append(out.Scratch()))
	}
}

// read answers with committed verdicts. Those are right even from a deposed home, only perhaps not all.
func (h *home) read(from cluster.NodeID, m *peerproto.Read) {
	r := &h.replica
	page := peerproto.Page{ID: m.ID, Shard: h.Shard, After: m.After, Through: max(m.After, r.Applied), Answer: true}
	upToDate := false
	h.watchers = slices.DeleteFunc(h.watchers, func(w watcher) bool {
		same := w.node == from && w.id == m.ID
		upToDate = upToDate || same && w.sent <= m.After
		return same || w.until < h.env.Now
	})
	if !upToDate {
		page.Purged = r.Purged
		h.fill(&page, m)
	}
	if m.Follow && !page.More {
		h.watchers = append(h.watchers, watcher{from, m.Via, m.ID, m.Outcomes, page.Through, h.env.Now + watchLease})
	}
	h.env.Out.Send(from, page.Append(h.env.Out.Scratch()))
}

// fill adds the wanted batches to a page, until it has done the work of scanning m.Limit bytes.
func (h *home) fill(page *peerproto.Page, m *peerproto.Read) {
	work := 0
	take := func(b replica.Batch) {
		if work += len(b.Key) + len(b.Verdicts); outcomesOf(b)&m.Outcomes != 0 {
			page.Items = peerproto.AppendItem(page.Items, b.Index, b.Key, b.Verdicts)
		}
	}
	endsBefore := func(index uint64) bool {
		if work >= m.Limit {
			page.Through, page.More = index-1, true
		}
		return page.More
	}

	alarms, listed := h.alarms.after(m.After, m.Outcomes)
	if !listed {
		if m.Limit <= peerproto.SmallPage && h.replica.LastVerdict-min(m.After, h.replica.LastVerdict) > farBehind {
			page.Through, page.More = m.After, true
			return
		}
		for b := range h.replica.Batches(m.After) {
			if endsBefore(b.Index) {
				return
			}
			take(b)
		}
	}
	last := m.After
	for _, a := range alarms {
		if a.outcomes()&m.Outcomes == 0 {
			continue
		}
		if endsBefore(a.index()) {
			return
		}
		work += int(min(a.index()-last, farApart)) * workPerEntry
		last = a.index()
		take(h.replica.Batch(last))
	}
}

func outcomesOf(b replica.Batch) (outcomes verdict.Outcomes) {
	for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
		outcomes |= 1 << v.Outcome
	}
	return outcomes
}
