package agent

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
)

// borrow offers to drain the ring of a writer that has a drainer of its own, and does so from its word until the line ends.
// If the writer turns out to send to another cluster, it delivers nothing, and calls foreign.
func (a *Agent) borrow(ctx context.Context, f *ringFile, id *ring.Identity, conn net.Conn, route Route, bell bells, foreign func()) {
	l, s := &line{conn: conn}, a.newSession(id, nil, a.reporter(id.Process))
	defer l.close(nil)
	_, datesEvents := ring.Lead(id.Boot, ring.Boot())
	if _, refusal := route(id); refusal == nil && datesEvents {
		l.send(clientproto.Borrow, nil)
	}
	kind, payload, err := clientproto.ReadLineFrame(conn, nil)
	if err != nil || kind != clientproto.Lend {
		return
	}
	h, err := ring.NewFile(f).Header()
	if err == nil {
		s.nodes, err = route(id)
	}
	if err != nil {
		return
	}
	stopBell, err := s.attach(f, bell)
	if err != nil {
		return
	}
	defer stopBell()
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, conn)
	}()
	s.borrowed = true
	s.nodes = onlyOf(payload, s.nodes, func() {
		foreign()
		cancel()
	})
	s.line.Store(l)
	s.drainFile(ctx, h, func() {})
}

// onlyOf returns nodes whose streams open only if they lead to one cluster. Each that does not calls other.
func onlyOf(cluster []byte, nodes []drain.Node, other func()) (checked []drain.Node) {
	for _, node := range nodes {
		checked = append(checked, drain.Node{Name: node.Name, Dial: func(ctx context.Context) (*clientproto.Conn, error) {
			conn, err := node.Dial(ctx)
			if err == nil && !bytes.Equal(conn.Cluster(), cluster) {
				conn.Close()
				other()
				return nil, errors.New("the writer sends to another cluster")
			}
			return conn, err
		}})
	}
	return checked
}
