package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// When several hosts want one monitor, the home gives them turns. No host starves, because:
//
//   - Only the holder may commit, so no other host can spoil its turn.
//   - At least every second turn goes to the front of the queue.
//   - A turn lasts over twice as long as its host took to answer its last one, in time or not.
//
// A grant also brings the errands of the hosts that wait, so most need no turn of their own.
// See journal/overdue-turns.md.
const (
	// The shortest turn. A large state adds turnPerMiB, since it takes longer to send and to load.
	turnLength = 100 * time.Millisecond
	turnPerMiB = 200 * time.Millisecond
	// maxTook bounds the answers that lengthen a host's turn. With slower ones its senders give up anyway.
	maxTook = 1500 * time.Millisecond
	// maxUsualTook does the same for the last answer of any host, which stands for hosts that have had no turn yet.
	maxUsualTook = 300 * time.Millisecond
	// heldTurn is how long a turn goes on after its host has said that it is still folding.
	heldTurn = time.Second
)

// tour returns a monitor's tour, or nil.
func (h *home) tour(key string) *tour {
	for _, t := range h.tours {
		if t.key == key {
			return t
		}
	}
	return nil
}

// wanted reports whether the committed version of a monitor is about to be replaced.
func (h *home) wanted(key replica.KeyHash) bool {
	return h.replica.InTail(key) || slices.ContainsFunc(h.tours, func(t *tour) bool { return t.hash == key && t.active() })
}

func (h *home) summon(m *peerproto.Summon) {
	rec, ok := h.current(m.Key)
	if !ok {
		return
	}
	if m.Unreadable && rec.Version != 0 { // it is marked and started afresh if it can't be read here either
		h.settle(m.Key, &rec, 0)
		rec = h.replica.Latest(m.Key)
	}
	w := wish{host: m.Host, have: m.Have, errand: m.Errand}
	if e := m.Errand; e != nil {
		if t := h.tour(m.Key); t.hasServed(m.Host, e.ID) {
			h.answerErrand(t, t.find(m.Host), e.Ticket)
			return
		}
		e.Events = slices.Clone(e.Events)
	}
	if m.Turn || m.Errand != nil || h.wanted(replica.HashKey(m.Key)) {
		h.enqueue(m.Key, &rec, w)
	} else {
		h.grant(m.Key, &rec, w, nil)
	}
}

// enqueue gives a host the turn, or a place in the queue.
func (h *home) enqueue(key string, rec *replica.Record, w wish) {
	t := h.tour(key)
	if t == nil {
		t = &tour{key: own(key), hash: replica.HashKey(key)}
		h.tours = append(h.tours, t)
	}
	p := t.join(w.host, h.env.Now)
	last := p.wish
	p.wish = w
	switch {
	case t.holder == nil:
		t.advance(false)
		h.beginTurn(t, rec)
	case p != t.holder:
		if w.errand == nil && p != t.front() && rec.Version != 0 {
			invitation := peerproto.Moved{Key: key, Version: w.refused, Invites: rec.Rules}
			h.env.Out.Send(w.host, invitation.Append(h.env.Out.Scratch()))
		}
	case w.refused != 0 && w.refused != last.refused: // it folded an older state, so its turn is still to come
		h.beginTurn(t, rec)
	case w.errand == nil || last.errand != nil: // not the errand that crossed its grant
		h.grant(key, rec, w, t)
	}
}

func (h *home) beginTurn(t *tour, rec *replica.Record) {
	t.until = h.env.Now + turnLength + turnPerMiB*time.Duration(len(rec.State))>>20
	t.holder.granted(h.env.Now)
	h.grant(t.key, rec, t.holder.wish, t)
}

// overdue reports whether the present turn has run out.
func (h *home) overdue(t *tour) bool {
	return t.active() && h.env.Now >= t.until+2*max(t.holder.took, h.usualTook)
}

// answered learns from a commit or a hold how long its host needs for a turn. p may be nil.
func (h *home) answered(p *place) {
	if p != nil && p.firstGrant != 0 {
		p.took, h.usualTook = min(h.env.Now-p.firstGrant, maxTook), min(h.env.Now-p.lastGrant, maxUsualTook)
		p.firstGrant = 0
	}
}

// holdTurn keeps quick commits of other hosts from making a slow fold stale each time that it is tried.
func (h *home) holdTurn(key string, host cluster.NodeID) {
	t := h.tour(key)
	h.answered(t.find(host))
	if t.active() && t.holder.host == host {
		t.until, t.holder.heardAt = max(t.until, h.env.Now+heldTurn), h.env.Now
	}
}

// answerErrands tells the hosts whose errands a commit has run, once it is committed.
func (h *home) answerErrands(t *tour, receipts []peerproto.Receipt) {
	for _, p := range t.places {
		if e := p.errand; e != nil {
			if i := slices.IndexFunc(receipts, func(r peerproto.Receipt) bool { return r.ID == e.ID }); i >= 0 {
				p.serve(receipts[i])
				h.answerErrand(t, p, e.Ticket)
			}
		}
	}
}

func (h *home) answerErrand(t *tour, p *place, ticket uint32) {
	rec := h.replica.Latest(t.key)
	h.wait(waiter{
		kind: peerproto.KindCommit, node: p.host, id: p.served.ID, ticket: ticket, hash: t.hash, conflicts: p.served.Conflicts,
		key: largeKey(t.key, len(rec.State), &rec.Header),
	})
}

// endTurn goes on to the next host without waiting for the commit's sync.
func (h *home) endTurn(t *tour, host cluster.NodeID, version uint64) {
	switch p := t.find(host); {
	case p == nil:
	case len(t.places) == 1: // the usual case: one wrong guess, and no crowd
		h.tours = slices.DeleteFunc(h.tours, func(other *tour) bool { return other == t })
	default:
		p.serve(peerproto.Receipt{ID: version})
		p.heardAt = h.env.Now
		h.nextTurn(t, false)
	}
}

func (h *home) nextTurn(t *tour, lapsed bool) {
	t.advance(lapsed)
	if t.active() {
		rec := h.replica.Latest(t.key)
		h.beginTurn(t, &rec)
	}
}

// tickTours ends the turns that have run out, and the tours that nobody needs any more.
func (h *home) tickTours() {
	for _, t := range h.tours {
		t.forgetSilent(h.env.Now)
		if h.overdue(t) {
			h.nextTurn(t, true)
		}
	}
	h.tours = slices.DeleteFunc(h.tours, func(t *tour) bool { return len(t.places) == 0 })
}

// grant sends a monitor to a host. t is nil unless it is that host's turn.
func (h *home) grant(key string, rec *replica.Record, w wish, t *tour) {
	g := peerproto.Grant{Key: key, Version: rec.Version, Rules: rec.Rules, Refused: w.refused}
	g.SetState(rec.State, w.have)
	if rec.Version == 0 {
		g.Rules = h.set.birthRules()
	} else if t != nil {
		g.Errands = t.errands(rec.Rules)
	}
	if cargo := (env.Cargo{Kind: peerproto.KindGrant, ID: g.Version ^ g.Refused}); h.env.Admits(w.host, cargo, len(g.Data)) {
		h.env.Ship(w.host, cargo, len(g.Data), g.Append)
	}
}
