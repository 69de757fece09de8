package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

const (
	// headerBytes come before each frame: its length, little-endian.
	headerBytes = 4
	// readBytes is the buffer that each connection keeps. A larger frame borrows one.
	readBytes = 2 << 10
)

func appendHeader(b []byte, frameBytes int) []byte {
	return binary.LittleEndian.AppendUint32(b, uint32(frameBytes))
}

func errTooLarge(frameBytes int) error {
	return fmt.Errorf("a frame has %d bytes, and the limit is %d", frameBytes, MaxFrameBytes)
}

// readFrames delivers whole frames until the stream fails.
func readFrames(stream io.Reader, deliver func(frame []byte)) error {
	r := bufio.NewReaderSize(stream, readBytes)
	for {
		header, err := r.Peek(headerBytes)
		if err != nil {
			return err
		}
		size := int(binary.LittleEndian.Uint32(header))
		if size > MaxFrameBytes {
			return errTooLarge(size)
		}
		_, _ = r.Discard(headerBytes) // they are buffered
		if size > readBytes {
			if err := readLarge(r, size, deliver); err != nil {
				return err
			}
			continue
		}
		frame, err := r.Peek(size)
		if err != nil {
			return err
		}
		deliver(frame[:size:size])
		_, _ = r.Discard(size)
	}
}

// readLarge takes memory as the bytes arrive, not on the header's word.
func readLarge(r io.Reader, size int, deliver func(frame []byte)) error {
	buf := borrow()
	defer giveBack(buf)
	for have := 0; have < size; have = len(*buf) {
		want := min(size, max(maxPooledBytes/2, 4*have))
		*buf = slices.Grow(*buf, want-have)[:want]
		if _, err := io.ReadFull(r, (*buf)[have:]); err != nil {
			return err
		}
	}
	deliver((*buf)[:size:size])
	return nil
}
