package query

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
)

// errand is a message to one shard's home, which is sent until it is answered.
type errand struct {
	call  // giveUp is 0 if it never does
	shard int
	kind  peerproto.Kind
	body  []byte
	wait  time.Duration
	// done gets the body of the answer, or nil at giveUp.
	done func(answer *codec.Reader)
}

type errands struct {
	list []*errand // may have some that have ended
	byID map[uint64]*errand
}

func (c *Calls) startErrand(e *errand) {
	if c.errands.byID == nil {
		c.errands.byID = map[uint64]*errand{}
	}
	e.id = c.env.NewVersion()
	c.errands.list, c.errands.byID[e.id] = append(c.errands.list, e), e
	if e.sendAt <= c.env.Now {
		c.sendErrand(e)
	}
}

func (c *Calls) sendErrand(e *errand) {
	home, route := c.env.Route(e.shard)
	transfer := env.TransferID{Kind: e.kind, Route: route, ID: e.id}
	if c.env.Admits(home, transfer, len(e.body)) {
		c.env.SendLarge(home, transfer, len(e.body), func(b []byte) []byte { return peerproto.AppendErrand(b, route, e.kind, e.id, e.body) })
		e.wait = min(max(resendAfter, 2*e.wait), longestResend)
		e.sendAt = c.env.Now + e.wait
	}
}

func (c *Calls) errandDone(r *codec.Reader) {
	if e := c.errands.byID[r.Fixed64()]; e != nil {
		delete(c.errands.byID, e.id)
		e.done(r)
	}
}

func (c *Calls) tickErrands() {
	es := &c.errands
	es.list = slices.DeleteFunc(es.list, func(e *errand) bool { return es.byID[e.id] == nil })
	for _, e := range es.list {
		if e.giveUp != 0 && c.env.Now >= e.giveUp {
			delete(es.byID, e.id)
			e.done(nil)
		} else if c.env.Now >= e.sendAt {
			c.sendErrand(e)
		}
	}
}
