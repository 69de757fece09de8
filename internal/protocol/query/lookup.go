package query

import (
	"bytes"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
)

// maxLongLookups bounds those that hold one portion of verdicts and ask for more.
const maxLongLookups = 2

// maxListed bounds the JSON of a lookup's verdicts, which with a long key is thousands of times what they take to store.
const maxListed = 64 << 20

// leastJSON is less than a verdict takes without its key.
const leastJSON = 128

type lookup struct {
	call
	Gathered
	done func(Gathered, error)

	bytes int    // at least, of the verdicts' JSON
	from  uint64 // names the next portion
}

// Lookup asks a monitor's home about it.
func (c *Calls) Lookup(entity, key string, done func(Gathered, error)) {
	l := &lookup{call: c.newCall(giveUpAfter), Gathered: Gathered{name: string(cluster.AppendKey(nil, entity, key))}, done: done}
	c.lookups = append(c.lookups, l)
	c.sendLookup(l)
}

func (c *Calls) sendLookup(l *lookup) {
	home, route := c.env.Route(c.env.View.ShardOf(l.name))
	m := peerproto.Lookup{ID: l.id, Key: l.name, From: l.from}
	c.env.Out.Send(home, m.Append(c.env.Out.Scratch(), route))
	l.sendAt = c.env.Now + resendAfter
}

func (c *Calls) longLookups() (n int) {
	for _, l := range c.lookups {
		if l.from != 0 {
			n++
		}
	}
	return n
}

// Gathered is the answer to a lookup, with its verdicts still encoded.
type Gathered struct {
	name     string
	answer   request.Monitor
	portions [][]byte // newest first
}

// Long reports whether Decode takes much memory.
func (g *Gathered) Long() bool { return len(g.portions) > 1 }

// JudgedSince reports whether a key with one verdict got that at a cluster time or later.
func (g *Gathered) JudgedSince(at time.Duration) bool {
	stamp, ok := peerproto.StampOf(g.portions[0])
	return ok && stamp.At >= at
}

// Decode returns the answer. That may take long, so it is not for the node's loop.
func (g *Gathered) Decode() request.Monitor {
	answer, size := g.answer, 0
	var text []byte
	var kept [][]verdict.Verdict
	for k := 0; k < len(g.portions) && size <= maxListed; k++ {
		portion := slices.Collect(peerproto.Verdicts(g.name, g.portions[k]))
		for i := range slices.Backward(portion) {
			text = verdict.AppendJSON(text[:0], &portion[i])
			if size += len(text) + len(","); size > maxListed {
				portion, answer.VerdictsTruncated = portion[i+1:], true
				break
			}
		}
		kept = append(kept, portion)
	}
	slices.Reverse(kept)
	answer.Verdicts = slices.Concat(kept...)
	return answer
}

func (c *Calls) found(m *peerproto.Found) {
	i := slices.IndexFunc(c.lookups, func(l *lookup) bool { return l.id == m.ID })
	if i < 0 {
		return
	}
	l := c.lookups[i]
	if l.from == 0 && m.Earlier != 0 && c.longLookups() >= maxLongLookups {
		return // it asks again
	}
	if l.from == 0 {
		l.answer = request.Monitor{Status: m.Status, Host: m.Host, Hops: m.Hops, Events: m.Events, RulesVersion: rulebook.Latest(m.Rules), Edition: m.Rules, WaitingFor: m.WaitingFor}
		l.answer.Reach = bytes.Clone(m.Reach)
	}
	l.portions, l.from = append(l.portions, bytes.Clone(m.Verdicts)), m.Earlier
	for v := range peerproto.Verdicts(l.name, m.Verdicts) {
		l.bytes += leastJSON + len(v.Key) + len(v.Message)
	}
	if l.from != 0 && max(l.bytes, len(l.portions)*env.PortionBytes) < maxListed {
		l.call = c.newCall(giveUpAfter)
		l.sendAt = 0 // at the next tick, since a home on this node would answer within the iteration
		return
	}
	c.lookups = slices.Delete(c.lookups, i, i+1)
	if l.answer.Status == "" {
		l.done(Gathered{}, request.ErrNotFound)
		return
	}
	answer := &l.answer
	answer.VerdictsTruncated = l.from != 0
	for _, member := range c.env.View.Shards[c.env.View.ShardOf(l.name)].Members {
		switch member.Wants {
		case cluster.States:
			answer.Holders = append(answer.Holders, member.Node)
		case cluster.Keys:
			answer.Witnesses = append(answer.Witnesses, member.Node)
		case cluster.Nothing:
		}
	}
	l.done(l.Gathered, nil)
}
