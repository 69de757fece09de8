package routing

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/protocol/replication"
)

// If both planes fail between two nodes, they bypass the gateways. Only a ping shows that, since mere lateness would get worse with direct frames.
const (
	// A peer that answers pings and nothing else is bypassed for long, since each new try costs a probe.
	longBypass = 10 * time.Second
	// A node that is dense, or has asked through its gateways, pings them once both have been quiet for a beat.
	// While neither answers, all homes bypass them for a little longer.
	briefBypass = 500 * time.Millisecond
)

// doubtGateways is due when a peer answers a ping, but owes another answer. Once may only be lateness.
func (r *Router) doubtGateways(l *link) {
	if l.doubted {
		r.askToBypass(l, longBypass)
	}
	l.doubted = true
}

// watchGateways returns when it is due again.
func (r *Router) watchGateways() time.Duration {
	now, own := r.env.Now, r.self.gateways
	heardAt, expectedFrom := max(r.link(own[0]).heardAt, r.link(own[1]).heardAt), r.density.began
	if heardAt > r.askedAt {
		r.askedAt = 0
	}
	if !r.IsDense() {
		expectedFrom = r.askedAt
	}
	if !r.IsDense() && r.askedAt == 0 || slices.Contains(own[:], r.self.id) {
		r.pingAgainAt = 0
		return replication.Never
	}
	if quietAt := max(heardAt, expectedFrom) + limits.Beat; now < quietAt {
		r.pingAgainAt = 0
		return quietAt
	}
	if now < r.pingAgainAt {
		return r.pingAgainAt
	}
	for _, id := range own {
		r.post(id, kindPing, id, ping{sentAt: now}.append(r.scratch[:0]))
	}
	if r.pingAgainAt == 0 {
		r.pingAgainAt = now + limits.Tick + r.overlay.stride() + 2*r.env.RoundTrip
		return r.pingAgainAt
	}
	r.pingAgainAt = now + briefBypass/2
	for i := range r.env.View.Nodes {
		if n := &r.env.View.Nodes[i]; n.Stores() && n.Working() && n.ID != r.self.id {
			r.askToBypass(r.link(n.ID), briefBypass)
		}
	}
	return r.pingAgainAt
}

// noteLostGateways has all questions repeated once two gateways have gone down in a row, since some frames may have met both.
// A reader would otherwise miss a shard's last verdicts until its next renewal.
func (r *Router) noteLostGateways() {
	view, now, second := r.env.View, r.env.Now, false
	if r.forwardedUntil == 0 || now >= r.forwardedUntil+limits.WatchRenewal {
		return
	}
	for i := range view.Nodes {
		if n := &view.Nodes[i]; !n.Working() && slices.Contains(r.link(n.ID).gateways[:], n.ID) {
			second, r.lostAt = r.lostAt != 0 && now-r.lostAt < limits.WatchRenewal, now
		}
	}
	if !second {
		return
	}
	for i := range view.Nodes {
		if n := &view.Nodes[i]; n.Stores() && n.Working() {
			r.env.AskAgain(n.ID)
		}
	}
}

func (r *Router) askToBypass(l *link, length time.Duration) {
	r.bypass(l, length)
	r.post(l.id, kindDirect, l.id, codec.Uint(r.scratch[:0], length))
}

func (r *Router) bypass(l *link, length time.Duration) {
	if r.env.Now >= l.bypassUntil {
		r.env.Stats.Bypasses++
		r.env.AskAgain(l.id)
	}
	l.bypassUntil = max(l.bypassUntil, r.env.Now+min(length, longBypass))
}
