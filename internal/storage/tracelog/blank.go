package tracelog

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"
)

// blank overwrites the events of some entities up to a time, in the segments that were written to since another.
// A blanked record keeps its length, and is passed over like a damaged one.
func (f *files) blank(entities []string, since, through time.Time) error {
	f.mu.Lock()
	segments := append(slices.Clone(f.sealed), f.active)
	f.mu.Unlock()
	for _, s := range segments {
		if s.written.Before(since) {
			continue
		}
		err := blankFile(f.path(eventsPattern, s.number), func(e *Entry) bool {
			return !e.At.After(through) && slices.Contains(entities, e.Event.Entity)
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // it may have expired just now
			return err
		}
	}
	return nil
}

func blankFile(path string, unwanted func(*Entry) bool) error {
	before, err := os.Stat(path)
	if err != nil {
		return err
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	end := 0
	for at, r := range records(data) {
		if e, ok := r.entry(); ok && unwanted(&e) {
			clear(r[lengthBytes:])
			end = at + len(r)
		}
	}
	if end == 0 {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data[:end], 0)
	// After a restart, the file's time says when it expires.
	return errors.Join(err, file.Close(), os.Chtimes(path, time.Time{}, before.ModTime()))
}
