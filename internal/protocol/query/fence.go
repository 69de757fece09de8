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
	answers []peerproto.Fenced // by shard; ID is 0 until it has answered
	missing int
	done    func(answers []peerproto.Fenced, complete bool)
}

// Fence succeeds once every shard has a proven home that knows a version of the rules.
func (c *Calls) Fence(rules uint64, done func(error)) {
	c.fence(rules, giveUpAfter, func(_ []peerproto.Fenced, complete bool) {
		if complete {
			done(nil)
		} else {
			done(request.ErrUnavailable)
		}
	})
}

func (c *Calls) fence(rules uint64, patience time.Duration, done func([]peerproto.Fenced, bool)) {
	shards := len(c.env.View.Shards)
	f := &fence{c.newCall(patience), rules, make([]peerproto.Fenced, shards), shards, done}
	c.fences = append(c.fences, f)
	c.sendFence(f)
}

func (c *Calls) sendFence(f *fence) {
	m := peerproto.Fence{ID: f.id, Rules: f.rules}
	for shard := range f.answers {
		if f.answers[shard].ID == 0 {
			home, route := c.env.Route(shard)
			c.env.Out.Send(home, m.Append(c.env.Out.Scratch(), route))
		}
	}
	f.sendAt = c.env.Now + resendAfter
}

func (c *Calls) fenced(m *peerproto.Fenced) {
	i := slices.IndexFunc(c.fences, func(f *fence) bool { return f.id == m.ID })
	if i < 0 || m.Shard >= len(c.fences[i].answers) || c.fences[i].answers[m.Shard].ID != 0 {
		return
	}
	f := c.fences[i]
	f.answers[m.Shard] = *m
	if f.missing--; f.missing == 0 {
		c.fences = slices.Delete(c.fences, i, i+1)
		f.done(f.answers, true)
	}
}
