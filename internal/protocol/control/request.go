package control

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/dropfilter"
	outside "rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/control/placement"
	"rove.example/rove/internal/protocol/control/state"
)

type op uint8

const (
	opConfirm op = iota
	opRules
	opDrops
	opSeen
	opForce
	opRefounded // changes nothing: it only waits for the new group's first commit
	ops
)

// request is something that a node wants of the leader. It is sent until it is answered.
type request struct {
	id      uint64
	op      op
	expires time.Duration // cluster time
	data    []byte        // the rules, or the filter
	names   []string
	keep    time.Duration
	from    string
}

// call is a request at the node that made it.
type call struct {
	request
	done     func(version uint64, err error)
	deadline time.Duration
	timer    timer
	// index is 0 until the leader has answered. The call ends once this node's view has reached it.
	index, version uint64
}

// caller holds what this node has to tell the leader.
type caller struct {
	calls   []*call
	reports []cluster.Report
}

// hurry sends every call again at the next tick.
func (k *caller) hurry() {
	for _, call := range k.calls {
		call.timer = timer{}
	}
}

func (k *caller) replace(from, to op) {
	for _, call := range k.calls {
		if call.op == from {
			call.op = to
		}
	}
}

// PutRules makes text the newest version of the rules, unless it is already. When done is called, View has it.
func (c *Control) PutRules(text string, done func(version uint64, err error)) {
	c.call(request{op: opRules, data: []byte(text)}, done)
}

// AddDrops puts a filter in the view for at least keep.
func (c *Control) AddDrops(f dropfilter.Filter, keep time.Duration, done func(error)) {
	if len(f) != dropfilter.Size {
		done(fmt.Errorf("a drop filter has %d bytes, not %d", dropfilter.Size, len(f)))
		return
	}
	c.call(request{op: opDrops, data: bytes.Clone(f), keep: keep}, func(_ uint64, err error) { done(err) })
}

// AddSeen adds names to the view's Seen.
func (c *Control) AddSeen(names []string, done func(error)) {
	c.call(request{op: opSeen, names: slices.Clone(names)}, func(_ uint64, err error) { done(err) })
}

// Confirm calls done once View is at least as new as everything that was committed before this call.
func (c *Control) Confirm(done func(error)) {
	c.call(request{op: opConfirm}, func(_ uint64, err error) { done(err) })
}

// call starts a request. done is called by a later Tick, Receive or Saved.
func (c *Control) call(r request, done func(uint64, error)) {
	r.id, r.from = c.cfg.Rand.Uint64(), c.cfg.Addr
	call := &call{request: r, done: done, deadline: c.now + callTimeout}
	c.caller.calls = append(c.caller.calls, call)
	c.sendCall(call)
}

func (c *Control) sendCall(k *call) {
	if k.index != 0 || !c.led() || c.fatal != nil || !k.timer.due(c.now, callRetry) {
		return
	}
	k.expires = c.Now(k.deadline)
	if c.leader != nil {
		c.leader.onRequest(k.request)
		return
	}
	b := codec.Uint(codec.Uint(codec.Uint(codec.Fixed64(c.begin(kindRequest), k.id), k.op), k.expires), k.keep)
	c.send(codec.AppendList(codec.Bytes(b, k.data), k.names, codec.Bytes), c.follower.leaderAddr)
}

func (c *Control) onRequest(m *message) error {
	r := &m.body
	q := request{
		id: r.Fixed64(), op: op(r.Below(int(ops))), expires: time.Duration(r.Uint()), keep: time.Duration(r.Uint()),
		data: bytes.Clone(r.Bytes()), names: codec.ReadList(r, (*codec.Reader).Text), from: m.from,
	}
	if q.op == opDrops && len(q.data) != dropfilter.Size {
		r.Fail()
	}
	if r.Err() == nil && c.leader != nil {
		c.leader.onRequest(q)
	}
	return r.Err()
}

// answer tells a request's node that this node's state includes its effect.
func (c *Control) answer(r request) {
	var version uint64
	for _, p := range c.state.Puts {
		if p.Request == r.id {
			version = p.Version
		}
	}
	if r.from == c.cfg.Addr {
		c.caller.answered(r.id, c.state.Index, version)
	} else {
		c.send(codec.Uint(codec.Fixed64(c.begin(kindAnswer), r.id), version), r.from)
	}
}

func (c *Control) onAnswer(m *message) error {
	if id, version := m.body.Fixed64(), m.body.Uint(); m.body.Err() == nil {
		c.caller.answered(id, m.index, version)
	}
	return m.body.Err()
}

func (k *caller) answered(id, index, version uint64) {
	for _, call := range k.calls {
		if call.id == id && call.index == 0 {
			call.index, call.version = index, version
		}
	}
}

func (c *Control) finishCalls() {
	var ended []*call
	succeeded := func(k *call) bool { return k.index != 0 && c.view != nil && c.view.Index >= k.index }
	c.caller.calls = slices.DeleteFunc(c.caller.calls, func(k *call) bool {
		if !succeeded(k) && c.now < k.deadline {
			return false
		}
		ended = append(ended, k)
		return true
	})
	for _, k := range ended {
		if succeeded(k) {
			k.done(k.version, nil)
		} else {
			k.done(0, outside.ErrUnavailable)
		}
	}
}

// Report passes a shard's report to the leader at the next tick, once.
func (c *Control) Report(r cluster.Report) {
	if placement.Current(&c.state.View, r) && r.Has <= cluster.States {
		c.caller.reports = append(c.caller.reports, r)
	}
}

func (c *Control) tickCaller() {
	k := &c.caller
	for _, call := range k.calls {
		c.sendCall(call)
	}
	switch {
	case len(k.reports) == 0:
	case c.leader != nil:
		c.leader.onReports(k.reports)
	case c.led():
		c.send(codec.AppendList(c.begin(kindReports), k.reports, func(b []byte, r cluster.Report) []byte {
			return codec.Uint(codec.Uint(codec.Uint(codec.Uint(codec.Uint(b, r.Kind), r.Shard), r.Epoch), r.Node), r.Has)
		}), c.follower.leaderAddr)
	case len(k.reports) < 4*len(c.state.Shards):
		return // a leader may be elected in a moment
	}
	k.reports = k.reports[:0]
}

func (c *Control) onReports(m *message) error {
	reports := codec.ReadList(&m.body, func(r *codec.Reader) cluster.Report {
		return cluster.Report{
			Kind: cluster.ReportKind(r.Below(int(cluster.Lost) + 1)), Shard: r.Below(cluster.MaxShards), Epoch: r.Uint(),
			Node: state.ReadNodeID(r), Has: cluster.Level(r.Below(int(cluster.States) + 1)),
		}
	})
	if c.leader != nil {
		c.leader.onReports(reports)
	}
	return m.body.Err()
}
