package node

import (
	"context"

	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/request"
)

// AddDropFilter implements httpapi.Backend.
func (n *node) AddDropFilter(ctx context.Context, entity string, f dropfilter.Filter) error {
	return n.command(ctx, func(done func(error)) {
		c := n.core.Enter()
		if c.View() == nil {
			done(request.ErrUnavailable)
			return
		}
		c.Control().AddDropFilter(entity, f, done)
	})
}
