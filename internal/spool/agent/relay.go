package agent

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/spool/ring"
)

// maxRequestBytes bounds a writer's request for a stream.
const maxRequestBytes = 4 << 10

// relay serves the local lines of a writer that has a drainer of its own. One that knows no node asks there for a stream.
type relay struct {
	identity *ring.Identity
	route    Route
	turn     int // each stream goes to the next node, since the writer has left the last for a reason
}

func (r *relay) serve(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	if _, err := http.ReadRequest(bufio.NewReader(io.LimitReader(conn, maxRequestBytes))); err != nil {
		return
	}
	node, err := r.dial(ctx)
	if err != nil {
		_, _ = io.WriteString(conn, "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\n\r\n"+err.Error())
		return
	}
	defer node.Close()
	defer context.AfterFunc(ctx, func() { node.Close() })()
	go func() {
		defer conn.Close()
		if _, err := conn.Write(clientproto.Welcome(node.Greeting, node.Ages)); err == nil {
			_, _ = io.Copy(conn, node.Reader)
		}
	}()
	_, _ = io.Copy(node, conn)
}

func (r *relay) dial(ctx context.Context) (conn *clientproto.Conn, _ error) {
	nodes, err := r.route(r.identity)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, limits.Answer)
	defer cancel()
	r.turn++
	return nodes[(r.turn-1)%len(nodes)].Dial(ctx)
}
