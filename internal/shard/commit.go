package shard

import (
	"slices"

	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/codec"
	"rove.example/rove/internal/replica"
	"rove.example/rove/internal/verdict"
	"rove.example/rove/internal/wire"
)

// waiter is an answer that may be given once the log is committed through index.
type waiter struct {
	index uint64
	kind  wire.Kind // of the question
	node  cluster.NodeID
	id    uint64 // the commit's version, or the call's id
	key   string // of a lookup

	// Of a commit or an errand:
	hash      replica.KeyHash
	ticket    uint32
	lastHost  cluster.NodeID
	conflicts uint64
}

// serve handles a message from a host or a reader. What it cannot take now, the sender repeats.
func (h *home) serve(from cluster.NodeID, kind wire.Kind, r *codec.Reader) {
	if h.full() {
		return
	}
	switch kind {
	case wire.KindSummon:
		var m wire.Summon
		if m.Read(r); r.Err() == nil && m.Hold {
			h.holdTurn(m.Key, m.Host)
		} else if r.Err() == nil {
			h.summon(&m)
		}
	case wire.KindCommit:
		var m wire.Commit
		if m.Read(r); r.Err() == nil {
			h.commit(from, &m)
		}
	case wire.KindLookup:
		var m wire.Lookup
		if m.Read(r); r.Err() == nil {
			h.resolveDoubt(m.Key)
			h.afterBarrier(waiter{kind: kind, node: from, id: m.ID, key: own(m.Key)})
		}
	case wire.KindFence:
		var m wire.Fence
		if m.Read(r); r.Err() == nil && m.Rules <= h.env.NewestRules() {
			h.afterBarrier(waiter{kind: kind, node: from, id: m.ID})
		}
	case wire.KindRead:
		var m wire.Read
		if m.Read(r); r.Err() == nil {
			h.read(from, &m)
		}
	}
}

// commit is the one point of agreement: it accepts a host's new state only on top of the latest version.
func (h *home) commit(host cluster.NodeID, c *wire.Commit) {
	old, ok := h.current(c.Key)
	if !ok {
		return
	}
	done := waiter{kind: wire.KindCommit, node: host, id: c.Version, ticket: c.Ticket, hash: replica.HashKey(c.Key)}
	t := h.tour(c.Key)
	if old.Version == c.Version || t.hasServed(host, c.Version) { // sent again
		h.wait(done)
		return
	}
	if p := t.find(host); p != nil && p.refused != c.Version {
		h.answered(p)
	}
	stale := old.Version != c.Base
	if stale || !t.admits(host) || c.Base == 0 && c.Rules < h.env.NewestRules() || c.Keep > len(old.State) {
		h.enqueue(c.Key, &old, wish{host: host, refused: c.Version})
		return
	}

	header := old.Header
	header.Rules, header.Host, header.Touched = c.Rules, host, h.env.Now
	if done.lastHost = old.Host; old.Host != 0 && old.Host != host {
		if c.Keep == len(old.State) && len(c.Data) == 0 { // only repeats, which change nothing
			header.Host, done.lastHost = old.Host, host
		} else {
			header.Hops++
		}
		if !c.Direct {
			moved := wire.Moved{Key: c.Key, Version: old.Version}
			h.env.Out.Send(old.Host, moved.Append(h.env.Out.Scratch()))
		}
	}
	h.write(c, &old, header)
	h.env.Stats.Commits++
	if t != nil {
		h.answerErrands(t, c.Receipts) // first, so that the monitor's host is the last to acknowledge
		h.endTurn(t, host, c.Version)
	}
	h.wait(done)
}

// write proposes a monitor's next version.
func (h *home) write(c *wire.Commit, old *replica.Record, header replica.Header) {
	header.Version, header.Deadline = c.Version, c.Deadline
	header.Flags = c.Flags | old.Flags&^wire.Open
	e := replica.Entry{Op: replica.Write, Key: c.Key, Keep: c.Keep, Data: c.Data, Verdicts: c.Verdicts, Previous: old.LastVerdict}
	if header.Flags&wire.Reborn != 0 && len(c.Verdicts) > 0 {
		e.Verdicts = h.withoutRepeats(c.Key, c.Verdicts, old.LastVerdict)
	}
	if len(e.Verdicts) > 0 {
		header.LastVerdict = h.replica.End() + 1
	}
	var room [80]byte
	e.Header = header.Append(room[:0])
	h.propose(&e)
	h.schedule(c.Key, &header)
}

// withoutRepeats drops the verdicts of instances that already have one, which a
// monitor that lost its state cannot know.
func (h *home) withoutRepeats(key string, verdicts []byte, lastBatch uint64) (kept []byte) {
	given := map[verdict.Instance]bool{}
	for b := range h.replica.Chain(lastBatch) {
		for v := range wire.Verdicts(key, b.Verdicts) {
			given[v.Instance] = true
		}
	}
	for v := range wire.Verdicts(key, verdicts) {
		if !given[v.Instance] {
			kept = verdict.AppendBinary(kept, &v)
		}
	}
	return kept
}

// afterBarrier answers only once all members have taken a new entry, which a deposed home cannot bring about.
func (h *home) afterBarrier(w waiter) {
	h.propose(&replica.Entry{Op: replica.Barrier})
	h.wait(w)
}

func (h *home) wait(w waiter) {
	w.index = h.replica.End()
	h.waiters = append(h.waiters, w)
	h.answerWaiters()
}

func (h *home) answerWaiters() {
	out, n := &h.env.Out, 0
	for ; n < len(h.waiters) && h.waiters[n].index <= h.replica.Applied; n++ {
		switch w := &h.waiters[n]; w.kind {
		case wire.KindCommit:
			done := wire.Done{Ticket: w.ticket, Version: w.id, LastHost: w.lastHost, Wanted: h.wanted(w.hash), Conflicts: w.conflicts}
			out.Send(w.node, done.Append(out.Scratch()))
		case wire.KindLookup:
			if found, ok := h.describe(w.key); ok {
				found.ID = w.id
				out.Send(w.node, found.Append(out.Scratch()))
			}
		case wire.KindFence:
			fenced := wire.Fenced{ID: w.id, Shard: h.Shard, LastVerdict: h.replica.LastVerdict, Purged: h.replica.Purged}
			out.Send(w.node, fenced.Append(out.Scratch()))
		}
	}
	if n > 0 {
		h.waiters = slices.Delete(h.waiters, 0, n)
	}
}
