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
}

// SetBeat gives the period, or 0, and the time of one beat.
func (s *Server) SetBeat(period time.Duration, at time.Time) {
	s.beat.at.Store(int64(at.Sub(s.beat.began)))
	s.beat.period.Store(int64(period))
}

// append appends a Beat frame, if there is a beat.
func (b *beat) append(out []byte) []byte {
	period := time.Duration(b.period.Load())
	if period == 0 {
		return out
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
