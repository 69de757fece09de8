package httpapi

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"rove.example/rove/internal/base/alarm"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/server/ingest"
)

// greetedStreams has, for each open *ingest.Stream, its *greeting.
type greetedStreams = sync.Map

// greeting is what a stream's client was told.
type greeting struct {
	hello    clientproto.Greeting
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

// hello names each entity with a short retention, so that clients don't give up the events of the others as early.
func (s *Server) hello(standing *Standing) clientproto.Greeting {
	g := clientproto.Greeting{Node: uint32(standing.Self), Retain: s.retention(standing.View)}
	if view := standing.View; view != nil {
		g.RetainIdle, g.Leads = view.ShortestRetainIdle(), view.Format >= cluster.SeventhFormat
		g.Usual, g.Brief = min(s.options.Retain, view.UsualRetention()), map[string]time.Duration{}
		for _, entity := range view.BriefEntities() {
			g.Brief[entity] = min(g.Usual, view.TimeoutsOf(entity).Retain)
		}
	}
	return g
}

// hasFallen reports whether some entity's retention is shorter than a client was told.
func hasFallen(told, now *clientproto.Greeting) bool {
	for entity, retain := range now.Brief {
		if retain < told.RetainOf(entity) {
			return true
		}
	}
	return now.Retain < told.Retain || now.Usual < told.Usual || now.RetainIdle < told.RetainIdle
}

var (
	errRetentionFell = errors.New("a retention has fallen: connect again to learn it")
	errFinalized     = errors.New("the upgrade is finalized: connect again to learn it")
)

// refreshGreetings ends the streams whose clients would repeat an event for too long. They connect again, and learn the new retention.
// So it does once the cluster takes leads. It tells the others when the deciding types change.
func (s *Server) refreshGreetings() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-time.After(alarm.Together(time.Second)):
		}
		standing := s.backend.Standing()
		hello, deciding := s.hello(standing), s.deciding.of(standing.Rules)
		for key, value := range s.greeted.Range {
			stream, told := key.(*ingest.Stream), value.(*greeting)
			switch {
			case hasFallen(&told.hello, &hello):
				s.greeted.Delete(stream)
				s.spawn(func() { stream.End(errRetentionFell) })
			case hello.Leads && !told.hello.Leads:
				s.greeted.Delete(stream)
				s.spawn(func() { stream.End(errFinalized) })
			case told.deciding != nil && !bytes.Equal(told.deciding, deciding):
				told.deciding = deciding
				stream.Tell(deciding)
			}
		}
	}
}
