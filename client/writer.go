package client

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// heldBytes is how much of a response waits for the handler to return, so that its header has the whole flow.
	heldBytes = 1 << 20
	// heldWriteBytes is the same for a first write, which is often the only one.
	heldWriteBytes = 64 << 20
	// Once a response passes shortBytes, or a flush is put off, it waits for heldTime at most.
	shortBytes = 32 << 10
	heldTime   = time.Second
)

// responseWriter holds the start of a response back, and has the token added just before the header leaves.
type responseWriter struct {
	inner   http.ResponseWriter
	reply   *reply
	timeout *timeoutGuard

	finished atomic.Bool // the handler has ended, and an outer layer may go on with this writer
	hijacked atomic.Bool // before the header left
	stamped  []string    // the token that the header has got since

	header  http.Header // the handler's own, so that the timer never reads what the handler may be changing
	applied http.Header // as it was when its changes last went to the inner one
	late    http.Header // its changes between WriteHeader and the body, which count under some layers; nil until the body begins

	mu        sync.Mutex
	status    int   // 0 until the handler has begun its answer
	stated    bool  // the handler has called WriteHeader, which an outer layer may tell from a first write
	length    int64 // as stated; -1 if it is not
	relaysAll bool  // it relays a response that its origin had finished
	written   int64
	body      []byte
	timer     *time.Timer
	flushOwed bool
	left      bool  // the header has left
	wire      *wire // nil unless its Content-Length is to move
	filled    bool  // the inner writer has taken all of that length
	err       error
}

func newResponseWriter(inner http.ResponseWriter, reply *reply) *responseWriter {
	w := &responseWriter{inner: inner, reply: reply, header: http.Header{}, applied: inner.Header().Clone(), length: -1}
	maps.Copy(w.header, w.applied.Clone())
	return w
}

// Header stamps a hijacked connection's header again, since a proxy copies its origin's fields there and then writes it.
func (w *responseWriter) Header() http.Header {
	if w.finished.Load() && !w.hijacked.Load() {
		return w.inner.Header()
	}
	if w.hijacked.Load() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if !slices.Equal(w.header[HeaderName], w.stamped) {
			w.stampHijacked()
		}
	}
	return w.header
}

func (w *responseWriter) stampHijacked() {
	w.reply.stampHeader(w.header, false, Token{})
	w.stamped = slices.Clone(w.header[HeaderName])
}

// changes returns the fields that the handler has set since the last call. It passes on those that were deleted.
func (w *responseWriter) changes() http.Header {
	now, changed := w.header.Clone(), w.unapplied()
	for name := range w.applied {
		if _, kept := now[name]; !kept && w.status == 0 {
			delete(w.inner.Header(), name)
		}
	}
	w.applied = now
	return changed
}

func (w *responseWriter) unapplied() http.Header {
	changed := http.Header{}
	for name, values := range w.header {
		if before, had := w.applied[name]; !had || !slices.Equal(before, values) {
			changed[name] = slices.Clone(values)
		}
	}
	return changed
}

func (w *responseWriter) WriteHeader(status int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.left:
		w.inner.WriteHeader(status)
	case w.status == 0 && (status < http.StatusOK && status != http.StatusSwitchingProtocols || status > 999):
		maps.Copy(w.inner.Header(), w.changes())
		w.timeout.beforeWrite()
		w.inner.WriteHeader(status)
	default:
		w.stated = w.stated || w.status == 0
		w.begin(status)
	}
}

// begin fixes the status and the header, unless they are fixed.
func (w *responseWriter) begin(status int) {
	if w.status != 0 || w.left {
		return
	}
	header := w.inner.Header()
	maps.Copy(header, w.changes())
	w.status, w.relaysAll = status, header.Get(streamHeader) == "whole"
	w.reply.begin(header)
	if text := header.Get("Content-Length"); text == "0" || asLength(text) > 0 {
		w.length = asLength(text)
	}
}

// beginBody leaves out of the late fields those that frame the response or are rove's, since those are fixed.
func (w *responseWriter) beginBody() {
	if w.stated && !w.left && w.late == nil {
		w.late = w.unapplied()
		maps.DeleteFunc(w.late, func(name string, _ []string) bool {
			return name == "Content-Length" || name == lengthHeader || strings.HasPrefix(name, "Rove-") || strings.HasPrefix(name, http.TrailerPrefix)
		})
	}
	w.begin(http.StatusOK)
}

