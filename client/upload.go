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

// relays are the transports of proxies. They read a request's body for somebody else, who takes its tokens.
var relays = []string{"golang.org/x/net/http2.(*clientStream).", "net/http.(*http2clientStream).", "net/http.(*transferWriter)."}

var errUnreadableMessage = errors.New("a message of a gRPC upload is not protobuf, has an unknown compressor, or is over 64 MiB, " +
	"so the middleware cannot read its token")

var errNoHalfClose = errors.New("the call that a gRPC upload's caller makes ahead of CloseSend did not come, so the handler may lack its last events")

// halfCloses serves every Middleware of the process, since a stream's name is random.
var halfCloses halfclose.Table

// upload is the body of a gRPC stream from a client library. It takes each message's token as the handler reads that message's end.
type upload struct {
	io.ReadCloser
	stream   *Stream
	ahead    *readAhead // takes the place of stream if grpc-go's server reads it
	protobuf bool
	unpack   halfclose.Unpacker // nil unless its compressor is known

	last     *halfclose.News
	promised bool // its caller is sure to send that

	begun, ignored, byGRPC bool
	direct                 atomic.Bool // no proxy reads it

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
		protobuf: kind == "application/grpc" || kind == "application/grpc+proto", unpack: unpackerFor(r.Header.Get("Grpc-Encoding"))}
	serving, stop := context.WithCancel(context.Background())
	r.Body, u.serving, u.ahead = u, serving, newReadAhead(flowOf(r.Context()))
	*r = *r.WithContext(halfclose.WithTakeOver(r.Context(), u.ahead.takeOver))
	return func() {
		defer release()
		stop()
		u.stream.Close()
		_, written := w.progress()
		if u.ahead.end() && written > 0 { // or else an earlier interceptor may have refused it
			c.forgot(errNoInterceptors)
		}
		if written > 0 && u.direct.Load() && !u.ahead.taken.Load() && last.Text.Load() != nil { // an answer with no message may have no trailer
			w.Header().Set(http.TrailerPrefix+halfclose.ClosedKey, "1")
		}
	}
}

// takeHalfClose lets the handler answer the call. It holds a refusal unless the stream is here.
func takeHalfClose(name string, r *http.Request, w *responseWriter) (end func()) {
	last, release := halfCloses.Use(name)
	last.Text.Store(new(r.Header.Get(HeaderName)))
	body := &grpcWatch{ReadCloser: r.Body}
	r.Body = body
	return func() {
		defer release()
		// A gRPC server behind a proxy has done that itself. One that is here may have no interceptors.
		if status, _ := w.progress(); body.seen.Load() || status != http.StatusOK || !strings.HasPrefix(w.Header().Get("Content-Type"), "application/grpc") {
			last.AwaitStream(r.Context())
		}
	}
}

func (u *upload) Read(p []byte) (int, error) {
	if !u.begun {
		u.begun, u.ignored, u.byGRPC = true, calledBy(relays), calledBy(grpcServer)
		u.direct.Store(!u.ignored)
	}
	n, err := u.ReadCloser.Read(p)
	u.ignored = u.ignored || u.byGRPC && u.ahead.taken.Load()
	for data := p[:n]; len(data) > 0 && !u.ignored; {
		data = u.take(data)
	}
	if errors.Is(err, io.EOF) && !u.ignored {
		u.ignored = true
		u.takeLast()
	}
	return n, err
}

func (u *upload) takeLast() {
	switch text := u.last.Text.Load(); {
	case text != nil && u.byGRPC:
		u.receive(*text)
	case text != nil:
		u.stream.Absorb(*text)
	case u.promised:
		u.lose(errNoHalfClose)
	}
}

func (u *upload) receive(texts ...string) {
	if u.byGRPC {
		u.ahead.note(u.stream.client.parse(strings.Join(texts, ",")))
	} else {
		u.stream.Receive(texts...)
	}
}

func (u *upload) lose(cause error) {
	if u.byGRPC {
		u.ahead.note(lostToken)
	} else {
		u.stream.Lose(cause)
	}
}

// take passes the bytes of a head or of a message on, and returns those that follow it.
func (u *upload) take(data []byte) (rest []byte) {
	if u.search == nil {
		size := min(frameHeadBytes-len(u.head), len(data))
		if u.head, data = append(u.head, data[:size]...), data[size:]; len(u.head) < frameHeadBytes {
			return nil
		}
		var unpack halfclose.Unpacker
		compressed := u.head[0] != 0
		if u.left, u.head = int64(binary.BigEndian.Uint32(u.head[1:])), u.head[:0]; compressed {
			unpack = u.unpack
		}
		if !u.protobuf || compressed && (unpack == nil || u.left > maxMessageBytes) {
			u.giveUp()
			return nil
		}
		u.search = newTokenSearch(u.serving, u.left, unpack)
	}
	size := min(u.left, int64(len(data)))
	u.search.write(data[:size])
	if u.left -= size; u.left == 0 {
		if texts, err := u.search.end(); err == nil {
			u.receive(texts...)
		} else {
			u.giveUp()
		}
		u.search = nil
	}
	return data[size:]
}

func (u *upload) giveUp() {
	u.ignored = true
	u.lose(errUnreadableMessage)
	u.receive()
}
