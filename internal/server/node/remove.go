package node

import (
	"context"
	"errors"
)

// ErrRemoved is the error of a node that has handed everything over because an operator removed it.
var ErrRemoved = errors.New("this node has been removed from its cluster, and would join again if it were started")

// RemoveNode implements httpapi.Backend.
func (n *node) RemoveNode(ctx context.Context, incarnation uint64) error {
	return n.command(ctx, func(done func(error)) { n.core.Enter().Control().Remove(incarnation, done) })
}
