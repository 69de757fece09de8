package node

import (
	"context"

	"rove.example/rove/internal/model/dropfilter"
)

// AddDropFilter implements httpapi.Backend. A cluster with no rules takes none, since it may yet give its disks up.
func (n *node) AddDropFilter(ctx context.Context, entity string, f dropfilter.Filter) error {
	if err := n.checkRuled(ctx); err != nil {
		return err
	}
	return n.command(ctx, func(done func(error)) { n.core.Enter().Control().AddDropFilter(entity, f, done) })
}
