package check

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"rove.example/rove/internal/event"
)

// blockBytes has room for the longest event after any unfinished one.
const blockBytes = 2*event.MaxBytes + 1024

func tooLong(line int) error {
	return &LineError{line, fmt.Errorf("it is over the limit of %d bytes for an event", event.MaxBytes)}
}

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
			end, b.err = bytes.LastIndexByte(text, '\n')+1, err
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
		if text = text[:len(text)+n]; err != nil || bytes.IndexByte(fresh, '\n') >= 0 {
			return text, err
		}
	}
	return text, tooLong(1)
}

// divideFile makes a block for each part of a file. The workers read them, so no one core copies it all.
func (p *pipeline) divideFile(ctx context.Context) {
	for offset, last := int64(0), false; !last; offset += blockBytes {
		b, ok := receive(ctx, p.free)
		if !ok {
			return
		}
		last = offset+blockBytes >= p.file.Size()
		b.offset, b.last = offset, last
		p.start(b)
	}
}

// filePage is how much more is read at a time, to find the end of a block's last line.
const filePage = 4 << 10

// readPart returns the whole lines of a file that start in the blockBytes from offset. buffer must have room for
// twice that and two pages. After an error, the lines are those before it.
func readPart(file *io.SectionReader, offset int64, buffer []byte) (lines []byte, err error) {
	from := max(offset-1, 0)
	end, err := file.ReadAt(buffer[:offset+blockBytes-from], from)
	start := 0
	if offset > 0 {
		if start = bytes.IndexByte(buffer[:end], '\n') + 1; start == 0 {
			start = end // all of it belongs to an earlier line
		}
	}
	whole := start + bytes.LastIndexByte(buffer[start:end], '\n') + 1
	for err == nil && whole < end {
		if end-whole >= blockBytes {
			return buffer[start:whole], tooLong(bytes.Count(buffer[start:whole], []byte{'\n'}) + 1)
		}
		var n int
		n, err = file.ReadAt(buffer[end:end+filePage], from+int64(end))
		if i := bytes.IndexByte(buffer[end:end+n], '\n'); i >= 0 {
			return buffer[start : end+i+1], nil
		}
		end += n
	}
	if err == nil || errors.Is(err, io.EOF) {
		return buffer[start:end], nil
	}
	return buffer[start:whole], err
}
