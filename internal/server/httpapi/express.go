package httpapi

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"

	"rove.example/rove/internal/sys/poll"
)

const (
	// A connection joins the express lane at its expressAfter-th small post in a row, or at its first while posts wait.
	expressAfter = 3
	// A small post has at most these sizes. They bound what a connection holds outside the budget.
	expressHeadBytes, expressBodyBytes = 4 << 10, 32 << 10
)

// expressLane serves the connections that bring one small body of events after another. For each of
// those net/http wakes about five threads, which costs more than checking the events. Here one poller
// reads the posts, and the core's goroutine writes the answers. Any other request goes back to net/http.
//
// The poller is not the core's, so that a core that is stuck still earns a 503.
type expressLane struct {
	server                  *Server
	poller                  *poll.Poller
	returns                 *returnListener
	idleTime, firstIdleTime time.Duration

	conns sync.Map // has each *expressConn as a key, until it is closed or released
	open  sync.WaitGroup
	// joining is held to add a connection, and to stop adding them.
	joining sync.RWMutex

	// These belong to the poller's goroutine.
	head    bytes.Reader
	reader  *bufio.Reader
	waiting waitingRoom
}

// Attach makes s the handler of a server that has an IdleTimeout, and does not serve yet. It returns what that should serve in place of a listener.
// With TLS, the one under that must be a poll.Listener.
func (s *Server) Attach(server *http.Server, listener net.Listener) (net.Listener, error) {
	polling, stopPolling := context.WithCancel(context.Background())
	poller, err := poll.Start(polling)
	if err != nil {
		stopPolling()
		return nil, err
	}
	lane := &expressLane{
		server: s, poller: poller, returns: newReturnListener(), idleTime: server.IdleTimeout, firstIdleTime: cmp.Or(server.ReadHeaderTimeout, server.IdleTimeout),
		reader: bufio.NewReaderSize(nil, expressHeadBytes),
	}
	server.Handler = lane
	server.ConnContext = s.withConnection
	go func() { _ = server.Serve(lane.returns) }() // it ends when the server does
	s.spawn(func() {
		<-s.ctx.Done()
		lane.discardBody()
		stopPolling()
	})
	return shortcut{listener, lane}, nil
}

// discardBody returns once every request that has begun is answered, and every connection closed.
func (x *expressLane) discardBody() {
	x.joining.Lock()
	for c := range x.conns.Range {
		c.(*expressConn).finishUp()
	}
	x.joining.Unlock()
	x.open.Wait()
}

// ServeHTTP takes the connection over once it has earned that.
func (x *expressLane) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	conn := connectionOf(r)
	if conn.brief {
		x.server.serveOnce(w, r)
		return
	}
	conn.smallPosts++
	if !x.suits(r) {
		conn.smallPosts = 0
	}
	if (conn.smallPosts >= expressAfter || conn.smallPosts > 0 && x.server.ingest.Crowded()) && x.adopt(w, r) {
		return
	}
	x.server.ServeHTTP(w, r)
}

// suits reports whether a request is a small post that Server.ServeHTTP would pass to postEvents.
func (x *expressLane) suits(r *http.Request) bool {
	_, err := statedAge(r)
	return err == nil && r.Method == http.MethodPost && r.RequestURI == eventsPath && r.Proto == "HTTP/1.1" && r.Host != "" && !r.Close &&
		r.ContentLength > 0 && r.ContentLength <= expressBodyBytes && r.Header["Expect"] == nil && r.Header["Content-Encoding"] == nil &&
		x.server.authorize(r) == nil && x.server.origins.Check(r) == nil
}

// adopt moves a connection to the lane, with a request whose body is unread. It reports whether w is used up.
func (x *expressLane) adopt(w http.ResponseWriter, r *http.Request) bool {
	x.joining.RLock()
	defer x.joining.RUnlock()
	if x.server.ctx.Err() != nil {
		return false
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return false
	}
	early, _ := buffered.Peek(buffered.Reader.Buffered())
	if released, ok := conn.(*poll.Released); ok {
		early, released.Unread = append(bytes.Clone(early), released.Unread...), nil
	}
	x.serve(conn, r.Clone(x.server.ctx), early)
	return true
}

// serve takes a connection, with its first request if that has begun. It needs the lock joining.
func (x *expressLane) serve(conn net.Conn, r *http.Request, early []byte) {
	c := &expressConn{lane: x, from: conn.RemoteAddr().String()}
	var err error
	if c.conn, err = x.poller.Adopt(conn); err != nil {
		x.server.log.Warn("dropped a sender's connection", "from", c.from, "error", err)
		return
	}
	x.open.Add(1)
	x.conns.Store(c, nil)
	c.mu.Lock()
	if c.timer = time.AfterFunc(bodyTimeout, c.expire); r == nil {
		c.enter(idle, x.firstIdleTime)
	} else {
		c.tls = r.TLS
		c.begin(r, c.conn.LastArrival)
	}
	c.mu.Unlock()
	c.conn.Serve(c, early)
}

// shortcut is a listener that gives the lane its plain connections while posts wait. A backlog opens thousands,
// and each would cost net/http a goroutine and two buffers, only to be handed over.
type shortcut struct {
	net.Listener
	lane *expressLane
}

// Accept implements net.Listener.
func (l shortcut) Accept() (net.Conn, error) {
	for {
		if conn, err := l.Listener.Accept(); err != nil || !l.lane.takesAtOnce(conn) {
			return conn, err
		}
	}
}

func (x *expressLane) takesAtOnce(conn net.Conn) bool {
	x.joining.RLock()
	defer x.joining.RUnlock()
	_, secure := conn.(*tls.Conn)
	takes := !secure && x.server.ingest.Crowded() && poll.Below(x.server.options.Lasting, conn) && x.server.ctx.Err() == nil
	if takes {
		x.serve(conn, nil, nil)
	}
	return takes
}

// readHead returns the request that data begins with and the length of its head, or nil if it is not for this lane.
func (x *expressLane) readHead(data []byte) (*http.Request, int) {
	data = data[:min(len(data), expressHeadBytes)]
	x.head.Reset(data)
	x.reader.Reset(&x.head)
	r, err := http.ReadRequest(x.reader)
	if err != nil || !x.suits(r) || !validHead(r) {
		return nil, 0
	}
	return r, len(data) - x.head.Len() - x.reader.Buffered()
}

// validHead makes the checks that an http.Server adds to those of http.ReadRequest, with the same functions.
func validHead(r *http.Request) bool {
	for name, values := range r.Header {
		if !httpguts.ValidHeaderFieldName(name) {
			return false
		}
		for _, value := range values {
			if !httpguts.ValidHeaderFieldValue(value) {
				return false
			}
		}
	}
	return httpguts.ValidHostHeader(r.Host)
}
