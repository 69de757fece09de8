package httpapi

import (
	"context"
	"net"
	"net/http"
	"time"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/sys/poll"
)

var errCrowded = refusal(schema.Busy, "this node has too many connections for another stream: use another node, or raise its limit on open files")

// connection is what the server keeps about one connection between its requests.
type connection struct {
	socket net.Conn
	// express is set in place of that for a post that has come by the express lane.
	express *poll.Conn
	// posting is then what the lane has read in its head.
	posting posting
	// waited says that this post has had its wait for the quota there.
	waited bool
	// brief means that it came when no more could stay open.
	brief bool
	// smallPosts counts those in a row, which earn it the express lane.
	smallPosts int
}

type connectionKey struct{}

// withConnection is an http.Server's ConnContext.
func (s *Server) withConnection(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, &connection{socket: conn, brief: !poll.Below(s.options.Lasting, conn)})
}

func connectionOf(r *http.Request) *connection {
	if conn, attached := r.Context().Value(connectionKey{}).(*connection); attached {
		return conn
	}
	return &connection{}
}

// lastArrival is when the last byte of the request arrived, or now if that is not known.
func (c *connection) lastArrival() time.Time {
	switch {
	case c.express != nil:
		return c.express.LastArrival()
	case c.socket != nil:
		return poll.LastArrival(c.socket)
	}
	return time.Now()
}

func (c *connection) postingOf(r *http.Request) (posting, error) {
	if c.express != nil {
		return c.posting, nil
	}
	return postingOf(r, c.lastArrival)
}

func (c *connection) silenceBeforeClose() time.Duration {
	if c.express != nil {
		return c.express.SilenceBeforeClose()
	}
	return poll.SilenceBeforeClose(c.socket)
}

// serveOnce answers a call on a connection that may not stay open. So probes, operators and posts get through a crowd.
func (s *Server) serveOnce(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Connection", "close")
	s.metrics.brief.Inc()
	s.ServeHTTP(w, r)
}

// mayLast reports whether a call may become a stream.
func mayLast(r *http.Request) bool { return !connectionOf(r).brief }
