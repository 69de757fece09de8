package archive

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"strings"
	"sync/atomic"

	"github.com/klauspost/compress/gzip"

	"rove.example/rove/internal/model/event"
)

const (
	gzipStart = 0x1f
	// maxLineBytes has room for all of a cluster's rules, and so for any event.
	maxLineBytes = 128 << 20
)

// section is some whole lines of one file, which one core reads.
type section struct {
	path     string // or "" if there is no file
	from, to int64
	lines    *atomic.Int64 // that were read of the whole file
}

// fits reports whether a file is as the archiver wrote it, as far as it counts. People unpack files, and pack them again.
func (x *extent) fits(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	trailer, err := trailerOf(file, x.Bytes)
	return err == nil && trailer == x.Trailer
}

// trailerOf returns the checksum and length with which a gzip member ends at an offset.
func trailerOf(file *os.File, end int64) (string, error) {
	trailer := make([]byte, 8)
	_, err := file.ReadAt(trailer, end-int64(len(trailer)))
	return hex.EncodeToString(trailer), err
}

// whole returns all of a stream that counts, or else all of its file, packed or not.
func (h *hour) whole(s stream) section {
	x := h.Files[s]
	if x != nil && x.fits(h.path(s)) {
		return section{h.path(s), 0, x.Bytes, new(atomic.Int64)}
	}
	for _, path := range []string{h.path(s), strings.TrimSuffix(h.path(s), ".gz")} {
		if info, err := os.Stat(path); x != nil && err == nil {
			return section{path, 0, info.Size(), new(atomic.Int64)}
		} else if x != nil && !errors.Is(err, fs.ErrNotExist) {
			return section{path, 0, math.MaxInt32, new(atomic.Int64)} // whose reader reports the cause
		}
	}
	return section{lines: new(atomic.Int64)}
}

// sections is whole, at the file's splits.
func (h *hour) sections(s stream) []section {
	all := []section{h.whole(s)}
	if x := h.Files[s]; all[0].path == h.path(s) && x.fits(h.path(s)) {
		for _, split := range x.Splits {
			next := all[len(all)-1]
			all[len(all)-1].to, next.from = split, split
			all = append(all, next)
		}
	}
	return all
}

type countingReader struct {
	io.Reader
	count *atomic.Int64
}

func (c countingReader) Read(b []byte) (int, error) {
	n, err := c.Reader.Read(b)
	if c.count != nil {
		c.count.Add(int64(n))
	}
	return n, err
}

// read visits each line that is not blank, and adds the bytes that it reads to done. A file that ends early just has fewer lines.
func (s section) read(done *atomic.Int64, visit func(line []byte) error) error {
	if s.path == "" {
		return nil
	}
	file, err := os.Open(s.path)
	if err != nil {
		return err
	}
	defer file.Close()
	raw := bufio.NewReaderSize(countingReader{io.NewSectionReader(file, s.from, s.to-s.from), done}, 64<<10)
	var in io.Reader = raw
	if start, _ := raw.Peek(1); len(start) > 0 && start[0] == gzipStart {
		in, err = gzip.NewReader(raw)
	}
	if err == nil {
		err = s.scan(in, visit)
	}
	if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%s is damaged: %w; move it out of the directory, and its time counts as a gap", s.path, err)
	}
	return nil
}

func (s section) scan(in io.Reader, visit func(line []byte) error) error {
	lines, count, ended := bufio.NewScanner(in), int64(0), true
	defer func() { s.lines.Add(count) }()
	lines.Buffer(make([]byte, 128<<10), maxLineBytes)
	lines.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		end := bytes.LastIndexByte(data, '\n') + 1
		if end == 0 && atEOF { // the last line may be torn, unless it is many that end in carriage returns
			end, ended = len(data), bytes.Contains(data, []byte("\r{"))
		}
		if end == 0 {
			return 0, nil, nil
		}
		return end, data[:end], nil
	})
	for lines.Scan() {
		for _, line := range event.Lines(lines.Bytes()) {
			if err := visit(line); err != nil && ended {
				return fmt.Errorf("the line %.60q: %w", line, err)
			} else if err == nil {
				count++
			}
		}
	}
	return lines.Err()
}
