package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"rove.example/rove/internal/tools/durable"
)

// perGeneration lines at least are remembered, and twice as many at most.
const perGeneration = 1 << 21

// identity tells a repeat from any other event or verdict.
type identity [16]byte

// seen has the identities of the latest lines, in two generations with a file each.
type seen struct {
	path         string
	at           *seenPlace
	newer, older map[identity]struct{}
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
	if err := os.Truncate(s.file(at.Generation), int64(at.Count*len(identity{}))); !errors.Is(err, fs.ErrNotExist) {
		return s, err
	}
	return s, nil
}

func (s *seen) read(generation, most int) (ids map[identity]struct{}, count int, err error) {
	text, err := os.ReadFile(s.file(generation))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, 0, err
	}
	const size = len(identity{})
	for ids = make(map[identity]struct{}, len(text)/size); len(text) >= size && count != most; text, count = text[size:], count+1 {
		ids[identity(text)] = struct{}{}
	}
	return ids, count, nil
}

// add reports whether the identity is new.
func (s *seen) add(id identity) bool {
	if _, found := s.older[id]; found {
		return false
	}
	before := len(s.newer)
	if s.newer[id] = struct{}{}; len(s.newer) == before {
		return false
	}
	s.unsaved = append(s.unsaved, id[:]...)
	return true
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
	if s.at.Count, s.unsaved = len(s.newer), s.unsaved[:0]; s.at.Count >= s.most {
		clear(s.older)
		s.older, s.newer, *s.at = s.newer, s.older, seenPlace{Generation: s.at.Generation + 1}
	}
	return err
}

// tidy is due after one.
func (s *seen) tidy() { _ = os.Remove(s.file(s.at.Generation - 2)) } // mostly there is none
