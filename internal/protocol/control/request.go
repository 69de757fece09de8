package control

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	outside "rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/protocol/control/placement"
	"rove.example/rove/internal/protocol/control/state"
)

type op uint8

const (
	opConfirm op = iota
	opRules
	opMovedDrops
	opMovedSeen
	opForce
	opRefounded // changes nothing: it only waits for the new group's first commit
	opRestored
	opMissed
	opStopMarking
	opWithdraw
	opFreeRules
	opFinalize
	opRemove
	opAnnounce
	opCursors
	opConfirmRules
	ops
)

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
	calls       []*call
	reports     []cluster.Report
	reportTimer timer
	unledAt     time.Duration // when the node last heard no leader
}

// hurry sends every call again at the next tick.
func (k *caller) hurry() {
	for _, call := range k.calls {
		call.timer = timer{}
	}
}

func (k *caller) awaits(o op, now time.Duration) bool {
	return slices.ContainsFunc(k.calls, func(call *call) bool { return call.Op == o && now < call.deadline })
}

func (k *caller) fail(o op, err error) {
	all := k.calls
	k.calls = slices.DeleteFunc(slices.Clone(all), func(call *call) bool { return call.Op == o })
	for _, call := range all {
		if call.Op == o {
			call.done(0, err)
		}
	}
}

func (k *caller) replace(from, to op) {
	for _, call := range k.calls {
		if call.Op == from {
			call.Op = to
		}
	}
}

// PutRules makes text the newest version of the rules, unless it is already. When done is called, View has it.
// entities has the retention of each entity in the text. It fails with ErrOvertaken unless LastChange is still the last when it gets to the leader.
func (c *Control) PutRules(text string, done func(version uint64, err error), entities ...cluster.Retention) {
	c.call(request{Op: opRules, After: c.LastChange(), Data: []byte(text), Retentions: entities}, done)
}

// Withdraw stops a rule in every version of the rules. When done is called, View has the version that says so. It may be overtaken as PutRules may.
func (c *Control) Withdraw(w cluster.Withdrawal, done func(version uint64, err error)) {
	c.call(request{Op: opWithdraw, After: c.LastChange(), Entity: w.Entity, Data: []byte(w.Rule), Signature: w.Signature}, done)
}

// Announce stores what a connector says of itself. When done is called, View has a version of the rules for which that holds.
func (c *Control) Announce(connector rulebook.Connector, done func(version uint64, err error)) {
	c.call(request{Op: opAnnounce, Connector: connector}, func(version uint64, err error) {
		if err == nil {
			version = uint64(len(c.view.Rules))
		}
		done(version, err)
	})
}

// StoreCursors stores those that follow the stored ones. When done is called, View shows which did.
func (c *Control) StoreCursors(cursors []cluster.Cursor, done func(error)) {
	if len(cursors) == 0 {
		c.Confirm(done)
		return
	}
	c.ask(request{Op: opCursors, Cursors: cursors}, done)
}

// FreeRules frees versions of the rules that no monitor has, or can get.
func (c *Control) FreeRules(unused []uint64, done func(error)) {
	c.ask(request{Op: opFreeRules, Unused: unused}, done)
}

// LastChange names the last put, withdrawal or announcement that this node knows of.
func (c *Control) LastChange() outside.ChangeID { return lastChange(c.state) }

func lastChange(s *state.State) outside.ChangeID {
	if len(s.Puts) == 0 {
		return 0
	}
	return outside.ChangeID(s.Puts[len(s.Puts)-1].Request)
}

// noteChange has a request overtake the puts that were made without it. Each names the version that it is to become.
func noteChange(s *state.State, r request) {
	s.Puts = append(s.Puts[max(0, len(s.Puts)+1-maxPuts):], state.Put{Request: r.ID, Version: uint64(len(s.Rules))})
}

// Confirm calls done once View is at least as new as everything that was committed before this call.
func (c *Control) Confirm(done func(error)) {
	c.ask(request{Op: opConfirm}, done)
}

// call starts a request. done is called by a later Tick, Receive or Saved.
func (c *Control) call(r request, done func(uint64, error)) {
	r.ID, r.From = c.cfg.Rand.Uint64(), c.cfg.Addr
	call := &call{request: r, done: done, deadline: c.now + callTimeout}
	c.caller.calls = append(c.caller.calls, call)
	c.sendCall(call)
}

// ask is call for a request that stores no rules.
func (c *Control) ask(r request, done func(error)) {
	c.call(r, func(_ uint64, err error) { done(err) })
}

func (c *Control) sendCall(k *call) {
	if k.index != 0 || !c.led() || c.fatal != nil || !k.timer.due(c.now, callRetry) {
		return
	}
	k.Expires = c.Now(k.deadline)
	if c.leader != nil {
		c.leader.onRequest(k.request)
		return
	}
	c.send(kindRequest, k.request, c.follower.leaderAddr)
}

func (c *Control) onRequest(_ *message, r request) error {
	if r.Op >= ops {
		return codec.ErrMalformed
	}
	if c.leader != nil {
		c.leader.onRequest(r)
	}
	return nil
}

// answer tells a request's node that this node's state includes its effect.
func (c *Control) answer(r request) {
	var version uint64
	for _, p := range c.state.Puts {
		if p.Request == r.ID {
			version = p.Version
		}
	}
	if r.From == c.cfg.Addr {
		c.caller.answered(r.ID, c.state.Index, version)
	} else {
		c.send(kindAnswer, answer{r.ID, version}, r.From)
	}
}

func (c *Control) onAnswer(m *message, a answer) error {
	c.caller.answered(a.Request, m.Index, a.Version)
	return nil
}

func (k *caller) answered(id, index, version uint64) {
	for _, call := range k.calls {
		if call.ID == id && call.index == 0 {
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
		switch {
		case !succeeded(k):
			k.done(0, outside.ErrUnavailable)
		case k.version == 0 && (k.Op == opRules || k.Op == opWithdraw), k.predatesLoss(c.view):
			k.done(0, outside.ErrOvertaken)
		default:
			k.done(k.version, nil)
		}
	}
}

// Report passes a shard's report to the leader soon, once. That a shard is lost must have outlasted
// a time without a leader, since the machines that bring one back may be those that the shard lacked.
func (c *Control) Report(r cluster.Report) {
	if r.Kind == cluster.Lost && c.now-c.caller.unledAt < lostAfterOutage {
		return
	}
	if placement.Current(&c.state.View, r) && r.Has <= cluster.States {
		c.caller.reports = append(c.caller.reports, r)
	}
}

func (c *Control) tickCaller() {
	c.reportMissed()
	k := &c.caller
	if !c.led() {
		k.unledAt = c.now
	}
	for _, call := range k.calls {
		c.sendCall(call)
	}
	switch {
	case len(k.reports) == 0:
	case c.leader != nil:
		c.leader.onReports(k.reports)
	case c.led():
		if !k.reportTimer.due(c.now, time.Duration(len(c.state.Nodes))*reportsPerNode) {
			return
		}
		c.send(kindReports, reportList{k.reports}, c.follower.leaderAddr)
	case len(k.reports) < 4*len(c.state.Shards):
		return // a leader may be elected in a moment
	}
	k.reports = k.reports[:0]
}

func (c *Control) onReports(_ *message, list reportList) error {
	invalid := func(r cluster.Report) bool { return r.Kind > cluster.Served || r.Shard < 0 || r.Has > cluster.States }
	if slices.ContainsFunc(list.Reports, invalid) {
		return codec.ErrMalformed
	}
	if c.leader != nil {
		c.leader.onReports(list.Reports)
	}
	return nil
}
