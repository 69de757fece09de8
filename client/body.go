package client

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// trailerWait bounds how long the last bytes of a stated length wait for the trailer. After a moved length
// the origin sends that within heldTime, but over HTTP/2 it comes only with the handler's end.
const trailerWait = heldTime * 3 / 2

// responseBody takes the token in a response's trailer.
type responseBody struct {
	io.ReadCloser
	response *http.Response
	client   *Client
	ctx      context.Context

	stream *openResponse // nil unless the response is open
	left   int64         // of an open response's stated length
	plain  bool          // it has no encoding; the program may change the header while it reads
	ahead  chan peeked   // the read past that length, if the trailer was late
	extra  []byte        // what that has found
	whole  bool          // it has found the end
	last   []byte        // a stream's last line, which a line reader has yet to ask for
	ending sync.Once     // Close may run beside Read
}

// openStream ties an open response to the caller's flow, and gives it back its Content-Length.
func (b *responseBody) openStream() {
	r := b.response
	if length := takeLength(r.Header); length > 0 && r.ContentLength < 0 && !r.Uncompressed {
		r.ContentLength, r.TransferEncoding = length, nil
		r.Header.Set("Content-Length", strconv.FormatInt(length, 10))
	}
	if r.Body != http.NoBody {
		b.left = max(0, r.ContentLength)
	}
	b.stream, b.plain = &openResponse{}, r.Header.Get("Content-Encoding") == ""
	b.stream.told.Store(r.Header.Get(doubtHeader) != "")
	if f := flowOf(b.ctx); f != nil {
		r.Header.Set(takenHeader, rand.Text())
		f.hold([]heldStream{{openResponse: b.stream, sure: true}}, r.Header.Values(takenHeader))
	} else if b.stream.told.Load() {
		b.client.readWithNoFlow(b.stream)
	}
}

func (b *responseBody) Read(p []byte) (int, error) {
	if b.last != nil {
		return b.readLast(p)
	}
	n, err := b.read(p)
	if b.stream != nil && (n > 0 || errors.Is(err, io.EOF)) { // a stream's end is news too
		if !b.stream.told.Swap(true) && flowOf(b.ctx) == nil {
			b.client.readWithNoFlow(b.stream)
		}
	}
	if b.left > 0 {
		b.left -= int64(n)
		if b.left == 0 && err == nil {
			err = b.readAhead()
		} else if b.left > 0 && errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
	}
	if errors.Is(err, io.EOF) && b.plain {
		if earlier, last := splitLastLine(p[:n]); last != nil {
			b.last = last
			return len(earlier), nil
		}
	}
	if errors.Is(err, io.EOF) {
		b.end(b.response.Trailer)
	} else if err != nil {
		b.end(nil)
	}
	return n, err
}

func (b *responseBody) readLast(p []byte) (int, error) {
	n := copy(p, b.last)
	if b.last = b.last[n:]; len(b.last) > 0 {
		return n, nil
	}
	b.end(b.response.Trailer)
	return n, io.EOF
}

// peeked is the result of a read past a stated length.
type peeked struct {
	data []byte
	err  error
}

// readAhead fetches the trailer after a stated length, since a decoder asks for no more. If that is late, the read goes on
// beside the program, since to close the body would cancel the handler. An error is none to one who has all the bytes.
func (b *responseBody) readAhead() error {
	ahead := make(chan peeked, 1)
	go func() {
		data := make([]byte, 1)
		n, err := io.ReadFull(b.ReadCloser, data)
		ahead <- peeked{data[:n], err}
	}()
	b.ahead = ahead
	select {
	case result := <-ahead:
		if b.takeAhead(result); len(result.data) == 0 {
			return io.EOF
		}
	case <-time.After(trailerWait):
	}
	return nil
}

func (b *responseBody) takeAhead(result peeked) {
	b.ahead, b.extra, b.whole = nil, result.data, result.err != nil
	if b.whole && !errors.Is(result.err, io.EOF) {
		b.end(nil)
	}
}

// read gives what was read ahead first.
func (b *responseBody) read(p []byte) (int, error) {
	if b.ahead != nil {
		b.takeAhead(<-b.ahead)
	}
	if b.whole {
		return 0, io.EOF
	}
	if len(b.extra) > 0 {
		n := copy(p, b.extra)
		b.extra = b.extra[n:]
		return n, nil
	}
	return b.ReadCloser.Read(p)
}

func (b *responseBody) Close() error {
	b.end(nil)
	return b.ReadCloser.Close()
}

var errNoTrailer = errors.New("a streamed response ended without its trailer: it was not read to its end, or a proxy dropped the trailer")

func (b *responseBody) end(trailer http.Header) {
	b.ending.Do(func() {
		token := b.client.parse(strings.Join(trailer.Values(HeaderName), ","))
		if b.stream != nil && b.stream.told.Load() && !slices.Contains(trailer.Values(streamHeader), "end") {
			b.client.forgot(errNoTrailer)
			token = token.Join(lostToken)
		}
		b.client.absorb(b.ctx, token)
		if b.stream != nil {
			b.stream.trailer.Store(&token)
		}
	})
}
