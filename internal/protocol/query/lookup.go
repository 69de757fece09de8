package query

import (
	"bytes"
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/protocol/peerproto"
)

// maxListed bounds the verdicts that a lookup gathers, which the node then holds several times over.
const maxListed = 64 << 20

type lookup struct {
	call
	name string
	done func(request.Monitor, error)

	// The verdicts come in portions, newest first. from names the next.
	answer   request.Monitor
	portions [][]byte
	bytes    int
	from     uint64
}

// Lookup asks a monitor's home about it.
func (c *Calls) Lookup(entity, key string, done func(request.Monitor, error)) {
	l := &lookup{call: c.newCall(giveUpAfter), name: string(cluster.AppendKey(nil, entity, key)), done: done}
	c.lookups = append(c.lookups, l)
	c.sendLookup(l)
}

func (c *Calls) sendLookup(l *lookup) {
	home, route := c.env.Route(c.env.View.ShardOf(l.name))
	m := peerproto.Lookup{ID: l.id, Key: l.name, From: l.from}
	c.env.Out.Send(home, m.Append(c.env.Out.Scratch(), route))
	l.sendAt = c.env.Now + resendAfter
}

func (c *Calls) found(m *peerproto.Found) {
	i := slices.IndexFunc(c.lookups, func(l *lookup) bool { return l.id == m.ID })
	if i < 0 {
		return
	}
	l := c.lookups[i]
	if l.from == 0 {
		l.answer = request.Monitor{Status: m.Status, Host: m.Host, Hops: m.Hops, Events: m.Events, RulesVersion: rulebook.Latest(m.Rules), Edition: m.Rules, WaitingFor: m.WaitingFor}
		l.answer.Reach = bytes.Clone(m.Reach)
	}
	l.portions, l.bytes, l.from = append(l.portions, bytes.Clone(m.Verdicts)), l.bytes+len(m.Verdicts), m.Earlier
	if l.from != 0 && l.bytes < maxListed {
		l.call = c.newCall(giveUpAfter)
		c.sendLookup(l)
		return
	}
	c.lookups = slices.Delete(c.lookups, i, i+1)
	if l.answer.Status == "" {
		l.done(request.Monitor{}, request.ErrNotFound)
		return
	}
	answer := l.answer
	answer.VerdictsTruncated = l.from != 0
	for _, portion := range slices.Backward(l.portions) {
		answer.Verdicts = slices.AppendSeq(answer.Verdicts, peerproto.Verdicts(l.name, portion))
	}
	for _, member := range c.env.View.Shards[c.env.View.ShardOf(l.name)].Members {
		switch member.Wants {
		case cluster.States:
			answer.Holders = append(answer.Holders, member.Node)
		case cluster.Keys:
			answer.Witnesses = append(answer.Witnesses, member.Node)
		case cluster.Nothing:
		}
	}
	l.done(answer, nil)
}
