package kafka

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"
)

const dialTimeout = 10 * time.Second

// dialer returns what connects to a broker, with TLS unless config is nil.
func dialer(config *tls.Config) func(ctx context.Context, network, address string) (net.Conn, error) {
	plain := &net.Dialer{Timeout: dialTimeout}
	dial := plain.DialContext
	if config != nil {
		dial = (&tls.Dialer{NetDialer: plain, Config: config}).DialContext
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &patientConn{Conn: conn}, nil
	}
}

// patientConn makes a deadline for reads one for the broker's silence. The client sets one for a whole response,
// which on a slow link would end every try of a large fetch.
type patientConn struct {
	net.Conn
	mu sync.Mutex
	// patience is how far off the deadline was. It is not positive if there is none, or if the client has canceled the read.
	patience time.Duration
}

func (c *patientConn) SetReadDeadline(deadline time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.patience = time.Until(deadline)
	return c.Conn.SetReadDeadline(deadline)
}

func (c *patientConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil && c.patience > 0 {
		_ = c.Conn.SetReadDeadline(time.Now().Add(c.patience)) // it fails only once the connection is closed
	}
	return n, err
}
