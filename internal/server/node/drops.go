package node

import (
	"context"

	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/request"
)

// AddDropFilter implements httpapi.Backend. A cluster with no rules takes none, since it may yet give its disks up.
func (n *node) AddDropFilter(ctx context.Context, r dropfilter.Report) error {
	if err := n.checkRuled(ctx); err != nil {
		return err
	}
	return n.command(ctx, func(done func(error)) { n.core.Enter().Calls().ReportDrops(r, done) })
}

// DropFilters implements httpapi.Backend.
func (n *node) DropFilters(ctx context.Context, end string) (request.Survey, error) {
	if n.Standing().View == nil {
		return request.Survey{}, request.ErrUnavailable
	}
	return call(ctx, n, func(done func(request.Survey, error)) {
		n.core.Enter().Calls().DropFilters(end, func(s request.Survey) { done(s, nil) })
	})
}
