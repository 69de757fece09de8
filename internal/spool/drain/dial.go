package drain

import (
	"context"
	"crypto/tls"
	"net/url"
	"time"

	"rove.example/rove/internal/model/clientproto"
)

// NodesAt returns the nodes at some URLs. The token and config are optional.
func NodesAt(urls []*url.URL, token string, config *tls.Config) (nodes []Node) {
	for _, u := range urls {
		nodes = append(nodes, Node{u.Host, func(ctx context.Context) (*clientproto.Conn, error) {
			return clientproto.DialPaced(ctx, u, token, config)
		}})
	}
	return nodes
}

func (s *Drainer) dial(ctx context.Context, index int, timeout time.Duration) (*clientproto.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.config.Nodes[index].Dial(ctx)
}

// dialFrom gives a node the drainer's timeout to take a stream. After an outage that is long, so the next nodes
// are tried meanwhile, one more for each minTimeout. It returns the first stream, or the given node's failure.
func (s *Drainer) dialFrom(ctx context.Context, index int) (stream, error) {
	type attempt struct {
		stream
		err error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout, attempts := s.timeout, make(chan attempt)
	for i := range min(len(s.config.Nodes), int(timeout/minTimeout)) {
		timer := time.AfterFunc(time.Duration(i)*minTimeout, func() {
			a := attempt{stream: stream{index: (index + i) % len(s.config.Nodes)}}
			a.conn, a.err = s.dial(ctx, a.index, timeout)
			select {
			case attempts <- a:
			case <-ctx.Done():
				if a.err == nil {
					a.conn.HangUp()
				}
			}
		})
		defer timer.Stop()
	}
	for {
		select {
		case a := <-attempts:
			if a.err == nil || a.index == index {
				return a.stream, a.err
			}
		case <-ctx.Done():
			return stream{index: index}, context.Cause(ctx)
		}
	}
}
