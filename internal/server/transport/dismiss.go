package transport

import (
	"io"
	"net"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// unfinalized is the format of the one release that goes on beside a member which refuses it.
const unfinalized = cluster.SixthFormat - 1

// hearsOut reports whether a caller of that release gets as far as Config.AnswerUnfinalized.
func (t *Transport) hearsOut() bool {
	return t.config.AnswerUnfinalized != nil && t.format.Load() == cluster.SixthFormat
}

// hearOut talks to such a caller for a moment, and delivers nothing of what it says.
func (t *Transport) hearOut(stream net.Conn, addr string) {
	t.Probe(t.ctx, addr) // one with no cluster can't be ended, and only a refusal keeps it from founding
	_ = stream.SetDeadline(time.Now().Add(mismatchBackoff))
	var frame []byte
	for err := error(nil); err == nil; frame, err = readFrame(stream) {
		if answer := t.config.AnswerUnfinalized(t.ctx, frame); answer != nil {
			_, _ = stream.Write(append(appendHeader(nil, len(answer)), answer...)) // if this fails, it dials again
		} else if frame == nil {
			return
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
