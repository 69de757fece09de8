package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/tools/durable"
)

const (
	// perGeneration lines at least are remembered, and twice as many at most.
	perGeneration = 1 << 21
	// A file has each identity, and then its ticks.
	seenBytes = len(identity{}) + 8
	// The stamps of tries that state their ages differ by about this much.
	stampJitter tick = 2
)

// identity tells a repeat from any other event or verdict.
type identity [12]byte

// tick is a time in hundredths of a second, which wraps around after 16 months.
type tick int32

func tickOf(millis int64) tick { return tick(millis / 10) }

// ticks says when an event arrived, and from when it counts.
type ticks struct{ arrived, emitted tick }

// seen has the identities of the latest lines with their earliest times, in two generations with a file each.
type seen struct {
	path         string
	at           *seenPlace
	newer, older map[identity]ticks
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

func (s *seen) read(generation, most int) (ids map[identity]ticks, count int, err error) {
	text, err := os.ReadFile(s.file(generation))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, 0, err
	}
	for ids = make(map[identity]ticks, len(text)/seenBytes); len(text) >= seenBytes && count != most; text, count = text[seenBytes:], count+1 {
		both := binary.LittleEndian.Uint64(text[len(identity{}):])
		ids[identity(text)] = ticks{tick(both), tick(both >> 32)}
	}
	return ids, count, nil
}

// add reports whether the identity is new, or else has only had later times of either kind. Only arrivals within a span are of one event.
func (s *seen) add(id identity, now ticks, span tick) (isNew, isEarlier bool) {
	first, found := s.newer[id]
	if !found {
		first, found = s.older[id]
	}
	if found && first.arrived-now.arrived > span {
		return true, false
	}
	if found = found && now.arrived-first.arrived <= span; found {
		if now.arrived-first.arrived >= 0 && now.emitted-first.emitted >= -stampJitter {
			return false, false
		}
		now = ticks{now.arrived + min(first.arrived-now.arrived, 0), now.emitted + min(first.emitted-now.emitted, 0)}
	}
	s.newer[id], s.unsaved = now, codec.Fixed32(codec.Fixed32(append(s.unsaved, id[:]...), uint32(now.arrived)), uint32(now.emitted))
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
