package client

import (
	"bufio"
	"context"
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
	// It is "accept" in the request of a caller that understands lengthHeader and writtenHeader.
	streamHeader = "Rove-Stream"
	// lengthHeader stands in for Content-Length, which leaves no room for a trailer in HTTP/1.1.
	lengthHeader = "Rove-Length"
	// writtenHeader says how many bytes of a response were written before its header's token was taken.
	// Unless the response is open, that is all of them, so a gateway knows that it may wait for the end.
	writtenHeader = "Rove-Written"

	// heldBytes is how much of a response waits for the handler to return, so that its header has the whole flow.
	heldBytes = 32 << 10
	// heldDocumentBytes is the same for a document: a response that has a stated length, starts with a write
	// past heldBytes, or is relayed from an origin that had finished it.
	heldDocumentBytes = 1 << 20
)

// Middleware gives each request's context a flow that follows the caller's events, and the
// response carries that flow back. A response that is streamed also carries it in a trailer.
func (c *Client) Middleware(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx := c.Import(r.Context(), r.Header.Values(HeaderName)...)
		stamped := &responseWriter{ResponseWriter: w, client: c, ctx: ctx, caller: AudienceBehind(r.RemoteAddr, r.Header.Values)}
		stamped.accepted = r.Header.Get(streamHeader) == "accept"
		stamped.mayMoveLength = stamped.accepted && r.Proto == "HTTP/1.1" && r.Method != http.MethodHead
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
	flushOwed bool // a flush was put off
	bypassed  bool // it relays a stream whose trailer does not come to the flow, so only that trailer can end it

	accepted      bool // the caller understands the byte counts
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
		w.document = w.document || length > 0 || len(w.body) == 0 && len(b) > heldBytes || w.relaysDocument()
		whole := length > 0 && w.written >= length
		if w.written <= heldBytes || w.document && !whole && max(w.written, length) <= heldDocumentBytes {
			w.body = append(w.body, b...)
			return len(b), nil
		}
		if err := w.release(!whole); err != nil {
			return 0, err
		}
	}
	if w.movedLength > 0 && w.written > w.movedLength {
		return 0, http.ErrContentLength
	}
	return w.ResponseWriter.Write(b)
}

// relaysDocument reports whether what is held is a part of a response that its origin had finished, and that can be held to its end.
func (w *responseWriter) relaysDocument() bool {
	length := lengthIn(w.header, writtenHeader)
	return w.header.Get(streamHeader) != "open" && length > 0 && length <= heldDocumentBytes && w.written <= length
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
	f := flowOf(w.ctx)
	w.bypassed = header.Get(streamHeader) == "open" && !f.streamed.Load()
	w.open = streaming || w.bypassed
	header.Del(streamHeader)
	header.Del(writtenHeader)
	// A lone large write is often the whole answer, and then its reader need not wait for the trailer.
	covered := !w.open || len(w.body) == 0 && !w.bypassed && f.unread.Load() == 0
	if covered && w.accepted && w.written > 0 {
		header.Set(writtenHeader, strconv.FormatInt(w.written, 10))
	}
	if w.open {
		header.Set(streamHeader, "open")
		w.moveLength(header)
		w.sent = w.client.knownPast(f) // the caller doubts it until the trailer comes
	} else {
		w.sent = w.client.Past(w.ctx)
	}
	token := w.client.withTokens(w.sent, header.Values(HeaderName))
	header.Del(HeaderName)
	if text := w.client.ReplyHeader(token, w.caller, headerSize(header)); text != "" {
		header.Set(HeaderName, text)
	}
}

// moveLength makes room for a trailer. The caller then waits for the handler's end, so a
// handler that flushes a short response of its own, perhaps to go on working, keeps its length.
func (w *responseWriter) moveLength(header http.Header) {
	length, relayed := lengthIn(header, "Content-Length"), header.Get(HeaderName) != ""
	if w.mayMoveLength && (length > heldDocumentBytes || relayed && length > 0) {
		w.movedLength = length
		header.Set(lengthHeader, header.Get("Content-Length"))
		header.Del("Content-Length")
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

// finish runs when the handler has ended.
func (w *responseWriter) finish() {
	if !w.left {
		_ = w.release(false) // fails only if the caller is gone
		if w.flushOwed {
			w.Flush() // a proxy asks for it so that trailers can follow
		}
		return
	}
	late, header := w.client.Past(w.ctx).Since(w.sent), w.Header()
	if w.open && !w.bypassed {
		header.Set(http.TrailerPrefix+streamHeader, "end")
	}
	const trailer = http.TrailerPrefix + HeaderName
	late = w.client.withTokens(late, header[trailer])
	if !late.empty() {
		header.Set(trailer, w.client.ReplyHeader(late, w.caller, 0))
	}
}

func (w *responseWriter) Flush() { _ = w.FlushError() }

func (w *responseWriter) FlushError() error {
	if !w.left {
		w.WriteHeader(http.StatusOK)
		if w.relaysDocument() { // a proxy flushes whatever it copies
			w.flushOwed = true
			return nil
		}
	}
	whole := w.header.Get("Content-Length") == strconv.Itoa(len(w.body))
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
