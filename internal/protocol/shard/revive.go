package shard

import (
	"cmp"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// revive gives a key with no monitor an Expired one, if a tombstone shows that it has had events before.
// Notes are no events, so their keys begin afresh. It fails while the rules are still on their way.
func (h *home) revive(key string) (ok bool) { return h.reviveUnder(key, h.env.NewestRules()) }

func (h *home) reviveUnder(key string, rules uint64) (ok bool) {
	if entity, _ := cluster.SplitKey(key); entity == event.NotesEntity || !h.expiry().Remembers(key, h.replica.Tombstone(key)) {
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
