package shard

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/expiry"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// A monitor leaves out the rules that its host knows to be withdrawn. But a host's view may be old,
// so it is the home that keeps such verdicts out of the log. See journal/rule-life.md.

// lacksRules reports whether an earlier leader may have had a version of the rules that this node lacks.
// That version may withdraw or replace a rule, so no home here lets a rule judge until the view has it.
func (s *Set) lacksRules() bool { return s.env.NewestRules() < s.birthRules() }

// withoutWithdrawn drops the verdicts of rules that are withdrawn from a version.
func (h *home) withoutWithdrawn(key string, version uint64, verdicts []byte) (kept []byte) {
	if !h.env.View.AnyWithdrawn(version) {
		return verdicts
	}
	for v := range peerproto.Verdicts(key, verdicts) {
		if !h.env.View.Withdrawn(v.Entity, v.Rule, version) {
			kept = verdict.AppendBinary(kept, &v)
		}
	}
	return kept
}

// mayAwaitWithdrawn reports whether a deadline keeps a monitor beyond its retention, and that may be a withdrawn rule's.
func (h *home) mayAwaitWithdrawn(key string, rec *replica.Record) bool {
	return rec.Deadline != 0 && h.env.View.AnyWithdrawn(rec.Rules) && rec.Deadline-rec.Touched > expiry.Retention(h.env.View, key, rec)
}

// withdrawals changes whenever that can have become true of a monitor that was not written. It is empty while it is true of none.
func (h *home) withdrawals() string {
	var b []byte
	view := h.env.View
	for _, c := range h.replica.Counts() {
		if c.All() > c.Finished() && view.AnyWithdrawn(c.Rules) {
			b = codec.Uint(codec.Uint(codec.Uint(nil, h.env.NewestRules()), view.Timeouts.Retain), view.Timeouts.RetainIdle)
			break
		}
	}
	return string(b)
}
