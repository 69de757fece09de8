package query

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// fence is one question to every shard.
type fence struct {
	call
	rules   uint64
	opening *Opening           // if set, only its shards are asked, each with its bookmark
	answers []peerproto.Fenced // by shard; ID is 0 until it has answered
	missing int
	done    func(answers []peerproto.Fenced, complete bool)
}

// Fence succeeds once every shard has a proven home that knows a version of the rules.
func (c *Calls) Fence(rules uint64, done func(error)) {
	c.fence(rules, nil, giveUpAfter, func(_ []peerproto.Fenced, complete bool) {
		if complete {
			done(nil)
		} else {
			done(request.ErrUnavailable)
		}
	})
}

func (c *Calls) fence(rules uint64, opening *Opening, patience time.Duration, done func([]peerproto.Fenced, bool)) {
	f := &fence{call: c.newCall(patience), rules: rules, opening: opening, done: done}
	f.answers = make([]peerproto.Fenced, len(c.env.View.Shards))
	for shard := range f.answers {
		if f.awaits(shard) {
			f.missing++
		}
	}
	if f.missing == 0 {
		done(f.answers, true)
		return
	}
	c.fences = append(c.fences, f)
	c.sendFence(f)
}

func (f *fence) awaits(shard int) bool {
	return shard < len(f.answers) && f.answers[shard].ID == 0 && (f.opening == nil || f.opening.wanted.Part.Has(shard))
}

func (c *Calls) sendFence(f *fence) {
	m := peerproto.Fence{ID: f.id, Rules: f.rules}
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

func (c *Calls) fenced(m *peerproto.Fenced) {
	i := slices.IndexFunc(c.fences, func(f *fence) bool { return f.id == m.ID })
	if i < 0 || !c.fences[i].awaits(m.Shard) || !c.knows(m.History) {
		return
	}
	f := c.fences[i]
	f.answers[m.Shard] = *m
	f.missing--
	if f.missing == 0 {
		c.endFence(f)
	}
}

func (c *Calls) endFence(f *fence) {
	c.fences = slices.DeleteFunc(c.fences, func(other *fence) bool { return other == f })
	f.done(f.answers, f.missing == 0)
}
