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
	// maxRecordBytes keeps a damaged length from causing a large allocation.
	maxRecordBytes = event.MaxBodyBytes
)

// search is the state of one call of Find.
type search struct {
	*files
	entity, key string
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

	s := search{files: f, entity: entity, key: key, since: time.Now().Add(-f.retention())}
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
	for at, r := range records(data) {
		x = x.add(r, at)
	}
	return x, err
}

func (s *search) collect(number int, offsets []int64) error {
	return s.visit(number, offsets, func(r record) bool {
		if s.foundBytes > maxFoundBytes {
			return false
		}
		if e, ok := r.entry(); ok && e.Event.Key == s.key && e.Event.Entity == s.entity && e.At.After(s.since) {
			s.found, s.foundBytes = append(s.found, e), s.foundBytes+len(r)
		}
		return true
	})
}

// visit reads the intact records at some places of a segment, for as long as more returns true.
func (f *files) visit(number int, offsets []int64, more func(record) bool) error {
	if len(offsets) == 0 {
		return nil
	}
	file, err := os.Open(f.path(eventsPattern, number))
	if err != nil {
		return err
	}
	defer file.Close()
	for _, offset := range offsets {
		r, err := readRecord(file, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if r.intact() && !more(r) {
			break
		}
	}
	return nil
}

func readRecord(file io.ReaderAt, offset int64) (record, error) {
	var length [lengthBytes]byte
	if _, err := file.ReadAt(length[:], offset); err != nil {
		return nil, err
	}
	r := make(record, min(maxRecordBytes, binary.LittleEndian.Uint32(length[:])))
	_, err := file.ReadAt(r, offset)
	return r, err
}
