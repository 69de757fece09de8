package httpapi

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/sys/poll"
)

const (
	// statusStart begins every answer, so it can be sent before the answer is known.
	statusStart = "HTTP/1.1 "
	// probeTimeout is how long a caller that has stopped writing has to show that it still reads.
	probeTimeout = time.Second
)

var errAbandoned = refusal(schema.Unavailable, "the caller has closed its connection, so nothing was changed")

// change is an operator's call that changes the cluster. A request may wait in a frozen node's socket, or in the network, long after its caller
// has given up and made other changes elsewhere. So a change is made only if its caller is seen to wait after the request was read.
type change struct {
	server *Server
	w      http.ResponseWriter
	r      *http.Request

	// A caller that has only shut its sending side looks like one that has gone, until something is written to it.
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
	if conn == nil || !poll.StoppedWriting(conn) {
		return nil
	}
	if c.taken == nil {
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

// command makes a change that has no result.
func (c *change) command(warning string, do func(context.Context) error) (any, error) {
	if err := c.awaited(); err != nil {
		return nil, err
	}
	c.server.log.Warn(warning, "from", c.r.RemoteAddr)
	return map[string]bool{"accepted": true}, do(c.r.Context())
}

// ofRules changes the rules on top of the last change that was made while the caller still waited.
// So however late it reaches the leader, it never undoes one that the caller made after giving up.
func (c *change) ofRules(do func(ctx context.Context, after request.ChangeID) (uint64, error)) (version uint64, err error) {
	for range len(statusStart) {
		after, err := c.server.backend.LastChange(c.r.Context())
		if err == nil {
			err = c.awaited()
		}
		if err == nil {
			version, err = do(c.r.Context(), after)
		}
		if !errors.Is(err, request.ErrOvertaken) {
			return version, err
		}
	}
	return 0, request.ErrOvertaken
}
