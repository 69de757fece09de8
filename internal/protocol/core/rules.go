package core

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/rulebook"
)

// putWaitsFor is how long the answer to stored rules waits for this node to compile them. They are in force either way.
const putWaitsFor = time.Second

// rulesWaiter is a call that ends once the view's newest rules are compiled, or at a time of the process.
type rulesWaiter struct {
	until time.Duration
	done  func()
	// eventsSince is when the events arrived that wait for the call, or 0 if none do.
	eventsSince time.Duration
}

// Rules returns the newest rules that this node has compiled, or nil.
func (c *Core) Rules() *rules.Set { return c.rules }

// AnswerTypes is that of env.Env.
func (c *Core) AnswerTypes() *[]string { return c.env.AnswerTypes() }

// AwaitsRules reports whether the view has rules, and this process has yet to compile any.
func (c *Core) AwaitsRules() bool { return c.rules == nil && c.env.Compiling(c.env.NewestRules()) }

// PutRules stores a rules file, and is done once no monitor can be born under an older one.
// entities has the retention of each entity in it.
func (c *Core) PutRules(text string, done func(version uint64, err error), entities ...cluster.Retention) {
	c.control.PutRules(text, c.onceInForce(done), entities...)
}

// Withdraw stops a rule, and is done once no shard can commit another verdict of it.
func (c *Core) Withdraw(w cluster.Withdrawal, done func(version uint64, err error)) {
	c.control.Withdraw(w, c.onceInForce(done))
}

// Announce stores what a connector says of itself, and is done once every shard knows.
func (c *Core) Announce(connector rulebook.Connector, done func(error)) {
	c.control.Announce(connector, c.onceInForce(func(_ uint64, err error) { done(err) }))
}

// FreeRules frees the room of the versions that no monitor has, or can get. It needs a View.
func (c *Core) FreeRules(done func(error)) {
	view := c.env.View
	c.calls.Usage(c.env.NewestRules(), func(s request.Survey) {
		if s.Missing > 0 {
			done(request.ErrUnavailable)
			return
		}
		used := map[uint64]bool{}
		for k := range s.Monitors {
			used[rulebook.Base(k.Version)], used[rulebook.Latest(k.Version)] = true, true
		}
		c.control.FreeRules(view.UnusedRules(func(version uint64) bool { return used[version] }), done)
	})
}

// onceInForce puts done off until the leader of every shard has the version, and so has any later leader.
func (c *Core) onceInForce(done func(version uint64, err error)) func(uint64, error) {
	return func(version uint64, err error) {
		if err != nil || c.env.View == nil {
			done(0, cmp.Or(err, request.ErrUnavailable))
			return
		}
		c.calls.Barrier(version, func(err error) {
			if err != nil {
				err = fmt.Errorf("the change is stored as version %d, but has not reached every shard: %w", version, err)
			}
			c.afterRules = append(c.afterRules, rulesWaiter{until: c.now + putWaitsFor, done: func() { done(version, err) }})
		})
	}
}

// Confirm calls done once View and Rules are at least as new as all that was committed before this call.
func (c *Core) Confirm(done func(error)) { c.confirm(0, done) }

// ConfirmForEvents is Confirm for events whose entity Rules lacks. Another node may have compiled it already,
// so no deadline that they came in time for fires while this one does.
func (c *Core) ConfirmForEvents(done func(error)) { c.confirm(c.env.Now, done) }

func (c *Core) confirm(eventsSince time.Duration, done func(error)) {
	c.control.Confirm(func(err error) {
		c.afterRules = append(c.afterRules, rulesWaiter{math.MaxInt64, func() { done(err) }, eventsSince})
	})
}

// noticeRules takes up the view's newest rules if they are compiled, and otherwise has that done.
func (c *Core) noticeRules() {
	compiling := false
	if c.env.View != nil && c.rulesVersion != c.env.NewestRules() {
		newest := c.env.NewestRules()
		set := c.env.Rules(newest)
		compiling = c.env.Compiling(newest)
		if !compiling && c.rulesVersion == 0 && newest > 1 {
			c.meet()
			c.env.ReadOldAnswerTypes()
		}
		if !compiling {
			c.rules, c.rulesVersion = set, newest
		}
	}
	waiters := c.afterRules
	c.afterRules = nil
	for _, w := range waiters {
		if compiling && c.now < w.until {
			c.afterRules = append(c.afterRules, w)
			if w.eventsSince != 0 {
				c.env.Watermarks.AwaitUnnamed(w.eventsSince, c.env.Now)
			}
		} else {
			w.done()
		}
	}
}
