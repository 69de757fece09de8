package httpapi

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/server/access"
	"rove.example/rove/internal/server/ingest"
	"rove.example/rove/internal/spool/agent"
	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
	"rove.example/rove/internal/sys/poll"
)

var errUnproven = errors.New("its writer has no token that may emit (ROVE_TOKEN)")

// Drain has the rings in some places delivered to this node, until Close.
func (s *Server) Drain(places []agent.Place) error {
	wait, err := s.rings.Watch(places, s.routeRing)
	if err != nil {
		return err
	}
	if s.drained = places; !s.spawn(wait) {
		wait()
	}
	return nil
}

func (s *Server) routeRing(id *ring.Identity) ([]drain.Node, error) {
	token, ok := s.options.Tokens.Find(access.Emit, id.Proves)
	if !ok {
		return nil, errUnproven
	}
	return s.itself(token), nil
}

// AwaitDeadRings waits for a limited time until Drain has delivered the rings of programs that have ended.
func (s *Server) AwaitDeadRings() error { return agent.AwaitDeadRings(s.ctx, s.drained, s.routeRing) }

// getLine serves a pump for as long as its line lasts.
func (s *Server) getLine(w http.ResponseWriter, r *http.Request) {
	conn, err := clientproto.AcceptLine(w)
	if err != nil {
		s.log.Debug("line not opened", "from", r.RemoteAddr, "error", err)
		return
	}
	token := bearer(r)
	if !s.spawn(func() {
		ctx, cancel := context.WithCancelCause(s.ctx)
		defer cancel(nil)
		go func() {
			if s.options.Tokens.AwaitLoss(ctx, token, access.Emit) {
				cancel(errWithdrawn)
			}
		}()
		s.rings.ServeLine(ctx, conn, s.itself(token))
	}) {
		conn.Close()
	}
}

// itself is this node, for a drainer in its own process. The drainer gets a stream like any other, and so the same quota and answers.
func (s *Server) itself(token string) []drain.Node {
	dial := func(context.Context) (*clientproto.Conn, error) {
		standing := s.backend.Standing()
		switch {
		case s.ctx.Err() != nil:
			return nil, ingest.ErrStopping
		case s.options.Tokens.RightsOf(token)&access.Emit == 0:
			return nil, errWithdrawn
		}
		if err := standing.refusesEvents(); err != nil {
			return nil, err
		}
		pipe, asked := poll.NewPipe(), time.Now()
		hello := s.hello(standing)
		hello.Secret = standing.View.ContextSecret
		if err := s.serveStream(&clientproto.Conn{Conn: pipe, Greeting: hello, Ages: true, Asked: asked}, standing, token, true, false); err != nil {
			return nil, err
		}
		return &clientproto.Conn{Conn: pipe, Reader: bufio.NewReaderSize(pipe, 1024), Greeting: hello, Clocks: true, Ages: true, Asked: asked}, nil
	}
	return []drain.Node{{Name: "on this line", Dial: dial}}
}
