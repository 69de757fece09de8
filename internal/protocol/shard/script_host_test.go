package shard_test

import (
	"slices"
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/verify/sim"
)

// host speaks in the name of a node that has no seat. It repeats nothing by itself, and knows only the first rules until a grant names others.
type host struct {
	*scene
	node   *sim.Node
	copies map[string]*peerproto.Grant // the last that it has got or committed, by name
	sent   map[string][]byte           // its commits and delegations
	heard  []func() string
}

func (s *scene) hostAt(n *sim.Node) *host {
	if i := slices.IndexFunc(s.hosts, func(h *host) bool { return h.node == n }); i >= 0 {
		return s.hosts[i]
	}
	return nil
}

func nameOf(key string) string { return string(cluster.AppendKey(nil, sim.Entity, key)) }

// do runs one of these, and reports whether it knows the verb:
//
//	a asks k [for a lease]
//	a commits k pay:s1              folds event 1 of source s into its copy, with the delegations that came with that
//	a delegates k pay:s1
//	a refuses k pay:s1              so the event has arrived, and will be tried again
//	a repeats v1                    sends a commit or a delegation again
//	a reads k
func (h *host) do(verb string, args []string) bool {
	name, now := nameOf(args[0]), h.node.Core.Now()
	ask := peerproto.Acquire{Key: name, Since: now, HostTime: now, WantsLease: slices.Contains(args, "lease")}
	switch verb {
	case "asks":
		h.send(ask.Append(nil, h.route()))
	case "commits":
		c := h.fold(name, h.event(args))
		c.Since, c.HostTime = now, now
		h.sendAs(c.Version, " on "+h.version(c.Base), c.Append(nil, h.route()))
	case "delegates":
		ask.Delegation = &peerproto.Delegation{ID: h.Rand.Uint64(), Rules: h.copyOf(name).Rules}
		ask.Delegation.Add(new(h.event(args)))
		h.sendAs(ask.Delegation.ID, "", ask.Append(nil, h.route()))
	case "refuses":
		h.node.Do(func(c *core.Core) { c.NoteWaiting([]event.Event{h.event(args)}, 0) })
	case "repeats":
		h.send(h.sent[args[0]])
	case "reads":
		h.send((&peerproto.Lookup{Key: name}).Append(nil, h.route()))
	default:
		return false
	}
	return true
}

func (h *host) event(args []string) event.Event {
	typ, id, _ := strings.Cut(args[1], ":")
	e := event.Event{Entity: sim.Entity, Key: args[0], Type: typ, ID: event.ID{Source: id[:1], Seq: uint64(id[1] - '0')}, Emitted: h.node.Core.Now()}
	h.must(e.Seal())
	return e
}

func (h *host) copyOf(name string) *peerproto.Grant {
	if h.copies[name] == nil {
		h.copies[name] = &peerproto.Grant{Rules: 1}
	}
	return h.copies[name]
}

func (h *host) fold(name string, own event.Event) peerproto.Commit {
	had, events := h.copyOf(name), []event.Event{own}
	c := peerproto.Commit{Key: name, Base: had.Version, Version: h.Rand.Uint64(), Rules: had.Rules}
	for _, d := range had.Delegations {
		more, err := d.Unpack(own.Entity, own.Key)
		h.must(err)
		events, c.Receipts = append(events, more...), append(c.Receipts, peerproto.Receipt{ID: d.ID})
	}
	set, err := rules.Parse([]byte(scriptRules))
	h.must(err)
	var m monitor.Monitor
	h.must(m.Load(set.Entity(own.Entity), own.Key, had.Data))
	for i := range events {
		m.Fold(&events[i], own.Emitted, h.Pending)
		c.Verdicts = env.AppendVerdicts(c.Verdicts, &m)
	}
	env.Describe(&c, &m)
	h.copies[name] = &peerproto.Grant{Version: c.Version, Rules: c.Rules, Data: slices.Concat(had.Data[:c.Keep], c.Data)}
	return c
}

func (h *host) sendAs(id uint64, more string, message []byte) {
	h.out = append(h.out, h.names[h.node]+" sends "+h.version(id)+more)
	h.sent[h.version(id)] = message
	h.send(message)
}

func (h *host) send(message []byte) {
	h.leader.Do(func(c *core.Core) {
		header := peerproto.Header{Cluster: c.View().FrameID(), From: h.node.Core.Control().Self(), To: c.Control().Self()}
		h.must(c.Receive(codec.Bytes(header.Append(nil, peerproto.Data), message)))
	})
}
