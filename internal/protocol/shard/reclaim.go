package shard

import (
	"bytes"
	"math"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/expiry"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// Two histories of one monitor can't be merged, since a state does not have its events. So a monitor that a
// returning disk has in another version is marked, and gets that disk's verdicts for the instances that have none.
// One that the shard lacks starts over, and takes the first state that is offered before its next event.
// If the monitor has expired here, the tombstones of its instances say which those are.

const (
	strayMessage = "this monitor's shard went on without machines that had taken events of this key"
	// offersEndAfter is a pause that no running node makes between its offers.
	offersEndAfter = 5 * offerResend
)

// straysUntil is the time by which all that the shard's last reset gave up has expired.
func (h *home) straysUntil() time.Duration {
	return h.placement.ResetAt + min(h.env.View.Memory(), math.MaxInt64-h.placement.ResetAt)
}

// expectsStrays reports whether machines may still return with monitors and verdicts that the shard went on without.
func (h *home) expectsStrays() bool { return h.placement.Resets > 0 && h.env.Now < h.straysUntil() }

// reclaimAll takes what the shard lacks of an offer. If it can't take all now, it gives no answer, and the offer comes again.
func (h *home) reclaimAll(from cluster.NodeID, m *peerproto.Strays) {
	id, all := m.ID, true
	for i := range m.Monitors {
		if h.full() || h.set.lacksRules() {
			return
		}
		all = h.reclaim(&m.Monitors[i]) && all // so that what the later ones need is read meanwhile too
	}
	if all {
		if h.awaitsOffers() {
			h.offersEndAt = h.env.Now + offersEndAfter
		}
		h.afterBarrier(from, func() {
			if h.mayShow(h.replica.LastVerdict) {
				h.env.Out.Send(from, codec.Fixed64(h.Append(h.env.Out.Scratch(), peerproto.KindAdopted), id))
			}
		})
	}
}

func (h *home) reclaim(s *peerproto.Stray) (ok bool) {
	stray := replica.Record{Header: replica.Header{
		Version: s.Version, Rules: s.Rules, RulesDigest: s.RulesDigest, Flags: s.Flags & peerproto.Ended, Touched: s.Touched,
	}}
	if h.reclaimResolutions(s); h.replica.Latest(s.Key).Version == s.Version {
		return true
	}
	expired, ok := h.hasExpired(s.Key, stray, s.Deadline)
	if !ok || expired && !h.outlastsRetention(s) {
		return ok
	}
	if tombstone := h.replica.Tombstone(s.Key); s.Touched < h.expiry().EndOf(s.Key, tombstone) { // or else the key has been used afresh there
		s.Batches = h.withoutJudged(s.Key, s.Batches, &tombstone)
		if len(s.Batches) == 0 && tombstone.Marked || expired && !h.outlastsRetention(s) {
			return true // the key has had all its verdicts
		}
	}
	if h.replica.Latest(s.Key).Version == 0 && !h.reclaimExpiry(s, stray) {
		return false
	}
	rec, ok := h.current(s.Key)
	if !ok {
		return false
	}
	if rec.Version == 0 {
		rec = stray
		if h.reclaimMark(s, &rec, 0) {
			if rec, ok = h.current(s.Key); !ok {
				return false
			}
		}
	}
	if rec.Flags&peerproto.Expired == 0 && !showsItsLoss(&rec.Header) && !h.markStray(s.Key, &rec) {
		return false
	}
	return (len(s.Batches) == 0 || h.reclaimVerdicts(s.Key, s.Batches)) && (len(s.State) == 0 || h.reclaimState(s, stray))
}

// showsItsLoss reports whether a stray is no news to a monitor that knows of the last reset. The mark of one that has had a cut expires.
func showsItsLoss(header *replica.Header) bool {
	return header.Flags&peerproto.Reborn != 0 && header.Eras == 0
}

// reclaimState has a marked monitor go on from a stray's state, if it has had no event of its own. It fails while rules are on their way.
func (h *home) reclaimState(s *peerproto.Stray, stray replica.Record) (ok bool) {
	rec, m := h.replica.Latest(s.Key), &h.set.monitor
	if len(rec.State) > wholeStateBytes || rec.HasParts() || rec.Flags&peerproto.Expired != 0 || h.rulesGone(&stray) {
		return true
	}
	if h.full() || !h.load(s.Key, &rec) {
		return false
	}
	if own := m.Summary(); own.Events > 0 || own.Waiting || m.ExpectsLostTriggers() {
		return true
	}
	if stray.State, stray.Deadline = bytes.Clone(s.State), s.Deadline; !h.load(s.Key, &stray) {
		return false
	}
	keys := replica.PiecesOf(s.Key)
	for _, part := range s.Parts { // before the state, so that no log has it without them
		h.propose(&replica.Entry{Op: replica.Write, Key: keys.Prefix() + part.Key, Header: part.Header, Data: part.Data})
	}
	if !h.guard(s.Key, func() {
		if lead := h.leadOf(&stray.Header); lead > 0 {
			m.Rewind(lead)
		}
		m.Mark(verdict.StateLost, strayMessage)
	}) || m.Lacks() {
		return true
	}
	env.AppendVerdicts(nil, m) // the key has its mark
	c := peerproto.Commit{Key: s.Key, Version: h.env.NewVersion(), Flags: peerproto.Reborn}
	env.Describe(&c, m)
	c.Keep = 0
	c.Data, _ = m.State()
	if c.Deadline != 0 {
		h.offersEndAt = h.env.Now + offersEndAfter
	}
	header := rec.Header
	header.Rules, header.Touched, header.Eras = stray.Rules, h.env.Now, s.Eras
	if s.Eras > 0 {
		h.noteRebirth(s.Key)
	}
	h.write(&c, &rec, &header)
	return true
}

// awaitsOffers reports whether an instance that is open in a reclaimed state may have a verdict in an offer to come. Its timeout would take that one's place.
func (h *home) awaitsOffers() bool {
	return h.offersEndAt != 0 && (h.env.Now < h.offersEndAt || h.placement.OneCopy)
}

// withoutJudged leaves out the verdicts whose instances have had one from the monitor that a tombstone stands for.
func (h *home) withoutJudged(key string, batches [][]byte, tombstone *replica.Tombstone) (left [][]byte) {
	judged := h.replica.Judged()
	for _, batch := range batches {
		var lacked []byte
		for v := range peerproto.Verdicts(key, batch) {
			if isMark := v.Instance == (verdict.Instance{Rule: verdict.Monitor}); !judged(&v) && (!isMark || !tombstone.Marked) {
				lacked = verdict.AppendBinary(lacked, &v)
			}
		}
		if len(lacked) > 0 {
			stamp, _ := peerproto.StampOf(batch)
			left = append(left, append(stamp.Append(nil), lacked...))
		}
	}
	return left
}

// reclaimExpiry is revive for a stray. If a late event has revived the key on that disk too, its mark is the one that readers know.
func (h *home) reclaimExpiry(s *peerproto.Stray, stray replica.Record) (ok bool) {
	stray.Flags |= peerproto.Expired
	return h.remembersExpiry(s.Key) && h.reclaimMark(s, &stray, h.expiryMark(s.Key).Expiry) ||
		h.revive(s.Key) || h.reviveUnder(s.Key, s.Rules) // the newest may lack its entity
}

// hasExpired reports whether a stray is past its retention, or may be an earlier version of a monitor that has ended and expired here.
// The retention of one with a deadline counts from the last verdict that it could have had. It fails while the stray's rules compile.
func (h *home) hasExpired(key string, stray replica.Record, deadline time.Duration) (expired, ok bool) {
	if deadline != 0 {
		wait, ok := h.longestWait(key, &stray)
		if !ok {
			return false, false
		}
		stray.Touched = max(deadline, stray.Touched+wait)
	}
	return h.expiry().PastRetention(key, &stray) || h.env.Now-stray.Touched > h.env.View.TimeoutsOfKey(key).Retain && h.remembersExpiry(key), true
}

// outlastsRetention reports whether a stray has a verdict for which the shard would have kept its monitor.
func (h *home) outlastsRetention(s *peerproto.Stray) bool {
	return slices.ContainsFunc(s.Batches, func(verdicts []byte) bool {
		return expiry.Outlasts(h.env, &replica.Batch{Key: s.Key, Verdicts: verdicts}, nil)
	})
}

// longestWait is how long after a stray's last event a deadline can still give it a verdict. It fails while its rules compile.
func (h *home) longestWait(key string, stray *replica.Record) (wait time.Duration, ok bool) {
	if h.rulesGone(stray) {
		return h.env.View.LongestWait(), true
	}
	entity, _ := cluster.SplitKey(key)
	if rules := h.env.Rules(stray.Rules).Entity(entity); rules != nil {
		return h.env.View.Timeouts.Pending + min(rules.LongestWithin(), cluster.MaxTimeout), true
	}
	return h.env.View.LongestWait(), !h.env.Compiling(stray.Rules)
}

// remembersExpiry reports whether a key has a tombstone, or the monitor that has taken its place.
func (h *home) remembersExpiry(key string) bool {
	if rec := h.replica.Latest(key); rec.Version != 0 {
		return rec.Flags&peerproto.Expired != 0
	}
	return h.expiry().Remembers(key, h.replica.Tombstone(key))
}

// reclaimMark logs a monitor that the shard lacks with its mark for an expiry, or for none, if the offer has that. A new one would take its place.
func (h *home) reclaimMark(s *peerproto.Stray, rec *replica.Record, expiry uint64) (found bool) {
	for _, batch := range s.Batches {
		for v := range peerproto.Verdicts(s.Key, batch) {
			if v.Rule == verdict.Monitor && v.Expiry == expiry {
				stamp, _ := peerproto.StampOf(batch)
				rec.Flags |= peerproto.Marked
				h.logAgain(s.Key, rec, stamp, verdict.AppendBinary(nil, &v))
				return true
			}
		}
	}
	return false
}

// markStray marks a monitor whose key has had events that it lacks. It fails while the rules are still on their way.
func (h *home) markStray(key string, rec *replica.Record) (ok bool) {
	if h.rulesGone(rec) {
		return h.settle(key, rec, 0)
	}
	if !h.load(key, rec) {
		return false
	}
	m, c := &h.set.monitor, peerproto.Commit{Key: key, Version: h.env.NewVersion(), Flags: peerproto.Reborn}
	m.Mark(verdict.StateLost, strayMessage)
	c.Verdicts, rec.Touched = env.AppendVerdicts(nil, m), h.env.Now
	env.Describe(&c, m)
	h.write(&c, rec, new(rec.Header))
	return true
}

// reclaimVerdicts logs the verdicts whose instances have none.
func (h *home) reclaimVerdicts(key string, batches [][]byte) (ok bool) {
	rec := h.replica.Latest(key)
	given := h.givenOf(key, rec.LastVerdict)
	if given.unread != 0 {
		return false
	}
	for _, batch := range batches {
		stamp, _ := peerproto.StampOf(batch)
		lacked := h.withoutWithdrawn(key, stamp.Rules, given.without(batch))
		if len(lacked) == 0 {
			continue
		}
		if h.full() {
			return false
		}
		h.logAgain(key, &rec, stamp, lacked)
		given.catchUp(&h.replica, rec.LastVerdict)
	}
	return true
}

// logAgain adds verdicts to a monitor. They are listed as new, and show their own time and version of the rules.
func (h *home) logAgain(key string, rec *replica.Record, stamp peerproto.Stamp, verdicts []byte) {
	h.beforeWriting(key, &rec.Header)
	stamp.At = h.env.Now
	rec.Flags &^= peerproto.Intact // its state does not know them
	e := replica.Entry{Op: replica.Write, Key: key, Keep: len(rec.State), Previous: rec.LastVerdict}
	rec.Version, rec.Touched, rec.LastVerdict = h.env.NewVersion(), h.env.Now, h.replica.End()+1
	e.Header, e.Verdicts = rec.Append(nil), append(stamp.Append(nil), verdicts...)
	h.propose(&e)
}
