package client

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/halfclose"
)

const (
	// frameHeadBytes is the flag for compression and the length that come before each message of gRPC.
	frameHeadBytes = 5
	// maxMessageBytes bounds the copy of a message that is searched for a token.
	maxMessageBytes = 64 << 20
)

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
	frame          []byte      // what has been read of the current one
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
	r.Body = u
	return func() {
		defer release()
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
		if status, _ := w.progress(); status != http.StatusOK { // a gRPC server, here or behind a proxy, has done that itself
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
		size := int(min(u.lacks(), int64(len(data))))
		u.frame, data = append(u.frame, data[:size]...), data[size:]
		if len(u.frame) > maxMessageBytes {
			u.giveUp()
		} else if u.lacks() == 0 {
			u.take()
		}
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

// lacks counts the bytes up to the end of the frame's head, and after that up to the frame's end.
func (u *upload) lacks() int64 {
	left := int64(frameHeadBytes - len(u.frame))
	if left <= 0 {
		left += int64(binary.BigEndian.Uint32(u.frame[1:]))
	}
	return left
}

func (u *upload) take() {
	message, readable := u.frame[frameHeadBytes:], u.protobuf
	if compressed := u.frame[0] != 0; compressed && readable {
		message, readable = gunzip(message)
		readable = readable && u.gzipped
	}
	if !readable {
		u.giveUp()
		return
	}
	texts, readable := tokenFields(message)
	if u.frame = u.frame[:0]; readable {
		u.stream.Receive(texts...)
	} else {
		u.giveUp()
	}
}

func (u *upload) giveUp() {
	u.ignored, u.frame = true, nil
	u.stream.Lose(errUnreadableMessage)
	u.stream.Receive()
}

func gunzip(packed []byte) (_ []byte, ok bool) {
	reader, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, false
	}
	message, err := io.ReadAll(io.LimitReader(reader, maxMessageBytes+1))
	return message, err == nil && len(message) <= maxMessageBytes
}

// Protobuf's wire types. A group's start and end have no value.
const (
	wireVarint = iota
	wireFixed64
	wireBytes
	wireGroupStart
	wireGroupEnd
	wireFixed32
)

// tokenFields returns the tokens in a protobuf message. It walks the fields itself, since this module has no dependencies.
func tokenFields(message []byte) (texts []string, ok bool) {
	varint := func() uint64 {
		value, size := binary.Uvarint(message)
		ok = ok && size > 0
		message = message[max(size, 0):]
		return value
	}
	for ok = true; ok && len(message) > 0; {
		tag, size := varint(), uint64(0)
		switch tag & 7 {
		case wireVarint:
			varint()
		case wireFixed64:
			size = 8
		case wireBytes:
			size = varint()
		case wireFixed32:
			size = 4
		case wireGroupStart, wireGroupEnd:
		default:
			return nil, false
		}
		if size > uint64(len(message)) {
			return nil, false
		}
		if tag == causal.MessageField<<3|wireBytes {
			texts = append(texts, string(message[:size]))
		}
		message = message[size:]
	}
	return texts, ok
}
