package httpapi

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/sys/poll"
)

const (
	// statusStart begins every answer, so it can be sent before the answer is known.
	statusStart = "HTTP/1.1 "
	// probeTimeout is how long a caller has to show that it still reads.
	probeTimeout = 3 * time.Second
	// maxIgnoredBody is how much is read of a body that a change has no use for.
	maxIgnoredBody = 64 << 10
)

var errAbandoned = refusal(schema.Unavailable, "the caller has closed its connection or does not answer, so nothing was changed")

// change is an operator's call that changes the cluster. A request may wait in a frozen node's socket, or in the network, long after its caller
// has given up and made other changes elsewhere. So a change builds only on what was read before its caller last acknowledged a byte.
type change struct {
	server *Server
	w      http.ResponseWriter
	r      *http.Request

	// A close may be lost, or be only of the caller's sending side. So nothing shows whether it waits, until something is written to it.
	// That takes the connection from net/http, and so many bytes of statusStart have been sent on it.
	taken net.Conn
	sent  int
}

// asChange makes a handler of a function that returns an answer's body.
func (s *Server) asChange(answer func(*change) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		c := &change{server: s, w: w, r: r}
		value, err := answer(c)
		respond := s.asJSON(func(*http.Request) (any, error) { return value, err })
		if c.taken == nil {
			respond(w, r)
			return
		}
		defer c.taken.Close()
		var recorded recordedAnswer
		recorded.Header().Set("Connection", "close")
		r.Body = http.NoBody
		respond(&recorded, r)
		head, body := recorded.take()
		_, _ = c.taken.Write(append(bytes.Clone(head[c.sent:]), body...)) // the caller may have gone
	}
}

// awaited fails unless the caller still waits for the answer.
func (c *change) awaited() (err error) {
	conn := connectionOf(c.r).socket
	switch {
	case conn == nil:
		return nil
	case c.sent == len(statusStart):
		return request.ErrOvertaken
	case c.taken == nil:
		// To close a connection with unread bytes resets it, which may cost the caller its answer.
		_ = http.NewResponseController(c.w).SetReadDeadline(time.Now().Add(bodyTimeout)) // a failure shows in the probe
		_, _ = io.CopyN(io.Discard, c.r.Body, maxIgnoredBody)
		if c.taken, _, err = http.NewResponseController(c.w).Hijack(); err != nil {
			return err
		}
	}
	_ = c.taken.SetWriteDeadline(time.Now().Add(c.server.readerTimeout)) // a failure shows in the write
	n, err := c.taken.Write([]byte{statusStart[c.sent]})
	if c.sent += n; err != nil || !poll.Delivered(conn, probeTimeout) {
		c.server.log.Warn("a change was not made, since its caller had gone", "call", c.r.Pattern, "from", c.r.RemoteAddr)
		return errAbandoned
	}
	return nil
}

// whileAwaited makes a change if its caller still waits. The time for it counts from before the probe, so a node that stands still after that lets it lapse.
func (c *change) whileAwaited(do func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(c.r.Context(), probeTimeout+limits.CoreCall)
	defer cancel()
	if err := c.awaited(); err != nil {
		return err
	}
	return do(ctx)
}

// command makes a change that has no result.
func (c *change) command(warning string, do func(context.Context) error) (any, error) {
	return accepted, c.whileAwaited(func(ctx context.Context) error {
		c.server.log.Warn(warning, "from", c.r.RemoteAddr)
		return do(ctx)
	})
}

var accepted = map[string]bool{"accepted": true}

// onTop makes a change on top of a state that was read while the caller still waited, and begins again if the state has moved on.
// So however late it reaches the leader, it never undoes what the caller did after giving up.
func onTop[State any](c *change, read func(context.Context) (State, error), do func(context.Context, State) error) error {
	for range len(statusStart) {
		state, err := read(c.r.Context())
		if err == nil {
			err = c.awaited()
		}
		if err == nil {
			err = do(c.r.Context(), state)
		}
		if !errors.Is(err, request.ErrOvertaken) {
			return err
		}
	}
	return request.ErrOvertaken
}

// ofRules changes the rules on top of their last change.
func (c *change) ofRules(do func(ctx context.Context, after request.ChangeID) (uint64, error)) (version uint64, err error) {
	err = onTop(c, c.server.backend.LastChange, func(ctx context.Context, after request.ChangeID) (err error) {
		version, err = do(ctx, after)
		return err
	})
	return version, err
}

// ofLosses passes on an operator's word about the restores and recoveries so far, which must not pass for one about a later one.
func (c *change) ofLosses(warning string, do func(ctx context.Context, known uint64) error) (any, error) {
	return accepted, onTop(c, c.server.backend.Losses, func(ctx context.Context, known uint64) error {
		c.server.log.Warn(warning, "from", c.r.RemoteAddr)
		return do(ctx, known)
	})
}
