package client

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"rove.example/rove/internal/model/halfclose"
)

// frameHeadBytes is the flag for compression and the length that come before each message of gRPC.
const frameHeadBytes = 5

// relays read a request's body for somebody else, who takes its tokens: grpc-go's server, or a proxy's transport.
var relays = []string{
	"google.golang.org/grpc/internal/transport.", "golang.org/x/net/http2.(*clientStream).",
	"net/http.(*http2clientStream).", "net/http.(*transferWriter).",
}

var errUnreadableMessage = errors.New("a message of a gRPC upload is not protobuf, is compressed with other than gzip, or is over 64 MiB, " +
	"so the middleware cannot read its token")

var errNoHalfClose = errors.New("the call that a gRPC upload's caller makes ahead of CloseSend did not come, so the handler may lack its last events")

// halfCloses serves every Middleware of the process, since a stream's name is random.
var halfCloses halfclose.Table

// upload is the body of a gRPC stream from a client library. It takes each message's token as the handler reads that message's end.
type upload struct {
	io.ReadCloser
	stream            *Stream
	protobuf, gzipped bool

	last     *halfclose.News
	promised bool // its caller is sure to send that

	begun, ignored bool
	direct         atomic.Bool // the handler itself reads it

	serving context.Context // ends with the handler
	head    []byte          // what has been read of the next message's
	search  *tokenSearch    // nil between messages
	left    int64           // of that message
}

// watchUpload gives such a request that body, and returns what to call when its handler has ended.
// It also takes the token of the call that goes ahead of a half-close.
func (c *Client) watchUpload(r *http.Request, w *responseWriter) (end func()) {
	name := halfclose.Name(r.Header.Values(halfclose.StreamKey))
	if name == "" || r.Header.Get("Rove-Messages") == "" || r.Body == nil {
		return func() {}
	}
	if r.URL.Path == halfclose.Method {
		return takeHalfClose(name, r, w)
	}
	last, release := halfCloses.Claim(name)
	if text := halfclose.Retried(name, r.Header.Values(halfclose.RetriedKey)); text != nil {
		last.Text.Store(text)
	}
	kind := r.Header.Get("Content-Type")
	u := &upload{ReadCloser: r.Body, stream: c.OpenStream(r.Context()), last: last, promised: slices.Contains(r.Header.Values(halfclose.PromiseKey), name),
		protobuf: kind == "application/grpc" || kind == "application/grpc+proto", gzipped: r.Header.Get("Grpc-Encoding") == "gzip"}
	serving, stop := context.WithCancel(context.Background())
	r.Body, u.serving = u, serving
	return func() {
		defer release()
		stop()
		u.stream.Close()
		if _, written := w.progress(); written > 0 && u.direct.Load() && last.Text.Load() != nil { // an answer with no message may have no trailer
			w.Header().Set(http.TrailerPrefix+halfclose.ClosedKey, "1")
		}
	}
}

// takeHalfClose lets the handler answer the call. It holds a refusal unless the stream is here.
func takeHalfClose(name string, r *http.Request, w *responseWriter) (end func()) {
	last, release := halfCloses.Use(name)
	last.Text.Store(new(r.Header.Get(HeaderName)))
	return func() {
		defer release()
		// A gRPC server, here or behind a proxy, has done that itself.
		if status, _ := w.progress(); status != http.StatusOK || !strings.HasPrefix(w.Header().Get("Content-Type"), "application/grpc") {
			last.AwaitStream(r.Context())
		}
	}
}

func (u *upload) Read(p []byte) (int, error) {
	if !u.begun {
		u.begun, u.ignored = true, calledBy(relays)
		u.direct.Store(!u.ignored)
	}
	n, err := u.ReadCloser.Read(p)
	for data := p[:n]; len(data) > 0 && !u.ignored; {
		data = u.take(data)
	}
	if errors.Is(err, io.EOF) && !u.ignored {
		u.ignored = true
		if text := u.last.Text.Load(); text != nil {
			u.stream.Absorb(*text)
		} else if u.promised {
			u.stream.Lose(errNoHalfClose)
		}
	}
	return n, err
}

// take passes the bytes of a head or of a message on, and returns those that follow it.
func (u *upload) take(data []byte) (rest []byte) {
	if u.search == nil {
		size := min(frameHeadBytes-len(u.head), len(data))
		if u.head, data = append(u.head, data[:size]...), data[size:]; len(u.head) < frameHeadBytes {
			return nil
		}
		compressed := u.head[0] != 0
		if !u.protobuf || compressed && !u.gzipped {
			u.giveUp()
			return nil
		}
		u.left, u.head = int64(binary.BigEndian.Uint32(u.head[1:])), u.head[:0]
		u.search = newTokenSearch(u.serving, u.left, compressed)
	}
	size := min(u.left, int64(len(data)))
	u.search.write(data[:size])
	if u.left -= size; u.left == 0 {
		if texts, err := u.search.end(); err == nil {
			u.stream.Receive(texts...)
		} else {
			u.giveUp()
		}
		u.search = nil
	}
	return data[size:]
}

func (u *upload) giveUp() {
	u.ignored = true
	u.stream.Lose(errUnreadableMessage)
	u.stream.Receive()
}
