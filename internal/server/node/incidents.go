package node

import (
	"context"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

// resolveTimeout is for a core that is stuck. One that runs ends the call as soon as that makes no progress.
const resolveTimeout = 10 * time.Minute

// Locate implements httpapi.Backend.
func (n *node) Locate(ctx context.Context, asked request.Resolve) ([]request.Located, error) {
	if err := n.checkRuled(ctx); err != nil {
		return nil, err
	}
	return callWithin(ctx, n, resolveTimeout, func(done func([]request.Located, error)) { n.core.Enter().Calls().Locate(asked, done) })
}

// Resolve implements httpapi.Backend.
func (n *node) Resolve(ctx context.Context, asked request.Resolve, located []request.Located) (request.Resolved, error) {
	return callWithin(ctx, n, resolveTimeout, func(done func(request.Resolved, error)) { n.core.Enter().Calls().Resolve(asked, located, done) })
}

// Frontier implements httpapi.Backend.
func (n *node) Frontier(ctx context.Context, entity, key string) ([]event.ID, error) {
	if err := n.checkRuled(ctx); err != nil {
		return nil, err
	}
	return call(ctx, n, func(done func([]event.ID, error)) { n.core.Enter().Calls().Frontier(entity, key, done) })
}
