package httpapi

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/server/access"
	"rove.example/rove/internal/server/ingest"
)

var errStopping = ingest.ErrStopping

// getStream upgrades the connection, and gives it to package ingest.
func (s *Server) getStream(w http.ResponseWriter, r *http.Request) {
	standing := s.backend.Standing()
	if !standing.Ready {
		s.refuse(w, r, notReady(standing))
		return
	}
	retain := s.retention(standing.View)
	conn, err := clientproto.Accept(w, r, clientproto.Greeting{Node: uint32(standing.Self), Retain: retain})
	if errors.Is(err, clientproto.ErrNotUpgrade) {
		s.refuse(w, r, refusal(schema.BadRequest, "%v", err))
		return
	} else if err != nil {
		s.log.Debug("stream not opened", "from", r.RemoteAddr, "error", err)
		return
	}
	early, _ := conn.Reader.Peek(conn.Reader.Buffered())
	stream, err := s.ingest.Serve(conn.Conn, early)
	if err != nil {
		s.log.Warn("stream not opened", "from", r.RemoteAddr, "error", err)
		return
	}
	token := bearer(r)
	told := &greeting{retain: retain}
	if clientproto.WantsDeciding(r) {
		told.deciding = s.deciding.of(standing.Rules)
		stream.Tell(told.deciding)
	}
	if !s.spawn(func() { s.attend(stream, token, told) }) {
		stream.Abort(errStopping)
	}
}

// attend counts a stream while it lasts, and ends it when the server closes or its token is withdrawn.
func (s *Server) attend(stream *ingest.Stream, token string, told *greeting) {
	s.greeted.Store(stream, told)
	defer s.greeted.Delete(stream)
	s.metrics.streams.Inc()
	defer s.metrics.streams.Dec()
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	defer context.AfterFunc(stream.Open(), cancel)()
	cause := errStopping
	if s.options.Tokens.AwaitLoss(ctx, token, access.Emit) {
		cause = errWithdrawn
	}
	stream.End(cause)
}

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

// followRetention ends the streams whose clients would repeat an event for too long. They connect again, and learn the new retention.
// It tells the others when the deciding types change.
func (s *Server) followRetention() {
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

// streamNode is the ingest.Node.
type streamNode struct {
	Backend
	server *Server
}

// Rules implements ingest.Node.
func (n streamNode) Rules() (*rules.Set, error) {
	standing := n.Standing()
	if !standing.Ready {
		return nil, notReady(standing)
	}
	return standing.Rules, nil
}

// ConfirmedRules implements ingest.Node.
func (n streamNode) ConfirmedRules(ctx context.Context) (*rules.Set, error) {
	standing, err := n.server.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	return standing.Rules, nil
}

// Submit implements ingest.Node.
func (n streamNode) Submit(b request.Batch) { n.server.submit(n.Standing(), b.Events, b.Sink) }

// CountDrops implements ingest.Node.
func (n streamNode) CountDrops(count uint64) { n.server.drops.total.Add(count) }
