package outbox

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

var errSilent = errors.New("it has stopped answering")

// patience ends a call once the database has been silent for too long. A large result on a slow link may take any time.
type patience struct {
	mu    sync.Mutex
	timer *time.Timer // nil between calls
	limit time.Duration
}

// begin returns the context of a call.
func (p *patience) begin(ctx context.Context, limit time.Duration) (_ context.Context, end func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.timer, p.limit = time.AfterFunc(limit, func() { cancel(errSilent) }), limit
	return ctx, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.timer.Stop()
		p.timer = nil
		cancel(nil)
	}
}

func (p *patience) renew() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.timer != nil {
		p.timer.Reset(p.limit)
	}
}

// watch returns a dialer whose connections renew the patience with each read.
func (p *patience) watch(dial pgconn.DialFunc) pgconn.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return watchedConn{conn, p}, nil
	}
}

type watchedConn struct {
	net.Conn
	patience *patience
}

func (c watchedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n > 0 {
		c.patience.renew()
	}
	return n, err
}

// explain names the silence that has ended a call, of which the driver knows only that it was canceled.
func explain(ctx context.Context, err error) error {
	if errors.Is(context.Cause(ctx), errSilent) {
		return fmt.Errorf("%w: %w", errSilent, err)
	}
	return err
}
