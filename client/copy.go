package client

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"reflect"
	"slices"
	"strings"
)

// copyingWriter is a responseWriter with ReadFrom.
type copyingWriter struct{ *responseWriter }

// forHandler has ReadFrom if the next writer has, since layers choose their way by that. It also has it for a caller that
// can't get a trailer, who would be marked for a long file if that came as writes.
func (w *responseWriter) forHandler() http.ResponseWriter {
	if w.offersCopy() {
		return copyingWriter{w}
	}
	return w
}

func (w *responseWriter) offersCopy() bool {
	_, copies := w.inner.(io.ReaderFrom)
	return copies || w.reply.needsWholeHeader()
}

// ReadFrom knows that a stored file which fills the stated length tells of no later event.
func (w copyingWriter) ReadFrom(from io.Reader) (int64, error) {
	if w.endsWith(storedSize(from)) {
		return io.Copy(w.inner, from)
	}
	sniffed, room, raw := w.planCopy()
	if !raw {
		return io.Copy(w.responseWriter, from)
	}
	start, err := io.Copy(w.responseWriter, io.LimitReader(from, sniffed))
	if err != nil || start < sniffed {
		return start, err
	}
	rest, err := w.copyRaw(from, room-start)
	return start + rest, err
}

// planCopy reports whether net/http would send a copy raw, after writing so many bytes of it, and the room in the stated length.
func (w *responseWriter) planCopy() (sniffed, room int64, raw bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	length := w.length
	if w.status == 0 {
		length = statedLength(w.header)
	}
	if !w.left && w.written <= netBodyBytes {
		sniffed = netSniffBytes
	}
	return sniffed, length - w.written, length >= w.written && !w.unsure && !w.bodiless() && w.copiesRaw()
}

// copiesRaw reports whether the next writer hands a copy to the connection, past net/http's buffers and its check of the length.
func (w *responseWriter) copiesRaw() bool {
	if _, copies := w.inner.(io.ReaderFrom); !copies || w.reply.request.TLS != nil {
		return false
	}
	below := w.below()
	if below == nil {
		return false
	}
	_, raw := below.conn().(io.ReaderFrom)
	return raw
}

// sentAtOnce is the writer for the parts of a raw copy.
type sentAtOnce struct{ w *responseWriter }

func (s sentAtOnce) Write(b []byte) (int, error) { return s.w.write(b, true) }

// copyRaw fills the stated length, and leaves any more to the next writer.
func (w *responseWriter) copyRaw(from io.Reader, room int64) (int64, error) {
	n, err := io.Copy(sentAtOnce{w}, io.LimitReader(from, room))
	if w.endCopy(); err != nil || n < room {
		return n, err
	}
	if err := w.sendCopy(false); err != nil {
		return n, err
	}
	next := make([]byte, 1)
	if _, err := io.ReadFull(from, next); errors.Is(err, io.EOF) {
		return n, nil
	} else if err != nil {
		return n, err
	}
	if err := w.sendCopy(true); err != nil {
		return n, err
	}
	excess, err := io.Copy(w.inner, struct{ io.Reader }{io.MultiReader(bytes.NewReader(next), from)})
	return n + excess, err
}

// endCopy has the bytes of a raw copy sent as soon as they leave, since net/http drops its buffer if the handler panics.
func (w *responseWriter) endCopy() {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch below := w.below(); {
	case below == nil:
	case w.left:
		below.endCopy()
	default:
		w.held.endCopy(below)
	}
}

// sendCopy leaves nothing of a raw copy in net/http's buffers. Before bytes past the length, it also ends the response.
func (w *responseWriter) sendCopy(ends bool) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.buffers.flush(); !w.left && !ends {
		return nil
	}
	w.begin(http.StatusOK)
	if err := w.release(false, false); err != nil {
		return err
	}
	err := w.payFlush()
	if ends {
		w.endBody()
	}
	return err
}

// endsWith lets the header leave if a copy of so many bytes completes a long response.
func (w *responseWriter) endsWith(size int64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if size <= shortBytes || w.left {
		return false
	}
	w.beginBody()
	if w.unsure || w.written+size != w.length {
		return false
	}
	// Where later events can reach a caller that waits for the last part, the copy goes as writes.
	if endsShort(size) && (w.length <= heldBytes || w.reply.takesLength()) && !w.copiesRaw() {
		return false
	}
	if w.length <= heldBytes && w.needsGate() {
		return false
	}
	w.written += size
	w.buffers.flush()
	return w.release(false, false) == nil
}

// endsShort reports whether net/http keeps the last part of a copy back, if that comes as writes.
func endsShort(size int64) bool {
	last := size % netCopyBytes
	return last > 0 && last <= netConnBytes
}

var (
	fileServers  = []string{"net/http.serveFile"}
	http2Writers = []string{"*http.http2responseWriter", "*http2.responseWriter"}
)

// beginsFile is endsWith for a writer with no ReadFrom. It knows only the first write of net/http's own file servers.
func (w *responseWriter) beginsFile() bool {
	if w.left || w.written > 0 || w.length <= heldBytes || w.unsure || w.offersCopy() {
		return false
	}
	if endsShort(w.length) && (w.reply.takesLength() || w.reply.request.ProtoMajor > 1) {
		return false
	}
	if strings.HasPrefix(w.header.Get("Content-Type"), "multipart/byteranges") { // it ends with a short boundary
		return false
	}
	// A layer may remove the length, and over HTTP/2 nothing tells whether a proxy will drop the trailer.
	if w.reply.request.ProtoMajor > 1 && !slices.Contains(http2Writers, reflect.TypeOf(w.inner).String()) {
		return false
	}
	return calledBy(fileServers)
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
