package client

import (
	"net"
	"slices"
	"sync"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/spool/ring"
)

// lender implements drain.Borrower with the local line of a node or an agent.
type lender struct {
	*ownRing
	made            chan struct{} // is closed once the client has its drainer
	readyOn, lentOn *net.UnixConn // belong to the drainer's goroutine

	offering sync.Mutex
	offers   []*net.UnixConn // the lines whose drainers would borrow the ring, the oldest first
}

// forget ends a line's offer, and reports whether that was the first.
func (l *lender) forget(conn *net.UnixConn) (first bool) {
	l.offering.Lock()
	defer l.offering.Unlock()
	first = slices.Index(l.offers, conn) == 0
	l.offers = slices.DeleteFunc(l.offers, func(offer *net.UnixConn) bool { return offer == conn })
	return first
}

// serve reads a connection to the ring's socket until that ends.
func (l *lender) serve(conn *net.UnixConn) {
	<-l.made
	defer func() {
		if l.forget(conn) {
			l.drainer.Wake()
		}
	}()
	for {
		switch kind, payload, err := clientproto.ReadLineFrame(conn, nil); {
		case err != nil:
			return
		case kind == clientproto.Borrow:
			l.offering.Lock()
			if !slices.Contains(l.offers, conn) {
				l.offers = append(l.offers, conn)
			}
			l.offering.Unlock()
		case kind == clientproto.Problem && len(payload) > 0 && payload[0] == clientproto.ProblemDropped:
			l.report(toldError{ErrDropped, string(payload[1:])})
		case kind == clientproto.Problem && len(payload) > 0 && payload[0] == clientproto.ProblemRefused:
			l.report(toldError{ErrRefused, string(payload[1:])})
		}
	}
}

// toldError is a borrower's error, whose text begins with that of its kind.
type toldError struct {
	kind error
	text string
}

func (e toldError) Error() string { return e.text }

func (e toldError) Unwrap() error { return e.kind }

func (l *lender) Ready() bool {
	l.offering.Lock()
	if l.readyOn = nil; len(l.offers) > 0 {
		l.readyOn = l.offers[0]
	}
	l.offering.Unlock()
	return l.readyOn != nil && (l.lentOn == nil || l.lentOn == l.readyOn) && l.ring.AllInFile()
}

func (l *lender) Lend() {
	l.lentOn = l.readyOn
	l.ring.SetLent(true)
	_, _ = l.lentOn.Write(clientproto.AppendFrame(nil, clientproto.Lend, l.cluster)) // the line's end recalls the ring
}

func (l *lender) Stored() (ring.Progress, uint64, bool) {
	p, whole := l.ring.Stored()
	return p, l.ring.Tail(), whole
}

func (l *lender) Recall(from uint64) {
	if l.lentOn != nil {
		l.ring.SetLent(false)
		l.forget(l.lentOn)
		_ = l.lentOn.CloseWrite() // its last problems may still come
	}
	l.lentOn, l.cursor = nil, ring.Cursor{At: from, Salt: l.cursor.Salt}
}
