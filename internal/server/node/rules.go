package node

import (
	"context"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/rulebook"
)

// LastChange implements httpapi.Backend.
func (n *node) LastChange(ctx context.Context) (request.ChangeID, error) {
	return call(ctx, n, func(done func(request.ChangeID, error)) {
		core := n.core.Enter() // the control group would answer before the core, and so the standing, has its view
		core.Confirm(func(err error) { done(core.Control().LastChange(), err) })
	})
}

// PutRules implements httpapi.Backend.
func (n *node) PutRules(ctx context.Context, after request.ChangeID, text string, entities ...cluster.Retention) (uint64, error) {
	return n.changeRules(ctx, after, func(done func(uint64, error)) { n.core.Enter().PutRules(text, done, entities...) })
}

// Withdraw implements httpapi.Backend.
func (n *node) Withdraw(ctx context.Context, after request.ChangeID, w cluster.Withdrawal) (uint64, error) {
	return n.changeRules(ctx, after, func(done func(uint64, error)) { n.core.Enter().Withdraw(w, done) })
}

// Announce implements httpapi.Backend.
func (n *node) Announce(ctx context.Context, connector rulebook.Connector) error {
	return n.command(ctx, func(done func(error)) { n.core.Enter().Announce(connector, done) })
}

// StoreCursors implements httpapi.Backend.
func (n *node) StoreCursors(ctx context.Context, cursors []cluster.Cursor) (*cluster.View, error) {
	return call(ctx, n, func(done func(*cluster.View, error)) {
		control := n.core.Enter().Control()
		control.StoreCursors(cursors, func(err error) { done(control.View(), err) })
	})
}

// FreeRules implements httpapi.Backend.
func (n *node) FreeRules(ctx context.Context) error {
	return n.command(ctx, func(done func(error)) { n.core.Enter().FreeRules(done) })
}

// changeRules guards the time up to the start of a change. The control group guards the rest.
func (n *node) changeRules(ctx context.Context, after request.ChangeID, start func(done func(uint64, error))) (uint64, error) {
	return call(ctx, n, func(done func(uint64, error)) {
		if n.core.Enter().Control().LastChange() != after {
			done(0, request.ErrOvertaken)
			return
		}
		start(done)
	})
}
