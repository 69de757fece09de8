package client

import (
	"bytes"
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

// trailerWait bounds how long the last bytes of a stated length wait for a handler that goes on working.
const trailerWait = time.Second

// responseBody takes the token in a response's trailer.
type responseBody struct {
	io.ReadCloser
	response *http.Response
	client   *Client
	ctx      context.Context

	stream *openResponse // nil unless the response is open
	left   int64         // of an open response's stated length
	plain  bool          // it has no encoding; the program may change the header while it reads
	ahead  bytes.Buffer
	whole  bool      // that length has been read, and nothing follows
	last   []byte    // a stream's last line, which a line reader has yet to ask for
	ending sync.Once // Close may run beside Read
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
	if b.ahead.Len() > 0 || b.whole {
		return b.ahead.Read(p)
	}
	n, err := b.ReadCloser.Read(p)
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

// readAhead fetches the trailer after a stated length, since a decoder asks for no more. It keeps any byte that it finds.
func (b *responseBody) readAhead() error {
	defer time.AfterFunc(trailerWait, func() { b.Close() }).Stop()
	if _, err := io.CopyN(&b.ahead, b.ReadCloser, 1); err == nil {
		return nil
	} else if !errors.Is(err, io.EOF) {
		b.end(nil)
	}
	b.whole = true
	return io.EOF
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
