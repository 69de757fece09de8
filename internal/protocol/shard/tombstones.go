package shard

import (
	"cmp"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

const (
	// tombstoneSteps is how many different end times the tombstones of one retention have. Few values compress well.
	tombstoneSteps = 16
	// prunesPerRetention is how often in that time a shard's tombstones are looked through.
	prunesPerRetention = 8
	// prunePerTick is how many a node looks at in one tick: 50,000 a second.
	prunePerTick = 1024
	stepsPerNote = 256
)

// pruning is a home's walk over its tombstones, which deletes those past their time.
type pruning struct {
	at   time.Duration // when the next walk begins
	from replica.Fingerprint
	// spared says that this walk has passed an old tombstone during a grace, so the next follows when that ends.
	spared  bool
	planned bool
	steps   int
}

// tombstoneFor returns the tombstone of a monitor that expires now.
// It lasts at least RetainIdle from its commit, and longer than the key's last one, so Until tells the key's expiries apart.
func (h *home) tombstoneFor(key string, header *replica.Header) replica.Tombstone {
	timeouts := h.env.View.TimeoutsOfKey(key)
	keep := timeouts.RetainIdle
	step := max(time.Second, (keep / tombstoneSteps).Truncate(time.Second))
	until := (h.env.Now + keep + time.Second).Truncate(step) + step
	entity, _ := cluster.SplitKey(key)
	tombstone := replica.Tombstone{Until: until, Marked: header.Flags&peerproto.Marked != 0, Retention: keep, Entity: replica.HashEntity(entity)}
	if soonestExpiry(timeouts) < limits.HostGiveUp {
		tombstone.At = h.env.Now
	}
	expectsStrays := h.expectsStrays()
	if !expectsStrays && header.Flags&peerproto.Expired == 0 {
		return tombstone
	}
	last := h.replica.Tombstone(key)
	tombstone.Until = max(until, last.Until+time.Second)
	if expectsStrays && (header.Flags&(peerproto.Reborn|peerproto.Forgetful) != 0 || last.KeptUntil != 0) {
		tombstone.KeptUntil = h.straysUntil()
	}
	return tombstone
}

// endOf returns when a key's tombstone lapses.
func (h *home) endOf(key string, t replica.Tombstone) time.Duration {
	if t.Until == 0 { // as for every new key
		return 0
	}
	return t.End(h.env.View.TimeoutsOfKey(key).RetainIdle)
}

// idleRetention returns that of the entity which a tombstone names.
func (h *home) idleRetention() func(replica.EntityHash) time.Duration {
	view, byEntity := h.env.View, map[replica.EntityHash]time.Duration{}
	for _, r := range view.Retentions {
		hash := replica.HashEntity(r.Entity)
		byEntity[hash] = max(byEntity[hash], view.TimeoutsOf(r.Entity).RetainIdle)
	}
	return func(entity replica.EntityHash) time.Duration {
		return cmp.Or(byEntity[entity], view.Timeouts.RetainIdle)
	}
}

// buryJudged gives tombstones to the instances of a key's verdicts that are about to expire, if a machine may return with them.
func (h *home) buryJudged(key string, header *replica.Header, fingerprints []byte) {
	if len(fingerprints) == 0 {
		return
	}
	if t := h.tombstoneFor(key, header); t.KeptUntil != 0 {
		h.propose(&replica.Entry{Op: replica.Bury, Header: replica.Tombstone{KeptUntil: max(t.Until, t.KeptUntil)}.Append(nil), Data: fingerprints})
	}
}

// soonestExpiry is how long after an event has come to one node its key can have expired, if another has taken it.
func soonestExpiry(t cluster.Timeouts) time.Duration {
	return max(min(t.Retain, t.RetainIdle), time.Second) / 2
}

// mayHaveOutwaited reports whether a request for a key with no monitor is so old that another node may have taken its events
// while there was one. They would pass for late or new ones. If no node has taken them, their sender tries again.
func (h *home) mayHaveOutwaited(key string, since time.Duration) bool {
	timeouts, age := h.env.View.TimeoutsOfKey(key), h.env.Now-since
	soonest := soonestExpiry(timeouts)
	if age < soonest {
		return false
	}
	if age > max(timeouts.RetainIdle, limits.HostGiveUp) {
		return true
	}
	tombstone, expiredBy := h.replica.Tombstone(key), h.timers.expiredAt
	if tombstone.At != 0 {
		expiredBy = min(expiredBy, tombstone.At)
	} else { // the retention was longer then
		soonest = max(soonest, limits.HostGiveUp)
	}
	return h.endOf(key, tombstone) > h.servedThrough() && expiredBy-since >= soonest
}

// revive gives a key with no monitor an Expired one, if a tombstone shows that it has had events before.
// Notes are no events, so their keys begin afresh. It fails while the rules are still on their way.
func (h *home) revive(key string) (ok bool) { return h.reviveUnder(key, h.env.NewestRules()) }

func (h *home) reviveUnder(key string, rules uint64) (ok bool) {
	if entity, _ := cluster.SplitKey(key); entity == event.NotesEntity || h.endOf(key, h.replica.Tombstone(key)) <= h.servedThrough() {
		return true
	}
	rec := replica.Record{Header: replica.Header{Rules: rules, Touched: h.env.Now}}
	if h.set.lacksRules() || !h.load(key, &rec) {
		return false
	}
	m, c := &h.set.monitor, peerproto.Commit{Key: key, Version: h.env.NewVersion(), Flags: peerproto.Expired}
	m.Mark(verdict.Expired, expiredMessage)
	env.Describe(&c, m)
	h.write(&c, &rec, new(rec.Header))
	return true
}

const expiredMessage = "an event came after this key's monitor had expired, so the key's events are no longer judged"

// expiryMark is the verdict of an Expired monitor. It is the first that the monitor lists, and takes the place of all that its hosts give.
func (h *home) expiryMark(key string) verdict.Verdict {
	until := cmp.Or(h.replica.Tombstone(key).Until, h.env.Now) // a monitor of an earlier release may have outlasted the tombstone with no mark
	v := verdict.Verdict{
		Instance: verdict.Instance{Expiry: uint64(until / time.Second)},
		Outcome:  verdict.Inconclusive, Reason: verdict.Expired, Message: expiredMessage,
	}
	entity, _ := cluster.SplitKey(key)
	h.env.Rules(h.env.NewestRules()).Entity(entity).Sign(&v, nil)
	return v
}

// prune takes the walk a little further.
func (h *home) prune() {
	p := &h.timers.pruning
	if !p.planned {
		h.planPruning()
	}
	if h.env.Now < p.at || !h.log.AppliedInherited() || h.full() {
		return
	}
	var lapsed []byte
	looked, next, retention := 0, replica.Fingerprint{}, h.idleRetention()
	for fingerprint, tombstone := range h.replica.Tombstones(p.from) {
		if looked == prunePerTick || looked >= stepsPerCheck && h.set.sliceOver() {
			next = fingerprint
			break
		}
		looked++
		if until := max(tombstone.End(retention(tombstone.Entity)), tombstone.KeptUntil); until <= h.servedThrough() {
			lapsed = append(lapsed, fingerprint[:]...)
		} else if until <= h.env.Now {
			p.spared = true
		}
	}
	h.set.pruneBudget -= sweepOverhead + looked
	if len(lapsed) > 0 {
		h.propose(&replica.Entry{Op: replica.Prune, Data: lapsed})
	}
	p.from = next
	if next == (replica.Fingerprint{}) {
		p.at = h.env.Now + h.set.prunePeriod()
		if p.spared {
			p.spared, p.at = false, min(p.at, h.timers.expiryGrace.until)
		}
	}
	h.notePruned()
}

// planPruning goes on where the last home has left off.
func (h *home) planPruning() {
	p, in := &h.timers.pruning, codec.NewReader(h.replica.CatalogRecord(prunedKey))
	if p.planned = true; in.Len() > 0 {
		p.at = min(peerproto.ReadTime(&in), h.env.Now+h.set.prunePeriod())
		copy(p.from[:], in.Rest())
	}
}

// notePruned follows each step. It logs how far a long walk has come.
func (h *home) notePruned() {
	p := &h.timers.pruning
	ended := p.from == replica.Fingerprint{}
	if p.steps++; p.steps%stepsPerNote == 0 || ended && p.steps > 1 {
		h.editCatalog(replica.Edits{}.Set(prunedKey, append(peerproto.AppendTime(nil, p.at), p.from[:]...)))
	}
	if ended {
		p.steps = 0
	}
}

// prunePeriod goes by the shortest retention, since a tombstone that is left past its time counts again during a grace.
func (s *Set) prunePeriod() time.Duration {
	return max(time.Second, s.env.View.ShortestRetainIdle()/prunesPerRetention)
}

// servedThrough is the time by which tombstones and filters lapse. After an outage it stays behind, so that refused events come first.
func (h *home) servedThrough() time.Duration {
	return min(h.env.Now, h.timers.expiryGrace.through(h.env.Now))
}
