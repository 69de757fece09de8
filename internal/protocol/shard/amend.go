package shard

import (
	"cmp"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// Once a put for existing keys has returned, every home has its version, or knows that it lacksRules. A home gives
// a monitor those rules before it takes an event or fires a deadline. So a host that has not heard of the put builds
// on a state that is no longer the latest, and must fold again. See journal/rules-for-existing-keys.md.

// maxStranded bounds the monitors of which a home remembers that they can't take an edition.
const maxStranded = 4096

// dueEdition returns the one that a monitor has yet to take, or 0.
func (h *home) dueEdition(key string, rec *replica.Record) uint64 {
	if len(h.env.View.Amendments) == 0 || rec.Version == 0 || rec.Flags&peerproto.Expired != 0 {
		return 0
	}
	entity, _ := cluster.SplitKey(key)
	if edition := h.env.View.DueEdition(entity, rec.Rules); edition != rec.Rules && h.stranded[key] != edition {
		return edition
	}
	return 0
}

// compilesDueEdition reports whether a monitor has to wait for that.
func (h *home) compilesDueEdition(key string, rec *replica.Record) bool {
	edition := h.dueEdition(key, rec)
	return edition != 0 && h.env.Rules(edition) == nil && h.env.Compiling(edition)
}

// amend gives a monitor that is not lost its due edition, and brings rec up to date. It reports whether the monitor may judge.
func (h *home) amend(key string, rec *replica.Record) bool {
	edition := h.dueEdition(key, rec)
	if edition == 0 {
		return true
	}
	set := h.env.Rules(edition)
	if set == nil && !h.env.Compiling(edition) { // it does not compile, which has been logged
		return true
	}
	if set == nil || h.full() || h.mayLackPiece(rec) || !h.load(key, rec) {
		return false
	}
	entity, _ := cluster.SplitKey(key)
	m, header := &h.set.monitor, rec.Header
	m.WriteAtMost(cmp.Or(h.env.Encoding, monitor.Pieces))
	m.SetTimeout(h.env.View.Timeouts.Pending)
	wasEnded := m.Summary().Ended
	result := monitor.Interrupted
	h.guard(key, func() { result = m.Adopt(set.Entity(entity), rec.Touched) })
	switch {
	case result == monitor.Interrupted, len(rec.State) == 0:
		h.giveUpState(key, rec)
		return false
	case result == monitor.Adopted:
		if header.Rules = edition; wasEnded && !m.Summary().Ended {
			rec.Flags &^= peerproto.Ended
		}
	}
	if m.Unsaved() > 0 {
		if !h.writeAmended(key, rec, header, result == monitor.Parting) {
			return false
		}
		*rec = h.replica.Latest(key)
	}
	if result == monitor.Stranded {
		if len(h.stranded)%maxStranded == 0 {
			h.stranded = map[string]uint64{}
		}
		h.stranded[own(key)] = edition
	}
	return result != monitor.Parting
}

// writeAmended logs what the set's monitor has done for an adoption. A timer goes on with one that is unfinished.
func (h *home) writeAmended(key string, rec *replica.Record, header replica.Header, unfinished bool) bool {
	m := &h.set.monitor
	c := peerproto.Commit{Key: key, Version: h.env.NewVersion(), Verdicts: env.AppendVerdicts(nil, m)}
	if env.Describe(&c, m); unfinished {
		c.Deadline = 1
	}
	if len(c.Verdicts) > 0 {
		header.Touched = h.env.Now
	}
	if !h.mayWrite(&c, rec) {
		return false
	}
	h.writePieces(&c)
	h.write(&c, rec, &header)
	if t := h.waitQueue(key); t != nil {
		h.inviteAgain(t, header.Rules)
	}
	return true
}

// inviteAgain asks for new delegations in place of those that were trimmed for other rules.
func (h *home) inviteAgain(t *waitQueue, rules uint64) {
	for _, p := range t.contenders {
		if p.delegation != nil && p.delegation.Rules != rules {
			p.delegation = nil
			h.invite(t.key, rules, p.leaseRequest)
		}
	}
}
