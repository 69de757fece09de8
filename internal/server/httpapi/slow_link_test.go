package httpapi

import (
	"io"
	"net"
	"net/url"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
)

// delayed returns the address of a link on which each write to the node takes so long.
func (h *harness) delayed(by time.Duration) *url.URL {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	h.must(err)
	node, err := net.Dial("tcp", h.http.Listener.Addr().String())
	h.must(err)
	h.Cleanup(func() { listener.Close(); node.Close() })
	go func() {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		defer client.Close()
		go io.Copy(client, node) //nolint:errcheck // the test notices a broken link
		for data := make([]byte, 4096); err == nil; {
			var n int
			if n, err = client.Read(data); err == nil {
				time.Sleep(by)
				_, err = node.Write(data[:n])
			}
		}
	}()
	return &url.URL{Scheme: "http", Host: listener.Addr().String()}
}

// All frames are equally late, so only a round trip shows that.
func TestATriggerCountsFromBeforeItsWayOverASlowLink(t *testing.T) {
	t.Parallel()
	const way = time.Second
	h := start(t)
	conn, err := clientproto.Dial(h.Context(), h.delayed(way), testToken, nil)
	h.must(err)
	defer conn.Close()
	s := &sender{h, conn, map[uint64]clientproto.Answer{}}
	for item := range uint64(2) {
		e, written := parcel("paid"), time.Now()
		s.write(clientproto.AppendFrame(conn.AppendClock(nil, written), clientproto.Events, clientproto.AddAge(clientproto.AppendEvent(nil, &e), 0, 0)))
		s.expect(item, clientproto.Acked)
		conn.NoteAnswer(time.Since(written))
		h.locked(func() {
			if h.statedAge+h.earlier < way/2 {
				t.Errorf("after a way of %v, item %d has an age of %v, and may be %v older", way, item, h.statedAge, h.earlier)
			}
		})
	}
}
