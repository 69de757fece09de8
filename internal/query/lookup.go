package query

import (
	"bytes"
	"slices"

	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/request"
	"rove.example/rove/internal/wire"
)

type lookup struct {
	call
	name string
	done func(request.Monitor, error)
}

// Lookup asks a monitor's home about it.
func (c *Calls) Lookup(entity, key string, done func(request.Monitor, error)) {
	l := &lookup{c.newCall(giveUpAfter), string(cluster.AppendKey(nil, entity, key)), done}
	c.lookups = append(c.lookups, l)
	c.sendLookup(l)
}

func (c *Calls) sendLookup(l *lookup) {
	home, route := c.env.Route(c.env.View.ShardOf(l.name))
	m := wire.Lookup{ID: l.id, Key: l.name}
	c.env.Out.Send(home, m.Append(c.env.Out.Scratch(), route))
	l.sendAt = c.env.Now + resendAfter
}

func (c *Calls) found(m *wire.Found) {
	i := slices.IndexFunc(c.lookups, func(l *lookup) bool { return l.id == m.ID })
	if i < 0 {
		return
	}
	l := c.lookups[i]
	c.lookups = slices.Delete(c.lookups, i, i+1)
	if m.Status == "" {
		l.done(request.Monitor{}, request.ErrNotFound)
		return
	}
	answer := request.Monitor{
		Status: m.Status, Host: m.Host, Hops: m.Hops, Events: m.Events, RulesVersion: m.Rules, WaitingFor: m.WaitingFor,
		Verdicts: slices.Collect(wire.Verdicts(l.name, bytes.Clone(m.Verdicts))),
	}
	for _, member := range c.env.View.Shards[c.env.View.ShardOf(l.name)].Members {
		if member.Wants == cluster.States {
			answer.Holders = append(answer.Holders, member.Node)
		} else {
			answer.Witnesses = append(answer.Witnesses, member.Node)
		}
	}
	l.done(answer, nil)
}
