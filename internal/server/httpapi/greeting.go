package httpapi

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/server/ingest"
)

// greetedStreams has, for each open *ingest.Stream, its *greeting.
type greetedStreams = sync.Map

// greeting is what a stream's client was told.
type greeting struct {
	retain   time.Duration
	deciding []byte // the last such frame, or nil if the client wants none
}

// decidingFrame keeps the frame that names the deciding types of the latest rules.
type decidingFrame struct {
	mu    sync.Mutex
	rules *rules.Set
	frame []byte
}

func (d *decidingFrame) of(set *rules.Set) []byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.frame == nil || d.rules != set {
		d.rules, d.frame = set, clientproto.AppendDeciding(nil, set.DecidingTypes())
	}
	return d.frame
}

var errRetentionFell = errors.New("the cluster's shortest retention has fallen: connect again to learn it")

// refreshGreetings ends the streams whose clients would repeat an event for too long. They connect again, and learn the new retention.
// It tells the others when the deciding types change.
func (s *Server) refreshGreetings() {
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-tick.C:
		}
		standing := s.backend.Standing()
		retain, deciding := s.retention(standing.View), s.deciding.of(standing.Rules)
		for key, value := range s.greeted.Range {
			stream, told := key.(*ingest.Stream), value.(*greeting)
			if told.retain > retain {
				s.greeted.Delete(stream)
				s.spawn(func() { stream.End(errRetentionFell) })
			} else if told.deciding != nil && !bytes.Equal(told.deciding, deciding) {
				told.deciding = deciding
				stream.Tell(deciding)
			}
		}
	}
}
