package query

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// barrier is one question to every shard.
type barrier struct {
	call
	rules   uint64
	opening *Opening                 // if set, only its shards are asked, each with its bookmark
	answers []peerproto.BarrierReply // by shard; ID is 0 until it has answered
	missing int
	done    func(answers []peerproto.BarrierReply, complete bool)
}

// Barrier succeeds once every shard has a proven home that knows a version of the rules.
func (c *Calls) Barrier(rules uint64, done func(error)) {
	c.barrier(rules, nil, giveUpAfter, func(_ []peerproto.BarrierReply, complete bool) {
		if complete {
			done(nil)
		} else {
			done(request.ErrUnavailable)
		}
	})
}

func (c *Calls) barrier(rules uint64, opening *Opening, timeout time.Duration, done func([]peerproto.BarrierReply, bool)) {
	f := &barrier{call: c.newCall(timeout), rules: rules, opening: opening, done: done}
	if opening != nil {
		f.id = opening.id
	}
	f.answers = make([]peerproto.BarrierReply, len(c.env.View.Shards))
	for shard := range f.answers {
		if f.awaits(shard) {
			f.missing++
		}
	}
	if f.missing == 0 {
		done(f.answers, true)
		return
	}
	c.barriers = append(c.barriers, f)
	c.sendBarrier(f)
}

func (f *barrier) awaits(shard int) bool {
	return shard < len(f.answers) && f.answers[shard].ID == 0 && (f.opening == nil || f.opening.wanted.Part.Has(shard))
}

func (c *Calls) sendBarrier(f *barrier) {
	m := peerproto.Barrier{ID: f.id, Rules: f.rules}
	for shard := range f.answers {
		if !f.awaits(shard) {
			continue
		}
		if f.opening != nil {
			m.Bookmark = f.opening.bookmark(shard)
		}
		home, route := c.env.Route(shard)
		c.env.Out.Send(home, m.Append(c.env.Out.Scratch(), route))
	}
	f.sendAt = c.env.Now + resendAfter
}

func (c *Calls) barrierAnswered(m *peerproto.BarrierReply) {
	i := slices.IndexFunc(c.barriers, func(f *barrier) bool { return f.id == m.ID })
	if i < 0 || !c.barriers[i].awaits(m.Shard) || !c.knows(m.History) {
		return
	}
	f := c.barriers[i]
	f.answers[m.Shard] = *m
	f.missing--
	if f.missing == 0 {
		c.endBarrier(f)
	}
}

func (c *Calls) endBarrier(f *barrier) {
	c.barriers = slices.DeleteFunc(c.barriers, func(other *barrier) bool { return other == f })
	f.done(f.answers, f.missing == 0)
}
