package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/replica"
	"rove.example/rove/internal/request"
	"rove.example/rove/internal/verdict"
	"rove.example/rove/internal/wire"
)

// watchLease is how long a follower is sent verdicts after its last Read.
const watchLease = 6 * time.Second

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
	for v := range wire.Verdicts(b.Key, b.Verdicts) {
		outcomes |= 1 << v.Outcome
		h.env.CountVerdict(&v)
	}
	if len(h.watchers) == 0 {
		return
	}
	var room [512]byte
	items := wire.AppendItem(room[:0], b.Index, b.Key, b.Verdicts)
	h.watchers = slices.DeleteFunc(h.watchers, func(w watcher) bool { return w.until < h.env.Now })
	for i := range h.watchers {
		if w := &h.watchers[i]; w.outcomes&outcomes != 0 {
			h.push(w, b.Index, items)
		}
	}
}

func (h *home) push(w *watcher, index uint64, items []byte) {
	out := &h.env.Out
	m := wire.Relay{To: w.node, Page: wire.Page{ID: w.id, Shard: h.Shard, After: w.sent, Through: index, Items: items}}
	if w.sent = index; w.via != 0 && h.env.OldestRelease() >= cluster.ThirdRelease {
		out.Send(w.via, m.Append(out.Scratch()))
	} else {
		out.Send(w.node, m.Page.Append(out.Scratch()))
	}
}

// read answers with committed verdicts. Those are right even from a deposed home, only perhaps not all.
func (h *home) read(from cluster.NodeID, m *wire.Read) {
	r := &h.replica
	page := wire.Page{ID: m.ID, Shard: h.Shard, After: m.After, Through: max(m.After, r.Applied), Answer: true}
	upToDate := false
	h.watchers = slices.DeleteFunc(h.watchers, func(w watcher) bool {
		same := w.node == from && w.id == m.ID
		upToDate = upToDate || same && w.sent <= m.After
		return same || w.until < h.env.Now
	})
	if !upToDate {
		page.Purged = r.Purged
		scanned := 0
		for b := range r.Batches(m.After) {
			if scanned >= m.Limit {
				page.Through, page.More = b.Index-1, true
				break
			}
			scanned += len(b.Key) + len(b.Verdicts)
			for v := range wire.Verdicts(b.Key, b.Verdicts) {
				if m.Outcomes.Has(v.Outcome) {
					page.Items = wire.AppendItem(page.Items, b.Index, b.Key, b.Verdicts)
					break
				}
			}
		}
	}
	if m.Follow && !page.More {
		h.watchers = append(h.watchers, watcher{from, m.Via, m.ID, m.Outcomes, page.Through, h.env.Now + watchLease})
	}
	h.env.Out.Send(from, page.Append(h.env.Out.Scratch()))
}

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
	case len(rec.State) == 0 || h.forgetful(&rec) || rec.Flags&wire.Marked != 0:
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