// progress returns the status, or 0 if there is none yet, and the bytes that the handler has written.
func (w *responseWriter) progress() (status int, written int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.status, w.written
}

// whole reports whether the response can have no more bytes.
func (w *responseWriter) whole() bool {
	return w.length >= 0 && w.written >= w.length || w.reply.request.Method == http.MethodHead ||
		w.status == http.StatusNoContent || w.status == http.StatusNotModified
}

func (w *responseWriter) Write(b []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.beginBody()
	w.written += int64(len(b))
	excess := w.length >= 0 && w.written > w.length
	if !w.left && !excess && w.holds() {
		w.body = append(w.body, b...)
		if w.written > shortBytes {
			w.releaseLater()
		}
		return len(b), nil
	}
	if err := w.release(!w.whole(), true); err != nil {
		return 0, err
	}
	if excess && w.wire.hasMoved() {
		return 0, http.ErrContentLength
	}
	n, err := w.inner.Write(b)
	if err == nil && w.wire != nil && w.written == w.length {
		w.filled = true
		w.later(w.endBody)
	}
	if err == nil && w.flushOwed {
		err = w.payFlush()
	}
	return n, err
}

// holds reports whether the latest write can wait.
func (w *responseWriter) holds() bool {
	switch {
	case w.status == http.StatusNoContent || w.status == http.StatusNotModified:
		return false // the write fails
	case w.whole():
		return w.written <= shortBytes && !w.flushOwed
	case len(w.body) == 0 && w.length < 0:
		return w.written <= heldWriteBytes
	}
	return max(w.written, w.length) <= heldBytes
}

// ReadFrom knows that a stored file which fills the stated length tells of no later event.
func (w *responseWriter) ReadFrom(from io.Reader) (int64, error) {
	if size := storedSize(from); w.endsWith(size) {
		return io.Copy(w.inner, from)
	}
	return io.Copy(struct{ io.Writer }{w}, from)
}

// endsWith lets the header leave if so many bytes complete a long response.
func (w *responseWriter) endsWith(size int64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if size <= shortBytes || w.left {
		return false
	}
	w.beginBody()
	if w.written+size != w.length {
		return false
	}
	w.written += size
	return w.release(false, false) == nil
}

// storedSize returns the bytes that are left in a file or in memory, and 0 for any other reader.
func storedSize(from io.Reader) int64 {
	switch r := from.(type) {
	case *io.LimitedReader:
		return min(r.N, storedSize(r.R))
	case *bytes.Reader:
		return int64(r.Len())
	case *strings.Reader:
		return int64(r.Len())
	case interface {
		fs.File
		io.Seeker
	}:
		if info, err := r.Stat(); err == nil && info.Mode().IsRegular() {
			if at, err := r.Seek(0, io.SeekCurrent); err == nil {
				return info.Size() - at
			}
		}
	}
	return 0
}

// releaseLater bounds the wait, since the handler may be waiting for its caller to act on what it has written.
func (w *responseWriter) releaseLater() {
	w.later(func() {
		if !w.left && w.release(!w.whole(), true) == nil && w.flushOwed {
			w.err = w.payFlush()
		}
	})
}

// later acts after heldTime, unless something else is waiting for that.
func (w *responseWriter) later(act func()) {
	if w.timer != nil {
		return
	}
	w.timer = time.AfterFunc(heldTime, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		defer func() {
			if cause := recover(); cause != nil { // net/http would catch it in the handler's goroutine
				w.err = fmt.Errorf("writing the response panicked: %v", cause)
			}
		}()
		act()
	})
}

func (w *responseWriter) stopTimer() {
	if w.timer != nil {
		w.timer.Stop()
		w.timer = nil
	}
}

// endBody sends the trailer after a moved length, since the caller must not wait for a handler that goes on working.
func (w *responseWriter) endBody() {
	if w.finished.Load() || !w.wire.hasMoved() || w.payFlush() != nil || !w.wire.filled() {
		return
	}
	trailer := http.Header{}
	w.reply.stampTrailer(trailer, w.reply.takeTrailer(http.Header{}))
	w.wire.end(trailer)
}

// release lets the header and what is held leave, unless they have left.
func (w *responseWriter) release(open, mayMoveLength bool) error {
	if w.left {
		return w.err
	}
	// The trailer of a stream that passes by the flow is still to come, even after its last byte.
	w.reply.stampHeader(w.inner.Header(), open || w.reply.bypassed, Token{})
	if mayMoveLength && !w.whole() && w.wantsRoom() {
		w.wire = tapWire(w.inner)
	}
	return w.leave()
}

