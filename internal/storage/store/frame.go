package store

import (
	"encoding/binary"
	"hash/crc32"

	"rove.example/rove/internal/sys/blockio"
)

// The WAL is a row of frames. Each starts on a block, lies within one
// segment, and is synced before the next is written. Its header is:
//
//	checksum  4 bytes  CRC-32C of the rest, seeded with the store's salt
//	address   8 bytes  segment number * segment size + offset; tells it from a reused file's old frames
//	length    4 bytes  of the payload
//	continues 1 byte   1 if the payload goes on from the previous frame's, 0 if it starts with a record
//
// Payloads, joined, are records behind 4-byte lengths.
const (
	frameHeaderBytes  = 17
	recordHeaderBytes = 4
	maxFrameBytes     = 512 << 10
)

type frame struct {
	payload   []byte
	continues bool
}

// size is the room that the frame takes in a segment.
func (f frame) size() int { return blockio.RoundUp(frameHeaderBytes + len(f.payload)) }

// encode writes the frame to the start of buf, and returns those blocks.
func (f frame) encode(buf []byte, address int64, salt uint32) []byte {
	buf = buf[:f.size()]
	binary.LittleEndian.PutUint64(buf[4:], uint64(address))
	binary.LittleEndian.PutUint32(buf[12:], uint32(len(f.payload)))
	buf[16] = 0
	if f.continues {
		buf[16] = 1
	}
	end := frameHeaderBytes + copy(buf[frameHeaderBytes:], f.payload)
	clear(buf[end:])
	binary.LittleEndian.PutUint32(buf, crc32.Update(salt, castagnoli, buf[4:end]))
	return buf
}

// beginsFrame reports whether blocks have the header of a frame that was written at this address.
func beginsFrame(blocks []byte, address int64) bool {
	return binary.LittleEndian.Uint64(blocks[4:]) == uint64(address) && binary.LittleEndian.Uint32(blocks)|binary.LittleEndian.Uint32(blocks[12:]) != 0
}

// decodeFrame reads the frame at the start of blocks, if a whole one was written at this address.
func decodeFrame(blocks []byte, address int64, salt uint32) (frame, bool) {
	end := frameHeaderBytes + int(binary.LittleEndian.Uint32(blocks[12:]))
	if !beginsFrame(blocks, address) || end > len(blocks) ||
		binary.LittleEndian.Uint32(blocks) != crc32.Update(salt, castagnoli, blocks[4:end]) {
		return frame{}, false
	}
	return frame{payload: blocks[frameHeaderBytes:end], continues: blocks[16] == 1}, true
}
