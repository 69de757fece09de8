package store

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"rove.example/rove/internal/sys/blockio"
)

const (
	segmentSuffix  = ".log"
	newSegmentName = "segment.new"
)

func segmentName(number int64) string { return fmt.Sprintf("%012d%s", number, segmentSuffix) }

// segments is the WAL's set of files. They have one size and are written in
// full before use, so that a sync has no metadata to save. A segment is used only
// once its successor exists: the last is always empty, unless a file was lost.
type segments struct {
	dir   directory
	size  int64
	spare int // how many unneeded files to keep for reuse

	needed atomic.Int64 // the segment where replay would start

	mu   sync.Mutex // an erasure also changes the files
	old  []int64    // numbers of files before the next one to hand out, ascending
	last int64      // the highest number that has a file
}

func createSegments(dir directory, size int64) error {
	s := &segments{dir: dir, size: size}
	if err := dir.make(); err != nil {
		return err
	}
	if err := s.create(0); err != nil {
		return err
	}
	return s.create(1)
}

// check lists the files, and refuses if any from first on is missing or cut short.
func (s *segments) check(first int64) error {
	names, err := s.dir.fs.List(s.dir.path)
	if err != nil {
		return err
	}
	for _, name := range names {
		number, err := strconv.ParseInt(strings.TrimSuffix(name, segmentSuffix), 10, 64)
		if err != nil || name != segmentName(number) {
			continue
		}
		s.last = max(s.last, number)
		if number < first {
			s.old = append(s.old, number)
		}
	}
	slices.Sort(s.old)
	s.needed.Store(first)
	for number := first; number <= max(first, s.last); number++ {
		info, err := s.dir.fs.Stat(s.path(number))
		if err != nil {
			return fmt.Errorf("%s is missing: %w", s.path(number), err)
		}
		if info.Size() != s.size {
			return fmt.Errorf("%s is truncated or damaged: it has %d bytes, not %d", s.path(number), info.Size(), s.size)
		}
	}
	return s.dir.sync()
}

// handOutFrom lists the segments that were replayed, so that they are reused or removed in their turn.
func (s *segments) handOutFrom(first int64) {
	for number := s.needed.Load(); number < first; number++ {
		s.old = append(s.old, number)
	}
}

func (s *segments) path(number int64) string { return s.dir.file(segmentName(number)) }

// supply opens the segments from first on, one ahead of their use, until stop is closed.
func (s *segments) supply(first int64, ready chan<- *blockFile, stop <-chan struct{}) error {
	for number := first; ; number++ {
		f, err := s.open(number)
		if err != nil {
			return err
		}
		select {
		case ready <- f:
		case <-stop:
			return f.Close()
		}
	}
}

// open opens the next segment to hand out, and makes it if need be.
func (s *segments) open(number int64) (*blockFile, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if number > s.last {
		if err := s.extend(); err != nil {
			return nil, err
		}
	}
	s.old = append(s.old, number)
	return openBlockFile(s.dir, segmentName(number))
}

// extend adds a segment after the last, from an unneeded one if there is any.
func (s *segments) extend() error {
	s.last++
	unneeded, _ := slices.BinarySearch(s.old, s.needed.Load())
	if unneeded == 0 {
		return s.create(s.last)
	}
	if unneeded > s.spare+1 {
		if err := s.dir.fs.Remove(s.path(s.old[0])); err != nil {
			return err
		}
		s.old = s.old[1:]
	}
	oldest := s.old[0]
	s.old = s.old[1:]
	return s.dir.rename(segmentName(oldest), segmentName(s.last))
}

func (s *segments) create(number int64) error {
	if err := s.dir.fs.RemoveAll(s.dir.file(newSegmentName)); err != nil {
		return err
	}
	f, err := openBlockFile(s.dir, newSegmentName)
	if err != nil {
		return err
	}
	zeros := make([]byte, min(blockio.TrickleBytes, s.size))
	for offset := int64(0); offset < s.size && err == nil; offset += int64(len(zeros)) {
		err = f.WriteBlocks(zeros, offset)
	}
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return s.dir.rename(newSegmentName, segmentName(number))
}
