package node

import (
	"bytes"
	"context"

	"rove.example/rove/internal/protocol/peerproto"
)

// useFormat marks the disk, and shuts older peers out, before the core stores or sends anything in a new format. A failure fails the disk.
func (n *node) useFormat(format uint64) {
	_ = n.store.RaiseFormat(int(format))
	n.peers.UseFormat(format)
}

// answerUnfinalized is that of transport.Config.
func (n *node) answerUnfinalized(ctx context.Context, frame []byte) []byte {
	msg, isControl := bytes.CutPrefix(frame, []byte{peerproto.Control})
	if frame != nil && !isControl {
		return nil
	}
	answer, _ := call(ctx, n, func(done func([]byte, error)) { done(n.core.Enter().Control().AnswerUnfinalized(msg), nil) })
	if answer == nil {
		return nil
	}
	return append([]byte{peerproto.Control}, answer...)
}

// FinalizeUpgrade implements httpapi.Backend.
func (n *node) FinalizeUpgrade(ctx context.Context) error {
	return n.command(ctx, func(done func(error)) { n.core.Enter().Control().FinalizeUpgrade(done) })
}
