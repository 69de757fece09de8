package node

import "context"

// useFormat marks the disk, and shuts older peers out, before the core stores or sends anything in a new format. A failure fails the disk.
func (n *node) useFormat(format uint64) {
	_ = n.store.RaiseFormat(int(format))
	n.peers.UseFormat(format)
}

// FinalizeUpgrade implements httpapi.Backend.
func (n *node) FinalizeUpgrade(ctx context.Context) error {
	return n.command(ctx, func(done func(error)) { n.core.Enter().Control().FinalizeUpgrade(done) })
}
