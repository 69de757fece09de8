package transport

import (
	"io"
	"net"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// dismissal returns the frame that ends a caller of the release before, or nil if that is merely refused.
// Such nodes take a refusal for silence, so enough of them would go on as a second cluster.
func (t *Transport) dismissal() []byte {
	// A peer whose link has just been closed dials again, even if this node is only a copy from its backup.
	if at := t.shutOutAt.Load(); t.config.Dismissal == nil || t.formats().oldest == cluster.OldestFormat || at != nil && time.Since(*at) < mismatchLasts {
		return nil
	}
	return t.config.Dismissal()
}

// dismiss sends that frame, and delivers nothing of what the caller says.
func (t *Transport) dismiss(stream net.Conn, addr string, frame []byte) {
	_, _ = stream.Write(append(appendHeader(nil, len(frame)), frame...)) // if this fails, the caller dials again
	t.Probe(t.ctx, addr)                                                 // one with no cluster ignores the frame, and only a refusal keeps it from founding
	_ = stream.SetDeadline(time.Now().Add(mismatchBackoff))
	_, _ = io.Copy(io.Discard, stream) // a close with bytes unread could discard the frame
}
