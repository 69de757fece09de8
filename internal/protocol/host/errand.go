package host

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

const (
	// maxErrandBytes lets the errands of many hosts fit one turn.
	maxErrandBytes = 16 << 10
	// One event may pass that, up to maxLoneBytes. A larger one waits for its own host's turn.
	maxLoneBytes = 64 << 10
)

// invited hears that other hosts are ahead in the queue for a monitor, and leaves the waiting events for them to fold.
func (h *Host) invited(s *stay, m *peerproto.Moved) {
	switch {
	case s.visit == nil:
		return
	case s.phase == committing && s.commit.Version == m.Version:
		h.takeBack(s)
	case s.phase != summoning:
		return
	}
	s.outdate()
	s.crowded = true
	if s.rules != m.Invites {
		s.rules, s.loaded = m.Invites, nil
	}
	if s.errand == nil {
		s.errand = h.packErrand(s)
	}
	if s.errand != nil || s.phase == committing {
		s.phase = summoning
		h.sendHome(s)
	}
}

// takeBack undoes a commit that was refused. What remains of the state need not travel again.
func (h *Host) takeBack(s *stay) {
	h.env.Stats.Refolds++
	s.setState(s.commit.Keep, nil)
	s.loaded = nil
	s.dropErrands()
}

// packErrand returns the first waiting events with only the attributes that the rules read, or nil.
func (h *Host) packErrand(s *stay) *peerproto.Errand {
	entity, _ := h.rulesOf(s)
	if entity == nil {
		return nil
	}
	errand := peerproto.Errand{ID: h.env.NewVersion(), Ticket: uint32(s.id), Rules: s.rules}
	var attrs []byte
	for i := range s.events[:min(len(s.events), peerproto.MaxErrandEvents)] {
		e, longer := *s.events[i].event(), errand
		attrs = entity.Type(e.Type).Trim(attrs[:0], e.Attrs)
		e.Attrs = attrs
		if longer.Add(&e); len(longer.Events) > maxLoneBytes || i > 0 && len(longer.Events) > maxErrandBytes {
			break
		}
		errand = longer
	}
	if errand.Count == 0 {
		return nil
	}
	return &errand
}

// errandDone acknowledges the events that another host has committed.
func (h *Host) errandDone(s *stay, conflicts uint64) {
	s.outdate()
	s.folded, s.errand = s.errand.Count, nil
	for i := range s.events[:s.folded] {
		if s.events[i].result = request.Acked; conflicts>>i&1 != 0 {
			s.events[i].result = request.Conflict
		}
	}
	s.freePlace()
	h.acknowledge(s)
}

// takeErrands adds other hosts' events to those that wait here.
func (h *Host) takeErrands(s *stay, errands []*peerproto.Errand) {
	for _, errand := range errands {
		errand.Events = slices.Clone(errand.Events)
		events, err := errand.Unpack(cluster.SplitKey(s.key()))
		if err != nil {
			h.env.Stats.BadMessages++
			continue
		}
		s.events = h.appendUnawaited(s.events, &batch{Batch: request.Batch{Events: events}, errand: errand.ID})
	}
}

// dropErrands forgets other hosts' events. The home keeps those that are not committed.
func (v *visit) dropErrands() {
	v.events = slices.DeleteFunc(v.events, func(w waiting) bool { return w.batch.errand != 0 })
}

// receipts lists the errands whose events were all folded.
func receipts(folded []waiting) (all []peerproto.Receipt) {
	var receipt peerproto.Receipt
	for i := range folded {
		w := &folded[i]
		if w.batch.errand == 0 {
			continue
		}
		if w.index == 0 {
			receipt = peerproto.Receipt{ID: w.batch.errand}
		}
		if w.result == request.Conflict {
			receipt.Conflicts |= 1 << w.index
		}
		if w.index == len(w.batch.Events)-1 {
			all = append(all, receipt)
		}
	}
	return all
}
