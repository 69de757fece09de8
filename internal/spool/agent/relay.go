package agent

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"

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
	// The writer's patience bounds the dial, since its next request waits behind this one. It sends nothing before the welcome.
	dialling, giveUp := context.WithCancel(ctx)
	from := bufio.NewReader(conn)
	go func() {
		defer giveUp()
		_, _ = from.Peek(1)
	}()
	node, err := r.dial(dialling)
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
	if <-dialling.Done(); ctx.Err() == nil {
		_, _ = io.Copy(node, from)
	}
}

func (r *relay) dial(ctx context.Context) (conn *clientproto.Conn, _ error) {
	nodes, err := r.route(r.identity)
	if err != nil {
		return nil, err
	}
	r.turn++
	return nodes[(r.turn-1)%len(nodes)].Dial(ctx)
}
