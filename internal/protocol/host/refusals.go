package host

import (
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/protocol/peerproto"
)

// refusal is the latest time that a sender was told to try an event of a stalled shard again.
// A home that was away has missed the reports, and its grace is shorter than a sender may take.
type refusal struct {
	at     time.Duration
	digest uint64
}

func (r *reports) noteRefusal(shard int, latest refusal) {
	if r.refusals == nil {
		r.refusals = map[int]refusal{}
	}
	r.refusals[shard] = latest
}

// NoteUnready is due while this node refuses events unread, so they may be of any shard. It needs a view.
func (h *Host) NoteUnready() {
	for shard := range h.env.View.Shards {
		h.reminders.reports.noteRefusal(shard, refusal{at: h.env.Now})
	}
}

// reportRefusals tells each leader of its shard's latest refusal for as long as the event may come back, since one that has yet to take office ignores that.
func (h *Host) reportRefusals() {
	refusals := h.reminders.reports.refusals
	if len(refusals) == 0 {
		return
	}
	for _, shard := range slices.Sorted(maps.Keys(refusals)) {
		switch r, leader := refusals[shard], h.env.Leaders()[shard]; {
		case h.env.Now-r.at >= limits.RefusedLease:
			delete(refusals, shard)
		case leader.Normal && h.env.View.Node(leader.Node).Working():
			home, route := h.env.Route(shard)
			m := peerproto.Held{Since: r.at, Refused: []uint64{r.digest}}
			h.env.Out.Send(home, m.Append(h.env.Out.Scratch(), route))
		}
	}
}
