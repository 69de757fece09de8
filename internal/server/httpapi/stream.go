package httpapi

import (
	"context"
	"errors"
	"net/http"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/server/access"
	"rove.example/rove/internal/server/ingest"
)

// getStream upgrades the connection, and gives it to package ingest.
func (s *Server) getStream(w http.ResponseWriter, r *http.Request) {
	if !mayLast(r) {
		s.refuse(w, r, errCrowded)
		return
	}
	standing := s.backend.Standing()
	if err := standing.refusesEvents(); err != nil {
		s.refuse(w, r, err)
		return
	}
	if clientproto.WantsLine(r) {
		s.getLine(w, r)
		return
	}
	hello := s.hello(standing)
	hello.Secret = standing.View.ContextSecret
	arrived := connectionOf(r).lastArrival()
	conn, err := clientproto.Accept(w, r, hello)
	if errors.Is(err, clientproto.ErrNotUpgrade) || errors.Is(err, clientproto.ErrOldClient) {
		s.refuse(w, r, refusal(schema.BadRequest, "%v", err))
		return
	} else if err != nil {
		s.log.Debug("stream not opened", "from", r.RemoteAddr, "error", err)
		return
	}
	if conn.Asked = arrived; !conn.Ages { // a connector of 5a0151f3 counts from the Hello
		conn.Asked = time.Now()
	}
	if err := s.serveStream(conn, standing, bearer(r), clientproto.WantsDeciding(r), clientproto.WantsBeat(r)); err != nil {
		s.log.Warn("stream not opened", "from", r.RemoteAddr, "error", err)
	}
}

// serveStream takes over a connection whose client has had its greeting.
func (s *Server) serveStream(conn *clientproto.Conn, standing *Standing, token string, deciding, beat bool) error {
	var early []byte
	if conn.Reader != nil {
		early, _ = conn.Reader.Peek(conn.Reader.Buffered())
	}
	s.metrics.streams.Inc() // before it can have an answer
	stream, err := s.ingest.Serve(conn.Conn, early, conn.Asked)
	if err != nil {
		s.metrics.streams.Dec()
		return err
	}
	context.AfterFunc(stream.Open(), s.metrics.streams.Dec)
	told := &greeting{hello: conn.Greeting}
	if deciding {
		told.deciding = s.deciding.of(standing.Rules)
		stream.Tell(told.deciding)
	}
	if !conn.Ages {
		stream.ListAsOld()
	}
	if beat {
		stream.TellBeat()
	}
	if !s.spawn(func() { s.attend(stream, token, told) }) {
		stream.Abort(ingest.ErrStopping)
	}
	return nil
}

// attend lists a stream while it lasts, and ends it when the server closes or its token is withdrawn.
func (s *Server) attend(stream *ingest.Stream, token string, told *greeting) {
	s.greeted.Store(stream, told)
	defer s.greeted.Delete(stream)
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	defer context.AfterFunc(stream.Open(), cancel)()
	cause := ingest.ErrStopping
	if s.options.Tokens.AwaitLoss(ctx, token, access.Emit) {
		cause = errWithdrawn
	}
	stream.End(cause)
}

// streamNode is the ingest.Node.
type streamNode struct {
	Backend
	server *Server
}

// Rules implements ingest.Node.
func (n streamNode) Rules() (*rules.Set, error) {
	standing := n.Standing()
	if err := standing.refusesEvents(); err != nil {
		return nil, err
	}
	return standing.Rules, nil
}

// ConfirmedRules implements ingest.Node.
func (n streamNode) ConfirmedRules(ctx context.Context) (*rules.Set, error) {
	standing, err := n.server.confirmed(ctx, n.ConfirmForEvents)
	if err != nil {
		return nil, err
	}
	if standing.awaitsSets() {
		return nil, errSetsAwaited
	}
	return standing.Rules, nil
}

// Submit implements ingest.Node.
func (n streamNode) Submit(b request.Batch) { n.server.submit(n.Standing(), b) }

// CountDrops implements ingest.Node.
func (n streamNode) CountDrops(count clientproto.DropCount) { n.server.drops.count(count) }
