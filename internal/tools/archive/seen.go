package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"rove.example/rove/internal/tools/durable"
)

const (
	// perGeneration lines at least are remembered, and twice as many at most.
	perGeneration = 1 << 21
	// A file has each identity, and then its tick.
	seenBytes = len(identity{}) + 4
)

// identity tells a repeat from any other event or verdict.
type identity [12]byte

// tick is a time in hundredths of a second, which wraps around after 16 months.
type tick int32

// seen has the identities of the latest lines with their earliest times, in two generations with a file each.
type seen struct {
	path         string
	at           *seenPlace
	newer, older map[identity]tick
	unsaved      []byte
	most         int // in a generation
}

// seenPlace is how many identities of the newer generation a commit counts.
type seenPlace struct {
	Generation int `json:"generation"`
	Count      int `json:"count"`
}

func (s *seen) file(generation int) string { return fmt.Sprintf("%s.%d", s.path, generation) }

// openSeen takes whatever is left of the files. Without them, a repeat is only written again.
func openSeen(path string, at *seenPlace) (s *seen, err error) {
	s = &seen{path: path, at: at, most: perGeneration}
	if s.older, _, err = s.read(at.Generation-1, -1); err != nil {
		return nil, err
	}
	if s.newer, at.Count, err = s.read(at.Generation, at.Count); err != nil {
		return nil, err
	}
	if err := os.Truncate(s.file(at.Generation), int64(at.Count*seenBytes)); !errors.Is(err, fs.ErrNotExist) {
		return s, err
	}
	return s, nil
}

func (s *seen) read(generation, most int) (ids map[identity]tick, count int, err error) {
	text, err := os.ReadFile(s.file(generation))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, 0, err
	}
	for ids = make(map[identity]tick, len(text)/seenBytes); len(text) >= seenBytes && count != most; text, count = text[seenBytes:], count+1 {
		ids[identity(text)] = tick(binary.LittleEndian.Uint32(text[len(identity{}):]))
	}
	return ids, count, nil
}

// add reports whether the identity is new, or else has only had later times.
func (s *seen) add(id identity, at time.Time) (isNew, isEarlier bool) {
	now := tick(at.UnixMilli() / 10)
	first, found := s.newer[id]
	if !found {
		first, found = s.older[id]
	}
	if found && now-first >= 0 {
		return false, false
	}
	s.newer[id], s.unsaved = now, binary.LittleEndian.AppendUint32(append(s.unsaved, id[:]...), uint32(now))
	return !found, found
}

// sync is due before a commit.
func (s *seen) sync() error {
	if len(s.unsaved) == 0 {
		return nil
	}
	flag := os.O_APPEND
	if s.at.Count == 0 {
		flag = os.O_TRUNC
	}
	err := durable.Write(s.file(s.at.Generation), flag, s.unsaved)
	if s.at.Count, s.unsaved = s.at.Count+len(s.unsaved)/seenBytes, s.unsaved[:0]; s.at.Count >= s.most {
		clear(s.older)
		s.older, s.newer, *s.at = s.newer, s.older, seenPlace{Generation: s.at.Generation + 1}
	}
	return err
}

// tidy is due after one.
func (s *seen) tidy() { _ = os.Remove(s.file(s.at.Generation - 2)) } // mostly there is none
