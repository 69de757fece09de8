package transport

import (
	"io"
	"net"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// dismissName is dialled for a handshake with the release before, of which this end makes no link.
const dismissName = "/dismiss"

// dismisses reports whether nodes of the release before are heard out, or merely refused.
// They take a refusal for silence, so enough of them would go on as a second cluster.
func (t *Transport) dismisses() bool {
	// A peer whose link has just been closed dials again, even if this node is only a copy from its backup.
	at := t.shutOutAt.Load()
	return t.config.AnswerOlder != nil && t.formats().oldest > cluster.OldestFormat && (at == nil || time.Since(*at) >= mismatchLasts)
}

// dismiss lets Config.AnswerOlder talk to such a node for a moment, and delivers nothing of what that says.
func (t *Transport) dismiss(stream net.Conn, addr string, called bool) {
	t.Probe(t.ctx, addr) // one with no cluster can't be ended, and only a refusal keeps it from founding
	_ = stream.SetWriteDeadline(time.Now().Add(handshakeTimeout))
	_ = stream.SetReadDeadline(time.Now().Add(mismatchBackoff))
	var frame []byte
	for err := error(nil); err == nil; frame, err = readFrame(stream) {
		if answer := t.config.AnswerOlder(t.ctx, frame, called); answer != nil {
			_, _ = stream.Write(append(appendHeader(nil, len(answer)), answer...)) // if this fails, one end dials again
		}
	}
}

func readFrame(stream io.Reader) ([]byte, error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(stream, header[:]); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(stream, int64(min(readHeader(header[:]), MaxFrameBytes))))
}
