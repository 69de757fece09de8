package httpapi

import (
	"context"
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/schema"
)

func (s *Server) postRemove(c *change) (any, error) {
	ctx, name := c.r.Context(), c.r.URL.Query().Get("node")
	node, err := s.confirmedNode(ctx, name)
	if err != nil {
		return nil, err
	}
	answer, err := c.command("an operator asked to remove the node "+node.Name, func(ctx context.Context) error { return s.backend.RemoveNode(ctx, node.Incarnation) })
	if err != nil {
		return nil, err
	}
	switch now, err := s.confirmedNode(ctx, name); {
	case err != nil:
		return nil, err
	case now.Removed:
		return answer, nil
	case now.Incarnation != node.Incarnation:
		return nil, refusal(schema.Unavailable, "%s has just started again", name)
	}
	return nil, refusal(schema.BadRequest, "fewer than three running nodes with shards would be left without %s, so start another first", name)
}

func (s *Server) confirmedNode(ctx context.Context, name string) (*cluster.Node, error) {
	if err := s.backend.Confirm(ctx); err != nil {
		return nil, err
	}
	nodes := s.backend.Standing().View.Nodes
	if i := slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.Name == name }); i >= 0 {
		return &nodes[i], nil
	}
	return nil, refusal(schema.NotFound, "the cluster has no node %.100q", name)
}
