package node

import (
	"context"

	"rove.example/rove/internal/protocol/control"
	"rove.example/rove/internal/protocol/peerproto"
)

// useFormat marks the disk, and shuts older peers out, before the core stores or sends anything in a new format. A failure fails the disk.
func (n *node) useFormat(format uint64) {
	_ = n.store.RaiseFormat(int(format))
	n.peers.UseFormat(format)
}

// dismissal is that of transport.Config. A process that no leader has admitted gives none, since it may be the stale one.
func (n *node) dismissal() []byte {
	view := n.standing.Load().View
	if view == nil {
		return nil
	}
	return append([]byte{peerproto.Control}, control.Dismissal(view.Cluster, n.cfg.Advertise)...)
}

// FinalizeUpgrade implements httpapi.Backend.
func (n *node) FinalizeUpgrade(ctx context.Context) error {
	return n.command(ctx, func(done func(error)) { n.core.Enter().Control().FinalizeUpgrade(done) })
}
