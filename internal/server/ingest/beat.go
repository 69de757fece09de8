package ingest

import (
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/clientproto"
)

// beat is the node's, by the server's clock. A client that knows it writes once in a period, just in time.
type beat struct {
	began      time.Time
	period, at atomic.Int64
	kept       atomic.Bool // there has been one
}

// SetBeat gives the period, or 0, and the time of one beat.
func (s *Server) SetBeat(period time.Duration, at time.Time) {
	if period > 0 {
		s.beat.kept.Store(true)
	}
	s.beat.at.Store(int64(at.Sub(s.beat.began)))
	s.beat.period.Store(int64(period))
}

// append appends a Beat frame, even if the beat has ended, since the client may still wait for it.
func (b *beat) append(out []byte) []byte {
	if !b.kept.Load() {
		return out
	}
	period := time.Duration(b.period.Load())
	if period == 0 {
		return clientproto.AppendBeat(out, 0, 0)
	}
	wait := (time.Duration(b.at.Load()) - time.Since(b.began)) % period
	return clientproto.AppendBeat(out, period, (wait+period)%period)
}

// TellBeat has the client told of the beat, now and with all answers.
func (st *Stream) TellBeat() {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.knowsBeat = true
	st.conn.Write(nil, st.server.beat.append(nil))
}

// Patient implements request.Patient.
func (s frameSink) Patient() bool {
	s.stream.mu.Lock()
	defer s.stream.mu.Unlock()
	return s.stream.deferrable
}
