package pgtest

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"time"
)

// Cut is a way for a connection to break at a commit, so that the client never hears the outcome.
type Cut int32

// The cuts.
const (
	CutNone    Cut = iota
	CutRequest     // the commit never reaches the server
	CutAnswer      // the commit reaches the server, a while after the client has seen the break
	CutServer      // as CutAnswer, and the server stays out of reach
)

// Proxy stands before a server, and breaks connections at their commits.
type Proxy struct {
	URL  string
	next atomic.Int32
	down atomic.Bool
	late atomic.Int64
	text atomic.Pointer[string]
}

// Proxy starts a proxy that ends with the test.
func (s *Server) Proxy() *Proxy { return s.proxy(s.URL, s.port) }

// Proxy starts one before the pooler.
func (p *Pooler) Proxy() *Proxy { return p.home.proxy(p.URL, p.port) }

func (s *Server) proxy(url string, port int) *Proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	s.check(err)
	s.t.Cleanup(func() { _ = listener.Close() })
	server := fmt.Sprint("127.0.0.1:", port)
	p := &Proxy{URL: strings.Replace(url, server, listener.Addr().String(), 1)}
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go p.serve(conn, server)
		}
	}()
	return p
}

// CutNext says what befalls the next commit. Until then the server is in reach.
func (p *Proxy) CutNext(cut Cut) {
	p.down.Store(false)
	p.next.Store(int32(cut))
}

// CutAt breaks the connection of the next request that has the text.
func (p *Proxy) CutAt(text string) { p.text.Store(&text) }

// Delay makes every request late.
func (p *Proxy) Delay(by time.Duration) { p.late.Store(int64(by)) }

func (p *Proxy) serve(client net.Conn, address string) {
	defer client.Close()
	server, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer server.Close()
	go func() {
		defer client.Close()
		_, _ = io.Copy(client, server)
	}()
	buffer := make([]byte, 1<<16)
	for {
		n, err := client.Read(buffer)
		if err != nil || p.down.Load() {
			return
		}
		if text := p.text.Load(); text != nil && bytes.Contains(buffer[:n], []byte(*text)) && p.text.CompareAndSwap(text, nil) {
			return
		}
		time.Sleep(time.Duration(p.late.Load()))
		cut := CutNone
		if bytes.EqualFold(buffer[:n], []byte("Q\x00\x00\x00\x0bcommit\x00")) {
			cut = Cut(p.next.Swap(int32(CutNone)))
		}
		if cut == CutRequest {
			return
		}
		if cut != CutNone {
			p.down.Store(cut == CutServer)
			_ = client.Close()
			time.Sleep(200 * time.Millisecond)
		}
		_, _ = server.Write(buffer[:n]) // a failure ends the answers
	}
}
