package query

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// frontier is a call that waits for the roll call. See journal/roll-call.md.
type frontier struct {
	name    string
	askedAt time.Duration
	done    func([]event.ID, error)
}

// Frontier names events of a key that follow all which any known node or sender had when it was called. Its own errors are a request.NoToken.
func (c *Calls) Frontier(entity, key string, done func([]event.ID, error)) {
	c.env.Watermarks.WantHeard(c.env.Now)
	c.frontiers = append(c.frontiers, &frontier{string(cluster.AppendKey(nil, entity, key)), c.env.Now, done})
}

func (c *Calls) tickFrontiers() {
	c.frontiers = slices.DeleteFunc(c.frontiers, func(f *frontier) bool {
		switch hearing := c.env.Watermarks.Heard(f.name).Of(f.askedAt); {
		case hearing == cluster.AllHeard, hearing == cluster.NeverHeard:
			c.askFrontier(f, hearing == cluster.NeverHeard)
		case c.env.Now >= f.askedAt+giveUpAfter:
			f.done(nil, request.Unheard)
		default:
			return false
		}
		return true
	})
}

// askFrontier prefers the key's own refusal, which a further call would meet too.
func (c *Calls) askFrontier(f *frontier, givenUp bool) {
	e := &errand{call: call{giveUp: f.askedAt + giveUpAfter}, shard: c.env.View.ShardOf(f.name), kind: peerproto.KindFrontier, body: codec.Bytes(nil, f.name)}
	e.done = func(r *codec.Reader) {
		var answer peerproto.Frontier
		if r == nil {
			f.done(nil, request.ErrUnavailable)
		} else if answer.Read(r); answer.Refusal != "" {
			f.done(nil, answer.Refusal)
		} else if givenUp {
			f.done(nil, request.GivenUp)
		} else {
			f.done(answer.Events, r.Err())
		}
	}
	c.startErrand(e)
}
