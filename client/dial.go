package client

import (
	"context"
	"time"

	"rove.example/rove/internal/model/clientproto"
)

func (s *sender) dial(ctx context.Context, index int, timeout time.Duration) (*clientproto.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return clientproto.DialNotes(ctx, s.nodes[index], s.options.Token, s.options.TLS)
}

// dialFrom gives a node the sender's timeout to take a stream. After an outage that is long, so the next nodes
// are tried meanwhile, one more for each minTimeout. It returns the first stream, or the given node's failure.
func (s *sender) dialFrom(ctx context.Context, index int) (stream, error) {
	type attempt struct {
		stream
		err error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout, attempts := s.timeout, make(chan attempt)
	for i := range min(len(s.nodes), int(timeout/minTimeout)) {
		timer := time.AfterFunc(time.Duration(i)*minTimeout, func() {
			a := attempt{stream: stream{index: (index + i) % len(s.nodes)}}
			a.conn, a.err = s.dial(ctx, a.index, timeout)
			select {
			case attempts <- a:
			case <-ctx.Done():
				if a.err == nil {
					hangUp(a.conn)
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
