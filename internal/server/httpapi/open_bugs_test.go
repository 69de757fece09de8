package httpapi

import (
	"errors"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/short"
)

// A write to a pipe ends only once the server has read it.
func TestUnfinishedHeadersShareABoundOnTheirBytes(t *testing.T) {
	short.Skip(t)
	const room = 64 << 20 // what unfinished frames share
	s, server, listener := New(newFake(), Options{}), &http.Server{ReadHeaderTimeout: time.Hour}, newReturnListener()
	defer s.Close()
	defer server.Close()
	if err := s.Attach(server); err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(listener) }()
	head := []byte("GET / HTTP/1.1\r\nLong: " + strings.Repeat("x", 200<<10))
	broken := errors.New("the server holds over 64 MiB of unfinished headers")
	for held := 0; held <= room && broken != nil; held += len(head) {
		ours, theirs := net.Pipe()
		listener.give(theirs)
		_ = ours.SetWriteDeadline(time.Now().Add(time.Minute))
		if _, err := ours.Write(head); err != nil {
			broken = nil
		}
	}
	known.Bug(t, broken, "unfinished headers")
}
