package client

import (
	"bufio"
	"context"
	"errors"
	"maps"
	"net"
	"net/http"
	"strconv"
	"strings"
)

const (
	// HeaderName is the HTTP header that carries a token, in requests and in responses.
	HeaderName = "Rove-Context"
	// streamHeader is "open" in the header of a response whose handler may emit between its writes.
	// It is "end" in that response's trailer, beside the handler's last token.
	// It is "accept" in the request of a caller that understands lengthHeader.
	streamHeader = "Rove-Stream"
	// lengthHeader stands in for Content-Length, which leaves no room for a trailer in HTTP/1.1.
	lengthHeader = "Rove-Length"
	// writtenHeader says how many bytes of an open response were written before its header's token was taken.
	writtenHeader = "Rove-Written"

	// heldBytes is how much of a response waits for the handler to return, so that its header has the whole flow.
	heldBytes = 32 << 10
	// heldDocumentBytes is the same for a document: a response that has a stated length, or starts with a write past heldBytes.
	heldDocumentBytes = 1 << 20
)

// Middleware gives each request's context a flow that follows the caller's events, and the
// response carries that flow back. A response that is streamed also carries it in a trailer.
func (c *Client) Middleware(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx := c.Import(r.Context(), r.Header.Values(HeaderName)...)
		stamped := &responseWriter{ResponseWriter: w, client: c, ctx: ctx, caller: AudienceBehind(r.RemoteAddr, r.Header.Values)}
		stamped.mayMoveLength = r.Header.Get(streamHeader) == "accept" && r.Proto == "HTTP/1.1" && r.Method != http.MethodHead
		defer stamped.finish() // also after a panic, which an outer layer may answer
		next.ServeHTTP(stamped, r.WithContext(ctx))
	})
}

// withTokens joins the tokens that a proxy or another layer has put in a header, so that one bounded text stands for all.
func (c *Client) withTokens(t Token, texts []string) Token {
	if len(texts) == 0 {
		return t
	}
	return c.parse(strings.Join(texts, ",")).Join(t)
}

// responseWriter holds the start of a response back, and adds the token just before the header leaves.
type responseWriter struct {
	http.ResponseWriter
	client *Client
	ctx    context.Context
	caller Audience

	status int         // 0 until the handler has begun its answer
	header http.Header // as it was then
	body   []byte
	left   bool  // the header has left
	open   bool  // it told the caller to wait for the trailer
	sent   Token // what it carried

	document  bool
	wroteMore bool // after the write that took the header along

	mayMoveLength bool
	movedLength   int64 // 0 unless the header has lengthHeader
	written       int64
}

func (w *responseWriter) WriteHeader(status int) {
	switch {
	case w.left || status < http.StatusOK && status != http.StatusSwitchingProtocols && w.status == 0:
		w.ResponseWriter.WriteHeader(status)
	case w.status == 0:
		w.status, w.header = status, w.Header().Clone()
	}
}

func (w *responseWriter) Write(b []byte) (int, error) {
	w.written += int64(len(b))
	if !w.left {
		w.WriteHeader(http.StatusOK)
		length := lengthIn(w.header, "Content-Length")
		w.document = w.document || length > 0 || len(w.body) == 0 && len(b) > heldBytes
		whole := length > 0 && w.written >= length
		if w.written <= heldBytes || w.document && !whole && max(w.written, length) <= heldDocumentBytes {
			w.body = append(w.body, b...)
			return len(b), nil
		}
		if len(w.body) == 0 && !whole && w.header.Get(streamHeader) == "" { // often the only write, and then its reader need not wait for the trailer
			w.header.Set(writtenHeader, strconv.Itoa(len(b)))
		}
		if err := w.release(!whole); err != nil {
			return 0, err
		}
	} else {
		w.wroteMore = true
	}
	if w.movedLength > 0 && w.written > w.movedLength {
		return 0, http.ErrContentLength
	}
	return w.ResponseWriter.Write(b)
}

// lengthIn returns 0 if the field is absent or is no length.
func lengthIn(header http.Header, name string) int64 {
	length, err := strconv.ParseInt(header.Get(name), 10, 64)
	if err != nil {
		return 0
	}
	return max(0, length)
}

// release passes on what is held, with the token.
func (w *responseWriter) release(streaming bool) error {
	if w.left {
		return nil
	}
	w.left = true
	current := w.Header()
	if w.status == 0 {
		w.stamp(current, streaming)
		return nil
	}
	later := maps.Clone(current) // what the handler has set since can only be trailers
	delete(later, HeaderName)
	clear(current)
	maps.Copy(current, w.header)
	w.stamp(current, streaming)
	w.ResponseWriter.WriteHeader(w.status)
	maps.Copy(current, later)
	if len(w.body) == 0 {
		return nil
	}
	_, err := w.ResponseWriter.Write(w.body)
	w.body = nil
	return err
}

func (w *responseWriter) stamp(header http.Header, streaming bool) {
	relayed := len(header.Values(HeaderName)) > 0 // a proxy flushes whatever it copies, and the origin has said whether that is a stream
	if streaming && !relayed {
		header.Set(streamHeader, "open")
	}
	w.open = header.Get(streamHeader) == "open"
	if length := lengthIn(header, "Content-Length"); w.open && w.mayMoveLength && length > heldDocumentBytes {
		w.movedLength = length
		header.Set(lengthHeader, header.Get("Content-Length"))
		header.Del("Content-Length")
	}
	if w.open {
		w.sent = w.client.knownPast(flowOf(w.ctx)) // the caller doubts it until the trailer comes
	} else {
		w.sent = w.client.Past(w.ctx)
	}
	token := w.client.withTokens(w.sent, header.Values(HeaderName))
	header.Del(HeaderName)
	if text := w.client.ReplyHeader(token, w.caller, headerSize(header)); text != "" {
		header.Set(HeaderName, text)
	}
}

func headerSize(header http.Header) (size int) {
	for name, values := range header {
		for _, value := range values {
			size += len(name) + len(": \r\n") + len(value)
		}
	}
	return size
}

var errAfterHeader = errors.New("a handler emitted after the header of a relayed response had left, so its caller may not follow that; emit before answering")

// finish runs when the handler has ended.
func (w *responseWriter) finish() {
	if !w.left {
		_ = w.release(false) // fails only if the caller is gone
		return
	}
	late, header := w.client.Past(w.ctx).Since(w.sent), w.Header()
	if w.open {
		header.Set(http.TrailerPrefix+streamHeader, "end")
	} else if w.wroteMore && !late.empty() {
		w.client.forgot(errAfterHeader)
	}
	const trailer = http.TrailerPrefix + HeaderName
	late = w.client.withTokens(late, header[trailer])
	if !late.empty() {
		header.Set(trailer, w.client.ReplyHeader(late, w.caller, 0))
	}
}

func (w *responseWriter) Flush() { _ = w.FlushError() }

func (w *responseWriter) FlushError() error {
	whole := w.Header().Get("Content-Length") == strconv.Itoa(len(w.body))
	if err := w.release(!whole); err != nil {
		return err
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w *responseWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	if err := w.release(false); err != nil {
		return nil, nil, err
	}
	return http.NewResponseController(w.ResponseWriter).Hijack()
}

func (w *responseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
