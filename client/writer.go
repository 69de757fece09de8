package client

import (
	"bufio"
	"errors"
	"fmt"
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
	onConn  bool        // the middleware runs on the goroutine of net/http's connection

	mu        sync.Mutex
	status    int   // 0 until the handler has begun its answer
	settled   bool  // its body has begun, so that only its end or a WriteHeader reads the header again
	length    int64 // as stated; -1 if it is not
	unsure    bool  // it was stated after the status, which counts only under some layers
	relaysAll bool  // it relays a response that its origin had finished
	written   int64
	held      heldCalls
	buffers   *netBuffers // nil unless a long body has a stated length
	timer     *time.Timer
	flushOwed bool
	left      bool  // the header has left
	wire      *wire // nil unless its Content-Length is to move
	gate      *gate // nil unless it has left whole, for a layer that may remove its length
	filled    bool  // the inner writer has taken all of that length
	err       error
}

func newResponseWriter(inner http.ResponseWriter, reply *reply) *responseWriter {
	w := &responseWriter{inner: inner, reply: reply, header: http.Header{}, applied: inner.Header().Clone(), length: -1}
	if w.applied == nil {
		w.applied = http.Header{}
	}
	maps.Copy(w.header, w.applied.Clone())
	w.onConn = reply.request.ProtoMajor == 1 && !reply.nested() && onConnGoroutine()
	return w
}

// below returns nil if net/http's own writer is out of reach.
func (w *responseWriter) below() *netResponse {
	return findNetResponse(w.inner, w.reply.request, w.onConn)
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

func (w *responseWriter) WriteHeader(status int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.status == 0 && !w.left && (status < http.StatusOK && status != http.StatusSwitchingProtocols || status > 999) {
		takeChanges(w.header, w.applied, anyField).apply(w.inner.Header())
		w.timeout.beforeWrite()
		w.inner.WriteHeader(status)
		return
	}
	if w.begin(status); w.left {
		w.inner.WriteHeader(status)
	} else {
		w.held.writeHeader(status)
	}
}

// begin fixes the status and rove's fields. If they are fixed, it passes on the changes to other fields, which count under some layers.
func (w *responseWriter) begin(status int) {
	if w.finished.Load() || w.hijacked.Load() {
		return
	}
	if w.status != 0 {
		w.passChanges()
		return
	}
	header := w.inner.Header()
	takeChanges(w.header, w.applied, anyField).apply(header)
	w.status, w.relaysAll, w.length = status, header.Get(streamHeader) == "whole", statedLength(header)
	w.reply.begin(header)
	if w.length > shortBytes && !w.bodiless() {
		w.buffers = newNetBuffers(header)
	}
}

func (w *responseWriter) passChanges() {
	late := takeChanges(w.header, w.applied, isPlainField)
	switch {
	case w.left:
		late.apply(w.inner.Header())
		return
	case w.settled || !late.has("Content-Length"):
	case w.length < 0 && !w.unsure:
		w.length, w.unsure = statedLength(w.header), true
	default:
		w.length, w.unsure = -1, true
	}
	w.held.change(late)
}

func (w *responseWriter) beginBody() {
	if !w.settled {
		w.begin(http.StatusOK)
	}
	w.settled = true
}

// progress returns the status, or 0 if there is none yet, and the bytes that the handler has written.
func (w *responseWriter) progress() (status int, written int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.status, w.written
}

func (w *responseWriter) bodiless() bool {
	return w.reply.request.Method == http.MethodHead || w.status == http.StatusNoContent || w.status == http.StatusNotModified
}

// whole reports whether the response can have no more bytes.
func (w *responseWriter) whole() bool {
	return w.length >= 0 && w.written >= w.length && !w.unsure || w.bodiless()
}

// keptBack reports whether net/http would keep the end of a whole body until a flush, or until the handler has ended.
func (w *responseWriter) keptBack() bool {
	return w.written == w.length && w.buffers.keepSome() && !w.flushOwed
}

// unfinished reports whether the caller would still be waiting with no middleware, and so follows what the handler does next.
func (w *responseWriter) unfinished() bool { return !w.whole() || w.keptBack() }

func (w *responseWriter) Write(b []byte) (int, error) { return w.write(b, false) }

// write takes bytes that net/http would put in its buffers, or would send at once.
func (w *responseWriter) write(b []byte, atOnce bool) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.beginBody(); w.beginsFile() {
		if err := w.release(false, false); err != nil {
			return 0, err
		}
	}
	w.written += int64(len(b))
	if w.buffers.write(b); atOnce {
		w.buffers.flush()
	}
	excess := w.length >= 0 && w.written > w.length
	if !w.left && !excess && w.holds() {
		w.held.write(b)
		if w.written > shortBytes {
			w.releaseLater()
		}
		return len(b), nil
	}
	if !w.left && !w.unfinished() && !w.bodiless() && w.needsGate() {
		if w.gate = newGate(w.below()); w.gate != nil {
			defer w.openGateLater()
		}
	}
	if err := w.release(w.unfinished(), true); err != nil {
		return 0, err
	}
	if excess && w.wire.hasMoved() {
		return 0, http.ErrContentLength
	}
	n, err := w.inner.Write(b)
	if err == nil && w.wire != nil && w.written == w.length {
		w.filled = true
		w.endBodyLater()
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
	case !w.unfinished():
		return w.written <= shortBytes && !w.flushOwed
	case len(w.held.body) == 0 && w.length < 0:
		return w.written <= heldWriteBytes
	}
	return max(w.written, w.length) <= heldBytes
}

