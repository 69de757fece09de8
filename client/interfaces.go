package client

import (
	"bufio"
	"io"
	"net"
	"net/http"
)

type (
	flusher  struct{ w *responseWriter }
	hijacker struct{ w *responseWriter }
	copier   struct{ w *responseWriter }
)

func (f flusher) Flush()                                        { _ = f.w.FlushError() }
func (h hijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) { return h.w.hijack() }
func (c copier) ReadFrom(from io.Reader) (int64, error)         { return c.w.readFrom(from) }

// forHandler offers Flush, Hijack and ReadFrom only if the next writer does, since handlers and layers choose their way by those.
func (w *responseWriter) forHandler() http.ResponseWriter {
	_, flushes := w.next.(http.Flusher)
	_, hijacks := w.next.(http.Hijacker)
	_, copies := w.next.(io.ReaderFrom)
	switch {
	case flushes && hijacks && copies:
		return struct {
			*responseWriter
			flusher
			hijacker
			copier
		}{w, flusher{w}, hijacker{w}, copier{w}}
	case flushes && hijacks:
		return struct {
			*responseWriter
			flusher
			hijacker
		}{w, flusher{w}, hijacker{w}}
	case flushes && copies:
		return struct {
			*responseWriter
			flusher
			copier
		}{w, flusher{w}, copier{w}}
	case hijacks && copies:
		return struct {
			*responseWriter
			hijacker
			copier
		}{w, hijacker{w}, copier{w}}
	case flushes:
		return struct {
			*responseWriter
			flusher
		}{w, flusher{w}}
	case hijacks:
		return struct {
			*responseWriter
			hijacker
		}{w, hijacker{w}}
	case copies:
		return struct {
			*responseWriter
			copier
		}{w, copier{w}}
	}
	return w
}

// Push says so if the next writer can't push, as HTTP/2's does when its caller wants none.
func (w *responseWriter) Push(target string, options *http.PushOptions) error {
	if pusher, ok := w.next.(http.Pusher); ok {
		return pusher.Push(target, options)
	}
	return http.ErrNotSupported
}

// CloseNotify never tells of a close if the next writer can't. Some frameworks call it unchecked.
func (w *responseWriter) CloseNotify() <-chan bool {
	if notifier, ok := w.next.(interface{ CloseNotify() <-chan bool }); ok {
		return notifier.CloseNotify()
	}
	return nil
}
