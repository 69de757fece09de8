package expiry

import (
	"cmp"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/chore"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

const (
	// tombstoneSteps is how many different end times the tombstones of one retention have. Few values compress well.
	tombstoneSteps = 16
	// prunesPerRetention is how often in that time a shard's tombstones are looked through.
	prunesPerRetention = 8
	stepsPerNote       = 256
)

// PrunePerTick is how many tombstones a node looks at in one tick: 50,000 a second.
const PrunePerTick = 1024

// prunedKey is the catalog's record of when the walk over the tombstones goes on, and from where.
const prunedKey = "p"

// pruning is a home's walk over its tombstones, which deletes those past their time.
type pruning struct {
	at   time.Duration // when the next walk begins
	from replica.Fingerprint
	// heldBack says that this walk has passed an old tombstone during a grace, so the next follows when that ends.
	heldBack bool
	planned  bool
	steps    int
}

// tombstoneFor returns the tombstone of a monitor that expires now.
// It lasts at least RetainIdle from its commit, and longer than the key's last one, so Until tells the key's expiries apart.
func (x *Expiry) tombstoneFor(key string, header *replica.Header) replica.Tombstone {
	timeouts := x.env.View.TimeoutsOfKey(key)
	keep := timeouts.RetainIdle
	step := max(time.Second, (keep / tombstoneSteps).Truncate(time.Second))
	until := (x.env.Now + keep + time.Second).Truncate(step) + step
	entity, _ := cluster.SplitKey(key)
	tombstone := replica.Tombstone{Until: until, Marked: header.Flags&peerproto.Marked != 0, Retention: keep, Entity: replica.HashEntity(entity)}
	if soonestExpiry(timeouts) < limits.HostGiveUp {
		tombstone.At = x.env.Now
	}
	straysUntil, expectsStrays := x.shard.StraysUntil()
	if !expectsStrays && header.Flags&peerproto.Expired == 0 {
		return tombstone
	}
	last := x.shard.Tombstone(key)
	tombstone.Until = max(until, last.Until+time.Second)
	if expectsStrays && (header.Flags&(peerproto.Reborn|peerproto.Forgetful) != 0 || last.KeptUntil != 0) {
		tombstone.KeptUntil = straysUntil
	}
	return tombstone
}

// EndOf returns when a key's tombstone lapses.
func (x *Expiry) EndOf(key string, t replica.Tombstone) time.Duration {
	if t.Until == 0 { // as for every new key
		return 0
	}
	return t.End(x.env.View.TimeoutsOfKey(key).RetainIdle)
}

// Remembers reports whether a key's tombstone still counts.
func (x *Expiry) Remembers(key string, t replica.Tombstone) bool {
	return t.Until != 0 && x.EndOf(key, t) > x.ServedThrough()
}

// idleRetention returns that of the entity which a tombstone names.
func (x *Expiry) idleRetention() func(replica.EntityHash) time.Duration {
	view, byEntity := x.env.View, map[replica.EntityHash]time.Duration{}
	for _, r := range view.Retentions {
		hash := replica.HashEntity(r.Entity)
		byEntity[hash] = max(byEntity[hash], view.TimeoutsOf(r.Entity).RetainIdle)
	}
	return func(entity replica.EntityHash) time.Duration {
		return cmp.Or(byEntity[entity], view.Timeouts.RetainIdle)
	}
}

// buryJudged gives tombstones to the instances of a key's verdicts that are about to expire, if a machine may return with them.
func (x *Expiry) buryJudged(key string, header *replica.Header, fingerprints []byte) {
	if len(fingerprints) == 0 {
		return
	}
	if t := x.tombstoneFor(key, header); t.KeptUntil != 0 {
		x.shard.Log(&replica.Entry{Op: replica.Bury, Header: replica.Tombstone{KeptUntil: max(t.Until, t.KeptUntil)}.Append(nil), Data: fingerprints})
	}
}

// soonestExpiry is how long after an event has come to one node its key can have expired, if another has taken it.
func soonestExpiry(t cluster.Timeouts) time.Duration {
	return max(min(t.Retain, t.RetainIdle), time.Second) / 2
}

// MayHaveOutwaited reports whether a request for a key with no monitor is so old that another node may have taken its events
// while there was one. They would pass for late or new ones. If no node has taken them, their sender tries again.
func (x *Expiry) MayHaveOutwaited(key string, since time.Duration) bool {
	timeouts, age := x.env.View.TimeoutsOfKey(key), x.env.Now-since
	soonest := soonestExpiry(timeouts)
	if age < soonest {
		return false
	}
	if age > max(timeouts.RetainIdle, limits.HostGiveUp) {
		return true
	}
	tombstone, expiredBy := x.shard.Tombstone(key), x.expiredAt
	if tombstone.At != 0 {
		expiredBy = min(expiredBy, tombstone.At)
	} else { // the retention was longer then
		soonest = max(soonest, limits.HostGiveUp)
	}
	return x.Remembers(key, tombstone) && expiredBy-since >= soonest
}

// Prune takes the walk a little further, if one is due.
func (x *Expiry) Prune(budget chore.Budget) {
	p := &x.pruning
	if !p.planned {
		x.planPruning()
	}
	if x.env.Now < p.at || x.shard.Full() {
		return
	}
	var lapsed []byte
	looked, next, retention := 0, replica.Fingerprint{}, x.idleRetention()
	for fingerprint, tombstone := range x.shard.Tombstones(p.from) {
		if looked == PrunePerTick || looked >= chore.StepsPerCheck && budget.SliceOver() {
			next = fingerprint
			break
		}
		looked++
		if until := max(tombstone.End(retention(tombstone.Entity)), tombstone.KeptUntil); until <= x.ServedThrough() {
			lapsed = append(lapsed, fingerprint[:]...)
		} else if until <= x.env.Now {
			p.heldBack = true
		}
	}
	budget.Spend(chore.Overhead + looked)
	if len(lapsed) > 0 {
		x.shard.Log(&replica.Entry{Op: replica.Prune, Data: lapsed})
	}
	p.from = next
	if next == (replica.Fingerprint{}) {
		p.at = x.env.Now + x.prunePeriod()
		if p.heldBack {
			p.heldBack, p.at = false, min(p.at, x.grace.until)
		}
	}
	x.notePruned()
}

// planPruning goes on where the last home has left off.
func (x *Expiry) planPruning() {
	p, in := &x.pruning, codec.NewReader(x.shard.CatalogRecord(prunedKey))
	if p.planned = true; in.Len() > 0 {
		p.at = min(peerproto.ReadTime(&in), x.env.Now+x.prunePeriod())
		copy(p.from[:], in.Rest())
	}
}

// notePruned follows each step. It logs how far a long walk has come.
func (x *Expiry) notePruned() {
	p := &x.pruning
	ended := p.from == replica.Fingerprint{}
	if p.steps++; p.steps%stepsPerNote == 0 || ended && p.steps > 1 {
		x.record(prunedKey, append(peerproto.AppendTime(nil, p.at), p.from[:]...))
	}
	if ended {
		p.steps = 0
	}
}

// prunePeriod goes by the shortest retention, since a tombstone that is left past its time counts again during a grace.
func (x *Expiry) prunePeriod() time.Duration {
	return max(time.Second, x.env.View.ShortestRetainIdle()/prunesPerRetention)
}

// ServedThrough is the time by which tombstones and filters lapse. After an outage it stays behind, so that refused events come first.
func (x *Expiry) ServedThrough() time.Duration {
	return min(x.env.Now, x.grace.through(x.env.Now))
}
