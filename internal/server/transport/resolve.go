package transport

import (
	"context"
	"net"
	"sync"
	"time"
)

// lookupTimeout outlasts a resolver that waits 5 s for each of several dead name servers.
const lookupTimeout = 30 * time.Second

// lookupFunc gives a host's IP addresses.
type lookupFunc = func(ctx context.Context, host string) ([]string, error)

// addresses remembers where a peer's name last pointed, so that a slow or broken name server holds up only the first dial.
type addresses struct {
	mu      sync.Mutex
	known   []string
	err     error
	looking chan struct{} // closed when the lookup that is under way ends, or nil
}

// resolve looks the host up. If that fails or takes longer than timeout, the last answer serves.
func (a *addresses) resolve(ctx context.Context, lookup lookupFunc, host string, timeout time.Duration) ([]string, error) {
	a.mu.Lock()
	if a.looking == nil {
		a.looking = make(chan struct{})
		go a.refresh(ctx, lookup, host)
	}
	looking := a.looking
	var timedOut <-chan time.Time
	if a.known != nil {
		timedOut = time.After(timeout)
	}
	a.mu.Unlock()
	select {
	case <-looking:
	case <-timedOut:
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.known == nil {
		return nil, a.err
	}
	return a.known, nil
}

func (a *addresses) refresh(ctx context.Context, lookup lookupFunc, host string) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	found, err := lookup(ctx, host)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.err = err
	if err == nil {
		a.known = found
	}
	close(a.looking)
	a.looking = nil
}

// dialTCP tries each of the peer's IP addresses for the timeout. Looking them up does not count against it.
func (p *peer) dialTCP(timeout time.Duration) (conn net.Conn, err error) {
	host, port, err := net.SplitHostPort(p.addr)
	if err != nil {
		return nil, err
	}
	ips, err := p.ips.resolve(p.t.ctx, p.t.config.lookup, host, quickDial)
	dialer := net.Dialer{Timeout: timeout, KeepAlive: keepAlive}
	for _, ip := range ips {
		conn, err = dialer.DialContext(p.t.ctx, "tcp", net.JoinHostPort(ip, port))
		if err == nil {
			break
		}
	}
	return conn, err
}
