package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"github.com/klauspost/compress/gzip"
)

// gzipMagic starts every gzip stream.
const gzipMagic = "\x1f\x8b"

// Input is a file or standard input, unpacked if it is gzipped.
type Input struct {
	io.Reader
	io.Closer
	// Name is what messages call it.
	Name string

	size  int64 // 0 if unknown
	piped bool  // it is standard input, or a pipe of another name
	raw   countingReader
	file  *os.File // if it is a regular one, and not gzipped
}

type countingReader struct {
	from  io.Reader
	count atomic.Int64
}

func (c *countingReader) Read(b []byte) (int, error) {
	n, err := c.from.Read(b)
	c.count.Add(int64(n))
	return n, err
}

// countingFile counts what is read of a file at any offset.
type countingFile struct {
	file  *os.File
	count *atomic.Int64
}

func (c countingFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := c.file.ReadAt(b, offset)
	c.count.Add(int64(n))
	return n, err
}

// OpenInput is Open for input that may be long or gzipped.
func (o *Output) OpenInput(path string) (*Input, error) {
	file, err := o.Open(path)
	if err != nil {
		return nil, err
	}
	in := &Input{Closer: file, Name: path, raw: countingReader{from: file}}
	if path == "-" {
		in.Name, in.piped = "standard input", true
	} else if info, err := os.Stat(path); err == nil {
		in.size, in.piped = info.Size(), info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0
		if info.Mode().IsRegular() && in.size > 0 {
			in.file, _ = file.(*os.File)
		}
	}
	buffered := bufio.NewReaderSize(&in.raw, 32<<10)
	in.Reader = buffered
	if start, _ := buffered.Peek(len(gzipMagic)); string(start) == gzipMagic {
		in.file = nil
		in.Reader, err = gzip.NewReader(buffered)
		if err != nil {
			file.Close()
			return nil, in.Wrap(err)
		}
	}
	return in, nil
}

// OpenEvents is OpenInput for a command whose exit code vouches for all the events. A pipeline has the exit code
// of its last command, so an empty pipe is all that shows of an earlier one that failed or was killed.
func (o *Output) OpenEvents(path string) (*Input, error) {
	in, err := o.OpenInput(path)
	if err != nil || !in.piped {
		return in, err
	}
	buffered := bufio.NewReader(in.Reader)
	in.Reader = buffered
	if _, err = buffered.Peek(1); errors.Is(err, io.EOF) {
		err = fmt.Errorf("%s is empty, as if the command before this one had failed: send a blank line for no events", in.Name)
	} else if err != nil {
		err = in.Wrap(err)
	}
	if err != nil {
		in.Close()
		return nil, err
	}
	return in, nil
}

// Contents is for use in place of Read. For a plain file it is an *io.SectionReader, which many cores can read at once.
func (in *Input) Contents() io.Reader {
	if in.file == nil {
		return in.Reader
	}
	return io.NewSectionReader(countingFile{in.file, &in.raw.count}, 0, in.size)
}

// Wrap puts the input's name before an error about its contents.
func (in *Input) Wrap(err error) error { return fmt.Errorf("%s: %w", in.Name, err) }

// Done says how much has been read.
func (in *Input) Done() string {
	if in.size > 0 {
		return fmt.Sprintf("%d%%", min(100*in.raw.count.Load()/in.size, 100))
	}
	return fmt.Sprintf("%d MiB", in.raw.count.Load()>>20)
}
