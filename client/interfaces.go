package client

import (
	"bufio"
	"io"
	"net"
	"net/http"
)

// These add Flush, Hijack and ReadFrom to a writer, in each combination.
type (
	withF   struct{ *responseWriter }
	withH   struct{ *responseWriter }
	withR   struct{ *responseWriter }
	withFH  struct{ withF }
	withFR  struct{ withF }
	withHR  struct{ withH }
	withFHR struct{ withFH }
)

func (w withF) Flush()                                        { _ = w.FlushError() }
func (w withH) Hijack() (net.Conn, *bufio.ReadWriter, error)  { return w.hijack() }
func (w withFH) Hijack() (net.Conn, *bufio.ReadWriter, error) { return w.hijack() }
func (w withR) ReadFrom(from io.Reader) (int64, error)        { return w.readFrom(from) }
func (w withFR) ReadFrom(from io.Reader) (int64, error)       { return w.readFrom(from) }
func (w withHR) ReadFrom(from io.Reader) (int64, error)       { return w.readFrom(from) }
func (w withFHR) ReadFrom(from io.Reader) (int64, error)      { return w.readFrom(from) }

// forHandler offers only those that the next writer has, since handlers and layers choose their way by them.
func (w *responseWriter) forHandler() http.ResponseWriter {
	all := []http.ResponseWriter{w, withF{w}, withH{w}, withFH{withF{w}}, withR{w}, withFR{withF{w}}, withHR{withH{w}}, withFHR{withFH{withF{w}}}}
	return all[bitIf[http.Flusher](w.next, 1)|bitIf[http.Hijacker](w.next, 2)|bitIf[io.ReaderFrom](w.next, 4)]
}

func bitIf[Interface any](w any, bit int) int {
	if _, ok := w.(Interface); ok {
		return bit
	}
	return 0
}

// Unwrap is what [http.ResponseController] calls for deadlines, and to hijack through a layer that has only Unwrap itself.
func (w *responseWriter) Unwrap() http.ResponseWriter { return unwrapped{withH{w}} }

type unwrapped struct{ withH }

func (w unwrapped) Unwrap() http.ResponseWriter { return w.next }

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
