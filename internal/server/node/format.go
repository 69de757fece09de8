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

// dismissal is that of transport.Config.
func (n *node) dismissal() []byte {
	id := n.introduction().Cluster
	if id == 0 {
		return nil
	}
	return append([]byte{peerproto.Control}, control.Dismissal(id, n.cfg.Advertise)...)
}

// FinalizeUpgrade implements httpapi.Backend.
func (n *node) FinalizeUpgrade(ctx context.Context) error {
	return n.command(ctx, func(done func(error)) { n.core.Enter().Control().FinalizeUpgrade(done) })
}
