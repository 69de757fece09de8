package ring

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

// maxSlots bounds the part of a file that is looked at.
const maxSlots = 1 << 16

// File reads a ring that another process writes. It never maps the file, which its owner may cut short at any time.
type File struct {
	from  io.ReaderAt
	slots []uint64 // the number that each was last seen to have
	last  int      // the slot that was last read
}

// NewFile reads a file or a copy of one.
func NewFile(from io.ReaderAt) *File { return &File{from: from} }

// Header reads the header as it is now.
func (f *File) Header() (Header, error) {
	var b [HeaderBytes]byte
	if n, err := f.from.ReadAt(b[:], 0); n < len(b) {
		return Header{}, fmt.Errorf("%w: %w", ErrNoRing, err)
	}
	return ParseHeader(b[:])
}

// Read implements Bytes, and stops at the end of a block.
func (f *File) Read(p []byte, at uint64) int {
	if !f.find(at/blockBytes + 1) {
		return 0
	}
	within := int(at % blockBytes)
	n, _ := f.from.ReadAt(p[:min(len(p), blockBytes-within)], slotAt(f.last)+8+int64(within)) // what is missing is no record
	return n
}

func slotAt(slot int) int64 { return HeaderBytes + int64(slot)*slotBytes }

// find looks first where a writer would put a new block: in the place of the oldest, or in a new slot.
func (f *File) find(number uint64) bool {
	if f.last < len(f.slots) && f.slots[f.last] == number {
		return true
	}
	if len(f.slots) > 0 && !slices.Contains(f.slots, number) {
		f.look(slices.Index(f.slots, slices.Min(f.slots)))
	}
	if !slices.Contains(f.slots, number) {
		f.look(len(f.slots))
	}
	if !slices.Contains(f.slots, number) {
		f.lookAtAll()
	}
	slot := slices.Index(f.slots, number)
	f.last = max(slot, 0)
	return slot >= 0
}

// look reads a slot's number, and reports whether the file has that slot.
func (f *File) look(slot int) bool {
	var b [8]byte
	if n, _ := f.from.ReadAt(b[:], slotAt(slot)); n < len(b) || slot >= maxSlots {
		return false
	}
	if slot == len(f.slots) {
		f.slots = append(f.slots, 0)
	}
	f.slots[slot] = binary.LittleEndian.Uint64(b[:])
	return true
}

func (f *File) lookAtAll() {
	for slot := 0; f.look(slot); {
		slot++
	}
}

// blocksFrom lists in order the blocks that the file has, from one on.
func (f *File) blocksFrom(first uint64) (blocks []uint64) {
	f.lookAtAll()
	for _, number := range f.slots {
		if number > first && number <= maxPosition/blockBytes {
			blocks = append(blocks, number-1)
		}
	}
	slices.Sort(blocks)
	return slices.Compact(blocks)
}

// SlotBytes is the size of each of a file's slots.
const SlotBytes = slotBytes

// ParseSlot returns the block in a whole slot and its position. It reports false if there is none, or all of it lies before free.
func ParseSlot(slot []byte, free uint64) (at uint64, block []byte, needed bool) {
	number := binary.LittleEndian.Uint64(slot)
	return (number - 1) * blockBytes, slot[8:], number > free/blockBytes && number <= maxPosition/blockBytes
}

// Cut reports whether the file ends within a block that is in use, which no writer does to it.
func (f *File) Cut() bool {
	f.lookAtAll()
	last := len(f.slots) - 1
	if last < 0 || f.slots[last] == 0 {
		return false
	}
	n, _ := f.from.ReadAt(make([]byte, 1), slotAt(last+1)-1)
	return n == 0
}

// Storage is a ring's own file.
type Storage interface {
	io.ReaderAt
	io.WriterAt
}

// StoreProgress writes a drainer's progress into a file's header. A failure only makes for repeats.
func StoreProgress(to io.WriterAt, p *Progress) {
	b := p.Encode()
	_, _ = to.WriteAt(b[:], drainedAt)
}

// AskForBell has a file's writer ring after its next record. It writes only if it must, since that rings too.
func AskForBell(file Storage) {
	var asleep [1]byte
	if n, _ := file.ReadAt(asleep[:], asleepAt); n == 1 && asleep[0] == 0 {
		_, _ = file.WriteAt([]byte{1}, asleepAt) // the writer's next poll wakes the drainer too
	}
}