// releaseLater bounds the wait, since the handler may be waiting for its caller to act on what it has written.
func (w *responseWriter) releaseLater() {
	w.later(func() {
		if !w.left && w.release(w.unfinished(), true) == nil && w.flushOwed {
			w.err = w.payFlush()
		}
	})
}

// needsGate reports whether a layer could remove the length, so that a caller who gets no trailer waits for the handler's end.
// A body that is too long to hold gets no gate.
func (w *responseWriter) needsGate() bool {
	if !w.reply.needsWholeHeader() || w.length > gatedBytes {
		return false
	}
	below := w.below()
	return below != nil && below.whole != any(w.inner)
}

// openGateLater is releaseLater for the gate, whose header then has the events so far.
func (w *responseWriter) openGateLater() {
	w.gate.followFlush()
	w.later(func() {
		w.gate.open(func() {
			if below := w.below(); below != nil && below.keptHeader() != nil {
				w.reply.stampHeader(below.keptHeader(), w.reply.open, Token{})
			}
		})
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

func (w *responseWriter) endBodyLater() {
	w.later(func() {
		if !w.finished.Load() && (!w.keptBack() || !w.wire.keepsSome()) {
			w.endBody()
		}
	})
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
	if mayMoveLength && w.unfinished() && w.wantsRoom() {
		w.wire = tapWire(w.below())
	}
	fills := int64(len(w.held.body)) == w.length
	if w.leave() == nil && w.wire != nil && fills {
		w.filled = true
		w.endBodyLater()
	}
	return w.err
}

// wantsRoom reports whether a stated length keeps out a trailer that the caller could take.
func (w *responseWriter) wantsRoom() bool {
	return w.reply.open && w.length > 0 && w.reply.takesLength()
}

func (w *responseWriter) leave() error {
	w.left = true
	w.timeout.beforeWrite()
	w.stopTimer()
	w.err = w.held.replay(w.inner)
	return w.err
}

// finish runs when the handler has ended.
func (w *responseWriter) finish() {
	w.mu.Lock()
	defer w.mu.Unlock()
	header := w.inner.Header()
	if w.status == 0 && !w.left {
		takeChanges(w.header, w.applied, anyField).apply(header)
		w.reply.begin(header)
	}
	last := takeChanges(w.header, w.applied, anyField)
	last.deleted = slices.DeleteFunc(last.deleted, isRoves)
	trailer := last.set
	for name, values := range header {
		if !last.has(name) && strings.HasPrefix(name, http.TrailerPrefix) {
			trailer[name] = values
		}
	}
	delete(header, http.TrailerPrefix+HeaderName)
	copied := w.reply.takeTrailer(trailer)
	if w.left {
		w.stopTimer()
		late := w.reply.stampTrailer(trailer, copied)
		if !w.wire.hasHeader() && w.wantsRoom() { // a layer that buffers all, as a TimeoutHandler does, still has the header
			w.reply.stampHeader(header, false, copied)
		} else if !w.reply.open && !late.empty() && !w.hijacked.Load() {
			w.amend(late)
		}
	} else {
		delete(header, http.TrailerPrefix+streamHeader)
		w.reply.stampHeader(header, false, copied)
		if w.leave() == nil && w.flushOwed {
			_ = w.flush() // a proxy asks for it so that trailers can follow; it fails only if the caller is gone
		}
	}
	w.gate.open(nil)
	last.apply(header)
	w.finished.Store(true)
	if w.wire != nil {
		w.wire.finish(w.filled, trailer)
	}
}

// amend adds what came after the header of a whole response had left, wherever that header has got to short of the network.
// A layer may buffer it, and net/http keeps it for a HEAD, or for a body that compresses to very little.
func (w *responseWriter) amend(late Token) {
	w.reply.stampHeader(w.inner.Header(), false, late)
	below := w.below()
	if below == nil {
		return
	}
	if kept := below.keptHeader(); kept != nil {
		w.reply.stampHeader(kept, false, late)
	} else if below.isHead() {
		below.addToHead(HeaderName, w.reply.client.ReplyHeader(late, w.reply.caller(), headerSize(w.inner.Header())))
	}
}

func (w *responseWriter) Flush() { _ = w.FlushError() }

func (w *responseWriter) FlushError() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	settled := w.settled
	w.beginBody()
	w.buffers.flush()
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
	switch {
	case errors.Is(err, http.ErrNotSupported):
		w.settled = settled // the next writer has heard nothing
	case err != nil || w.wire == nil || !w.whole():
	case w.reply.awaitsTrailer():
		w.stopTimer()
		w.endBodyLater()
	default:
		w.endBody()
	}
	return err
}

func (w *responseWriter) flush() error {
	w.flushOwed = false
	w.gate.open(nil)
	w.buffers.flush()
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
	w.gate.open(nil)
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
