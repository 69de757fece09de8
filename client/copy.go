package client

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"strings"
)

// copyingWriter is a responseWriter with ReadFrom.
type copyingWriter struct{ *responseWriter }

// forHandler has ReadFrom if the next writer has, since layers choose their way by that. It also has it for a caller that
// can't get a trailer, who would be marked for a long file if that came as writes.
func (w *responseWriter) forHandler() http.ResponseWriter {
	r := w.reply.request
	needed := r.ProtoMajor == 1 && r.Header.Get(streamHeader) != "" && !w.reply.takesLength() && !w.reply.nested()
	if _, copies := w.inner.(io.ReaderFrom); copies || needed {
		return copyingWriter{w}
	}
	return w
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
	if err != nil || n < room {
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
	// net/http keeps a short last part back. Where later events can reach the caller at all, the copy then goes as writes.
	if last := size % netCopyBytes; last > 0 && last <= netConnBytes && (w.length <= heldBytes || w.reply.takesLength()) && !w.copiesRaw() {
		return false
	}
	w.written += size
	w.buffers.flush()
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
