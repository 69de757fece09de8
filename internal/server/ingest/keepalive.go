package ingest

import (
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/clientproto"
)

// keepAliveEvery is under half of the second for which a client puts up with silence.
const keepAliveEvery = limits.StreamKeepAlive

// keepAlive tells the clients whose events wait in an overload that the node is working for others. One that left
// would send them all again, and enough of those keep a cluster overloaded for good. See journal/overload.md.
type keepAlive struct {
	streams sync.Map    // its keys are the open *Stream
	running atomic.Bool // from when the core's queue backs up, until a look finds it free
	acked   atomic.Bool // since the last look
}

func (s *Server) startKeepAlive() {
	if !s.alive.running.Swap(true) {
		time.AfterFunc(keepAliveEvery, s.showLife)
	}
}

func (s *Server) showLife() {
	acked, backedUp := s.alive.acked.Swap(false), s.backedUp()
	if acked && backedUp {
		for st := range s.alive.streams.Range {
			st.(*Stream).showLife()
		}
	}
	s.alive.running.Store(false)
	if backedUp {
		s.startKeepAlive()
	}
}

// Reassure implements request.Reassurer.
func (s frameSink) Reassure() { s.stream.showLife() }

// showLife writes an empty frame of answers, if the client is owed some and has not just had one.
func (st *Stream) showLife() {
	st.mu.Lock()
	defer st.mu.Unlock()
	if now := time.Now(); now.Sub(st.lifeShownAt) >= keepAliveEvery*5/6 && st.held > 0 && st.conn.Unsent() == 0 {
		st.lifeShownAt = now
		st.conn.Write(nil, clientproto.AppendFrame(nil, clientproto.Answers, nil))
	}
}

func (s *Server) backedUp() bool { return s.sharedQuota.Load() == 0 && s.queued.Load() > 0 }

// overloaded reports whether events wait for a place while others are being acknowledged.
func (s *Server) overloaded() bool { return s.backedUp() && s.alive.acked.Load() }