// wantsRoom reports whether a stated length keeps out a trailer that the caller could take.
func (w *responseWriter) wantsRoom() bool {
	return w.reply.open && w.length > 0 && w.reply.takesLength()
}

func (w *responseWriter) leave() error {
	w.left = true
	w.timeout.beforeWrite()
	w.stopTimer()
	if w.stated || w.status != 0 && w.written == 0 {
		w.inner.WriteHeader(w.status)
	}
	if len(w.late) > 0 {
		maps.Copy(w.inner.Header(), w.late)
	}
	if len(w.body) > 0 {
		_, w.err = w.inner.Write(w.body)
	}
	w.body = nil
	return w.err
}

// finish runs when the handler has ended.
func (w *responseWriter) finish() {
	w.mu.Lock()
	defer w.mu.Unlock()
	header := w.inner.Header()
	if w.status == 0 && !w.left {
		maps.Copy(header, w.changes())
		w.reply.begin(header)
	}
	trailer := w.changes()
	for name, values := range header {
		if _, changed := trailer[name]; !changed && strings.HasPrefix(name, http.TrailerPrefix) {
			trailer[name] = values
		}
	}
	delete(header, http.TrailerPrefix+HeaderName)
	copied := w.reply.takeTrailer(trailer)
	if w.left {
		w.stopTimer()
		w.reply.stampTrailer(trailer, copied)
		if !w.wire.hasHeader() && w.wantsRoom() { // a layer that buffers all, as a TimeoutHandler does, still has the header
			w.reply.stampHeader(header, false, copied)
		}
	} else {
		delete(header, http.TrailerPrefix+streamHeader)
		w.reply.stampHeader(header, false, copied)
		if w.leave() == nil && w.flushOwed {
			_ = w.flush() // a proxy asks for it so that trailers can follow; it fails only if the caller is gone
		}
	}
	maps.Copy(header, trailer)
	w.finished.Store(true)
	if w.wire != nil && !w.filled {
		w.wire.cut()
	}
}

func (w *responseWriter) Flush() { _ = w.FlushError() }

func (w *responseWriter) FlushError() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.beginBody()
	if !w.left && w.relaysAll && !w.whole() && w.length <= heldBytes { // a proxy flushes whatever it copies
		w.flushOwed = true
		w.releaseLater()
		return nil
	}
	// A short response of the handler's own keeps its length, since one that is flushed often is followed by more work.
	relayed := w.inner.Header().Get(streamHeader) != ""
	if err := w.release(!w.whole(), relayed || w.length > heldBytes); err != nil {
		return err
	}
	err := w.flush()
	if err == nil && w.wire != nil && w.whole() && !w.reply.awaitsTrailer() {
		w.endBody()
	}
	return err
}

func (w *responseWriter) flush() error {
	w.flushOwed = false
	return http.NewResponseController(w.inner).Flush()
}

// payFlush makes a flush that was put off. That an outer layer can't flush is no reason to fail a write.
func (w *responseWriter) payFlush() error {
	if err := w.flush(); !errors.Is(err, http.ErrNotSupported) {
		return err
	}
	return nil
}

func (w *responseWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.status != 0 {
		if err := w.release(false, false); err != nil {
			return nil, nil, err
		}
	}
	if w.filled {
		w.endBody()
	}
	conn, buffered, err := http.NewResponseController(w.inner).Hijack()
	if err == nil {
		conn, w.wire = w.wire.hijack(conn, buffered), nil
	}
	if err == nil && !w.left {
		w.left = true
		w.stampHijacked() // the handler may write these fields itself
		w.hijacked.Store(true)
	}
	return conn, buffered, err
}

// CloseNotify implements [http.CloseNotifier], which some frameworks demand.
func (w *responseWriter) CloseNotify() <-chan bool {
	if notifier, ok := w.inner.(interface{ CloseNotify() <-chan bool }); ok {
		return notifier.CloseNotify()
	}
	return nil
}

// Push implements [http.Pusher].
func (w *responseWriter) Push(target string, options *http.PushOptions) error {
	if pusher, ok := w.inner.(http.Pusher); ok {
		return pusher.Push(target, options)
	}
	return http.ErrNotSupported
}

func (w *responseWriter) WriteString(s string) (int, error) { return w.Write([]byte(s)) }

func (w *responseWriter) Unwrap() http.ResponseWriter { return w.inner }
