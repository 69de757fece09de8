package tracelog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"rove.example/rove/internal/model/event"
)

const (
	maxFoundBytes = 64 << 20
	// maxItemBytes keeps a damaged length from causing a large allocation.
	maxItemBytes = event.MaxBodyBytes
)

// search is the state of one call of Find.
type search struct {
	*files
	entity, key string
	hash        uint32
	since       time.Time
	found       []Entry // newest first
	foundBytes  int
	scratch     bytes.Buffer
}

// find returns a key's entries, newest first. It passes over damaged records.
func (f *files) find(entity, key string) ([]Entry, error) {
	hash := HashKey(key)
	wanted := func(h uint32) bool { return h == hash }
	f.mu.Lock()
	sealed, active, offsets := slices.Clone(f.sealed), f.active.number, f.index.offsets(wanted)
	f.mu.Unlock()

	s := search{files: f, entity: entity, key: key, hash: hash, since: time.Now().Add(-f.retention())}
	if err := s.collect(active, offsets); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, segment := range slices.Backward(sealed) {
		x, err := s.readIndex(segment.number)
		if err == nil {
			err = s.collect(segment.number, x.offsets(wanted))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // it may have expired just now
			return nil, err
		}
	}
	return s.found, nil
}

// readFile returns a file's bytes, which are valid until the next call.
func (s *search) readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	s.scratch.Reset()
	_, err = s.scratch.ReadFrom(file)
	return s.scratch.Bytes(), err
}

// readIndex reads a segment's index, or makes it from the records if a crash left no whole one.
func (s *search) readIndex(number int) (index, error) {
	data, err := s.readFile(s.path(indexPattern, number))
	if end := len(data) - crc32.Size; err == nil && end > 0 && crc32.Checksum(data[:end], castagnoli) == binary.LittleEndian.Uint32(data[end:]) {
		return data[:end], nil
	}
	data, err = s.readFile(s.path(eventsPattern, number))
	var x index
	for at, it := range split[item](data) {
		for _, r := range split[record](it.unpack()) {
			x = x.add(r, at)
		}
	}
	return x, err
}

func (s *search) collect(number int, offsets []int64) error {
	if s.foundBytes > maxFoundBytes {
		return nil
	}
	return s.visit(number, offsets, func(records []byte) bool {
		before := len(s.found)
		for _, r := range split[record](records) {
			if r.hash() != s.hash {
				continue
			}
			if e, ok := slices.Clone(r).entry(); ok && e.Event.Key == s.key && e.Event.Entity == s.entity && e.At.After(s.since) {
				s.found, s.foundBytes = append(s.found, e), s.foundBytes+len(r)
			}
		}
		slices.Reverse(s.found[before:])
		return s.foundBytes <= maxFoundBytes
	})
}

// visit reads the records of the intact items at some places of a segment, for as long as more returns true.
func (f *files) visit(number int, offsets []int64, more func(records []byte) bool) error {
	if len(offsets) == 0 {
		return nil
	}
	file, err := os.Open(f.path(eventsPattern, number))
	if err != nil {
		return err
	}
	defer file.Close()
	var it item
	var records []byte
	for _, offset := range offsets {
		it, err = readItem(it, file, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if records = it.unpackInto(records); !more(records) {
			break
		}
	}
	return nil
}

func readItem(buffer item, file io.ReaderAt, offset int64) (item, error) {
	var length [lengthBytes]byte
	if _, err := file.ReadAt(length[:], offset); err != nil {
		return nil, err
	}
	size := min(maxItemBytes, lengthOf(length[:]))
	it := slices.Grow(buffer[:0], size)[:size]
	clear(it)
	_, err := file.ReadAt(it, offset)
	return it, err
}
