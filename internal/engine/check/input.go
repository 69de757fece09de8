package check

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"rove.example/rove/internal/model/event"
)

// blockBytes has room for the longest event after any unfinished one.
const blockBytes = 2*event.MaxBytes + 1024

var errTooLong = fmt.Errorf("it is over the limit of %d bytes for an event", event.MaxBytes)

// readStream hands on whole lines as soon as it has some, so that a slow pipe gets prompt verdicts.
func (p *pipeline) readStream(ctx context.Context, in io.Reader) {
	var unfinished []byte
	for last := false; !last; {
		b, ok := receive(ctx, p.free)
		if ok {
			b.text, ok = receive(ctx, p.texts)
		}
		if !ok {
			return
		}
		text, err := readLines(in, append(slices.Grow(b.text[:0], blockBytes), unfinished...))
		b.last = errors.Is(err, io.EOF)
		end := len(text)
		if !b.last {
			end, b.readErr = bytes.LastIndexByte(text, '\n')+1, err
		}
		b.text, unfinished = text[:end], append(unfinished[:0], text[end:]...)
		last = err != nil
		p.start(b)
	}
}

// readLines appends to text, which has no line break, until it has one.
func readLines(in io.Reader, text []byte) ([]byte, error) {
	for len(text) < blockBytes {
		n, err := in.Read(text[len(text):blockBytes])
		fresh := text[len(text) : len(text)+n]
		text = text[:len(text)+n]
		if err != nil || bytes.IndexByte(fresh, '\n') >= 0 {
			return text, err
		}
	}
	return text, errTooLong
}

// chunkBytes is how much of a file a worker reads at a time. More would push its keys out of the processor's cache.
const chunkBytes = 64 << 10

// partBytes is about the most text in a block. In a file it grows with the folders, whose shares would otherwise
// become too small to be worth handing over.
func (p *pipeline) partBytes() int {
	if p.file == nil {
		return blockBytes
	}
	return min(max(len(p.folders)/2, 8), 32) * chunkBytes
}

// divideFile makes a block for each part of a file. The workers read them, so no one core copies it all.
func (p *pipeline) divideFile(ctx context.Context) {
	size := int64(p.partBytes())
	for offset, last := int64(0), false; !last; offset += size {
		b, ok := receive(ctx, p.free)
		if !ok {
			return
		}
		last = offset+size >= p.file.Size()
		b.from, b.to, b.last = offset, min(offset+size, p.file.Size()), last
		p.start(b)
	}
}

// filePage is how much more is read at a time, to find the end of a chunk's last line.
const filePage = 2 << 10

// chunkRoom is the size of readChunk's buffer.
const chunkRoom = chunkBytes + blockBytes + 2*filePage

// readChunk returns the whole lines of a file that start in the chunkBytes from offset.
// After an error, the lines are those before it.
func readChunk(file *io.SectionReader, offset int64, buffer []byte) (lines []byte, err error) {
	from := max(offset-1, 0)
	size := int(offset + chunkBytes - from) // a line break in its last byte starts a line of the next chunk
	end, err := file.ReadAt(buffer[:size+filePage], from)
	start := 0
	if offset > 0 {
		start = bytes.IndexByte(buffer[:min(size-1, end)], '\n') + 1
		if start == 0 {
			start = end // all of it belongs to an earlier line
		}
	}
	for searched := size - 1; start < end && searched < end; {
		if i := bytes.IndexByte(buffer[searched:end], '\n'); i >= 0 {
			return buffer[start : searched+i+1], nil
		}
		searched = end
		if err == nil && end-size >= blockBytes {
			err = errTooLong
		} else if err == nil {
			var n int
			n, err = file.ReadAt(buffer[end:end+filePage], from+int64(end))
			end += n
		}
	}
	if err == nil || errors.Is(err, io.EOF) {
		return buffer[start:end], nil
	}
	return buffer[start : start+bytes.LastIndexByte(buffer[start:end], '\n')+1], err
}
