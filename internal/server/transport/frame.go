package transport

import (
	"encoding/binary"
	"fmt"
)

// headerBytes come before each frame: its length, little-endian.
const headerBytes = 4

func appendHeader(b []byte, frameBytes int) []byte {
	return binary.LittleEndian.AppendUint32(b, uint32(frameBytes))
}

func errTooLarge(frameBytes int) error {
	return fmt.Errorf("a frame has %d bytes, and the limit is %d", frameBytes, MaxFrameBytes)
}

func readHeader(header []byte) int { return int(binary.LittleEndian.Uint32(header)) }

// readFrames delivers the whole frames at the start of b, and returns how many bytes they took.
func readFrames(b []byte, deliver func(frame []byte)) (used int, err error) {
	for len(b)-used >= headerBytes {
		size := readHeader(b[used:])
		if size > MaxFrameBytes {
			return used, errTooLarge(size)
		}
		end := used + headerBytes + size
		if end > len(b) {
			break
		}
		deliver(b[used+headerBytes : end : end])
		used = end
	}
	return used, nil
}
