package host

import (
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// maxReports is how many keys a host names between two renewals, besides those in long work.
// More would feed an overload, so one report to each home then stands for all keys.
const maxReports = 16

// maxRefusalReports is the same for keys whose events are refused in a stall, while none queue for a place. Unnamed, they lose their first time.
const maxRefusalReports = 1024

// queuedFor is how long events wait for a place before that is reported. The report still comes within a deadline's slack.
const queuedFor = limits.DeadlineSlack - 2*limits.Tick

// reports is what a host keeps track of to tell the homes of the events that wait here.
type reports struct {
	renewedAt time.Duration
	queueAt   time.Duration                    // when the events that wait for a place were last reported
	rulesAt   time.Duration                    // and those that wait for their entity's rules
	named     int                              // since the last renewal
	refused   int                              // likewise, the keys that were named for refusals
	unnamed   map[cluster.NodeID]time.Duration // by home, when the oldest event arrived that no report has named
	refusals  map[int]refusal                  // by shard
}

// ReportHeld tells the homes of the events that have waited here for long, so that no deadline
// fires which they came in time for. It is due in every tick, after Tick.
func (h *Host) ReportHeld() {
	r, now := &h.reminders.reports, h.env.Now
	for _, b := range h.residents.busy {
		if now-b.since < youngOperation {
			continue
		}
		switch s := b.resident; s.phase {
		case lackingRules, fetching, queued, searching:
			if now-s.reportedAt >= limits.HeldRenewal {
				s.reportedAt = now
				h.tellHolders(peerproto.Held{Key: s.key(), Since: s.heldSince()})
			}
		case acquiring, committing: // the home has the request, unless it must be repeated
			if s.sentAt == now && now-s.heldSince() >= resendAfter {
				h.report(peerproto.Held{Key: s.key(), Since: s.heldSince()})
			}
		case parked: // its shard may only seem stalled
			if now-max(s.reportedAt, s.startedAt) >= resendAfter {
				s.reportedAt = now
				h.report(peerproto.Held{Key: s.key(), Since: s.heldSince()})
			}
		case starting:
		}
	}
	if now-r.queueAt >= limits.HeldRenewal && h.coverQueue() || now-r.renewedAt >= limits.HeldRenewal {
		h.reportUnnamed()
		h.reportRefusals()
		r.renewedAt, r.named, r.refused, r.unnamed = now, 0, 0, nil
	}
}

// ReportUncompiled tells every home of events that can't be submitted until the newest rules are compiled. It is due again and again until then, for the oldest first.
func (h *Host) ReportUncompiled(since time.Duration) {
	r, now := &h.reminders.reports, h.env.Now
	if now-since < queuedFor || now-r.rulesAt < limits.HeldRenewal {
		return
	}
	r.rulesAt = now
	m := peerproto.Held{Since: since}
	for i := range h.env.View.Nodes {
		if n := &h.env.View.Nodes[i]; n.Working() {
			h.env.Out.Send(n.ID, m.Append(h.env.Out.Scratch(), peerproto.Route{}))
		}
	}
}

// report names a key if there is room for that.
func (h *Host) report(m peerproto.Held) {
	r, shard := &h.reminders.reports, h.env.View.ShardOf(m.Key)
	stall := h.stalls.of(shard)
	refusedInStall := len(m.Refused) > 0 && (!h.serving(shard) || stall.stalled || stall.since > m.Since)
	if refusedInStall {
		r.noteRefusal(shard, refusal{at: h.env.Now, digest: m.Refused[0]})
	}
	switch {
	case !h.serving(shard): // it will begin with a grace
	case refusedInStall && r.refused < maxRefusalReports && h.env.Now-r.queueAt >= limits.HeldLease:
		r.refused++
		h.tellHolders(m)
	case r.named < maxReports:
		r.named++
		h.tellHolders(m)
	default:
		h.leaveUnnamed(shard, m.Since)
	}
}

// leaveUnnamed has the next report to a shard's home cover events that have waited since a time.
func (h *Host) leaveUnnamed(shard int, since time.Duration) {
	r := &h.reminders.reports
	if r.unnamed == nil {
		r.unnamed = map[cluster.NodeID]time.Duration{}
	}
	home, _ := h.env.Route(shard)
	if known, ok := r.unnamed[home]; !ok || since < known {
		r.unnamed[home] = since
	}
}

// reportRefused is for the events of a batch that have had no place.
func (h *Host) reportRefused(b *batch) {
	var key []byte
	var digests []uint64
	for i := b.taken; i < len(b.Events); i++ {
		e := &b.Events[i]
		digests = append(digests, peerproto.EventDigest(e.ID))
		if i == len(b.Events)-1 || e.Key != b.Events[i+1].Key || e.Entity != b.Events[i+1].Entity {
			key = cluster.AppendKey(key[:0], e.Entity, e.Key)
			h.report(peerproto.Held{Key: string(key), Since: b.since, Refused: digests})
			digests = digests[:0]
		}
	}
}

// reportRetry is for events of an operation whose senders are told to try again.
func (h *Host) reportRetry(s *resident, events []waiting) {
	digests := make([]uint64, len(events))
	for i := range events {
		digests[i] = peerproto.EventDigest(events[i].event().ID)
	}
	h.report(peerproto.Held{Key: s.key(), Since: s.heldSince(), Refused: digests})
}

// reportCommitted is for folded events that have outlasted their senders. On a busy key, their repeats may be refused without end.
func (h *Host) reportCommitted(s *resident) {
	var digests []uint64
	for i := range s.events[:s.folded] {
		if w := &s.events[i]; w.batch.outlasted {
			digests = append(digests, peerproto.EventDigest(w.event().ID))
		}
	}
	if digests != nil {
		h.tellHolders(peerproto.Held{Key: s.key(), Committed: digests})
	}
}

// coverQueue has the next reports cover the events that wait for a place, and says whether there are any to report.
// Those go to every home, since they also stand for the events that come until the next.
func (h *Host) coverQueue() bool {
	r, now := &h.reminders.reports, h.env.Now
	since := now
	if b := h.queue.oldest(now); b != nil {
		since = b.since
	}
	for _, s := range h.ready.all() {
		if s.operation != nil {
			since = min(since, s.events[0].since)
		}
	}
	if now-since < queuedFor {
		return false
	}
	r.queueAt = now
	for shard := range h.env.Leaders() {
		h.leaveUnnamed(shard, since)
	}
	return true
}

func (h *Host) reportUnnamed() {
	r, now := &h.reminders.reports, h.env.Now
	for _, home := range slices.Sorted(maps.Keys(r.unnamed)) {
		if h.env.View.Node(home).Working() {
			m := peerproto.Held{Since: max(r.unnamed[home], now-giveUpAfter)}
			h.env.Out.Send(home, m.Append(h.env.Out.Scratch(), peerproto.Route{}))
		}
	}
}

// tellHolders includes the one that does not lead, since it may take over at any moment.
func (h *Host) tellHolders(m peerproto.Held) {
	shard := h.env.View.ShardOf(m.Key)
	_, route := h.env.Route(shard)
	for _, holder := range h.env.View.Shards[shard].WithRole(cluster.States) {
		if h.env.View.Node(holder).Working() {
			h.env.Out.Send(holder, m.Append(h.env.Out.Scratch(), route))
		}
	}
}

// heldSince is when the oldest waiting event arrived. The queue is fair, so that need not be the first.
func (v *operation) heldSince() time.Duration {
	since := v.events[0].batch.since
	for i := range v.events {
		if b := v.events[i].batch; b.delegation == 0 { // the other host reports those
			since = min(since, b.since)
		}
	}
	return since
}
