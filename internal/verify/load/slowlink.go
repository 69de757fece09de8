package load

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"net/url"
	"time"
)

// slowLink returns a route on which all that a client sends arrives lag later.
// The client library stamps an event as it sends it, so this is the only way
// for an event to arrive after one that follows it. The link lasts as long as ctx.
func slowLink(ctx context.Context, direct route, lag time.Duration) (route, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return route{}, err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go relay(ctx, near, direct.urls, lag)
		}
	}()
	via, config := *direct.urls[0], direct.tls.Clone()
	config.ServerName, via.Host = via.Hostname(), listener.Addr().String()
	return route{[]*url.URL{&via}, direct.token, config}, nil
}

// relay joins a client's connection to the first node that takes one.
func relay(ctx context.Context, near net.Conn, nodes []*url.URL, lag time.Duration) {
	defer near.Close()
	defer context.AfterFunc(ctx, func() { near.Close() })()
	for _, node := range nodes {
		dialer := net.Dialer{Timeout: time.Second}
		far, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(node.Hostname(), cmp.Or(node.Port(), node.Scheme)))
		if err == nil {
			go copyLate(far, near, lag)
			_, _ = io.Copy(near, far) // the client reconnects, whatever ended it
			return
		}
	}
}

// copyLate copies each piece lag after reading it, and closes to at the end.
func copyLate(to net.Conn, from io.Reader, lag time.Duration) {
	type piece struct {
		data []byte
		due  time.Time
	}
	pieces := make(chan piece, 4096)
	go func() {
		defer close(pieces)
		for buffer := make([]byte, 64<<10); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			pieces <- piece{bytes.Clone(buffer[:n]), time.Now().Add(lag)}
		}
	}()
	defer to.Close()
	for p := range pieces {
		sleep(time.Until(p.due))
		if _, err := to.Write(p.data); err != nil {
			to.Close()
		}
	}
}
