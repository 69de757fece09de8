package node

import (
	"context"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/control"
)

// Losses implements httpapi.Backend.
func (n *node) Losses(ctx context.Context) (uint64, error) {
	return call(ctx, n, func(done func(uint64, error)) {
		c := n.core.Enter().Control()
		c.Confirm(func(err error) { done(c.Losses(), err) })
	})
}

// DeclareRestore implements httpapi.Backend.
func (n *node) DeclareRestore(ctx context.Context, losses uint64) error {
	return n.afterLosses(ctx, losses, func(c *control.Control, done func(error)) { c.DeclareRestore(c.LastRestore(), done) })
}

// StopMarking implements httpapi.Backend.
func (n *node) StopMarking(ctx context.Context, losses uint64) error {
	return n.afterLosses(ctx, losses, (*control.Control).StopMarking)
}

// ConfirmRules implements httpapi.Backend.
func (n *node) ConfirmRules(ctx context.Context, losses uint64, set string) error {
	return n.afterLosses(ctx, losses, func(c *control.Control, done func(error)) { c.ConfirmRules(set, done) })
}

// afterLosses guards the time up to the start of an operator's word. The control group guards the rest.
func (n *node) afterLosses(ctx context.Context, losses uint64, start func(c *control.Control, done func(error))) error {
	return n.command(ctx, func(done func(error)) {
		if c := n.core.Enter().Control(); c.Losses() == losses {
			start(c, done)
		} else {
			done(request.ErrOvertaken)
		}
	})
}
