package node

import (
	"errors"
	"io"
	"net"
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"

	"rove.example/rove/internal/sys/poll"
)

// A header is in memory before its token is checked. So only a few requests at a time may have a long one.
const (
	shortHeaderBytes = 32 << 10 // with the records of TLS
	maxHeaderBytes   = 256 << 10
	maxLongHeaders   = 64
)

var errLongHeaders = errors.New("too many callers have long headers")

// meterHeaders returns an http.Server's ConnState, which closes the connections that have a long header too many.
func meterHeaders() func(net.Conn, http.ConnState) {
	places := semaphore.NewWeighted(maxLongHeaders)
	return func(conn net.Conn, state http.ConnState) {
		socket := poll.SocketOf(conn)
		if socket == nil {
			return
		}
		if state == http.StateNew {
			socket.Meter = &headerMeter{places: places}
		}
		if meter, ok := socket.Meter.(*headerMeter); ok {
			meter.enter(state)
		}
	}
}

// headerMeter counts one connection's bytes until the server has a request's header.
type headerMeter struct {
	places *semaphore.Weighted

	mu                          sync.Mutex
	bytes                       int
	inHeader, hasPlace, refused bool
}

func (m *headerMeter) enter(state http.ConnState) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.bytes, m.inHeader = 0, state == http.StateNew || state == http.StateIdle
	if m.hasPlace && state != http.StateActive {
		m.hasPlace = false
		m.places.Release(1)
	}
}

func (m *headerMeter) mayRead() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.inHeader && m.bytes > shortHeaderBytes && !m.hasPlace && !m.refused {
		m.hasPlace = m.places.TryAcquire(1)
		m.refused = !m.hasPlace // for good, since a reader of lines takes one error for a line's end
	}
	return !m.refused
}

// Read implements poll.Meter. A header is long only if it goes on after a read that passed the bound, since that may have had a body too.
func (m *headerMeter) Read(from io.Reader, p []byte) (int, error) {
	if !m.mayRead() {
		return 0, &net.OpError{Op: "read", Net: "tcp", Err: errLongHeaders}
	}
	n, err := from.Read(p)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.bytes += n
	return n, err
}
