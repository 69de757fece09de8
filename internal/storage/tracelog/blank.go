package tracelog

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
)

// blank overwrites the events of some entities up to a time, in the segments that were written to since another.
// An item keeps its length.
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
	for at, it := range split[item](data) {
		if it.blank(unwanted) {
			end = at + len(it)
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

// blank takes the unwanted records out, and reports whether there were any. An item with no others is zeroed, and then passed over
// like a damaged one. So is one whose others don't fit, which the best compression makes all but impossible.
func (it item) blank(unwanted func(*Entry) bool) bool {
	all := it.unpack()
	var others []byte
	for _, r := range split[record](all) {
		if e, ok := r.entry(); !ok || !unwanted(&e) {
			others = append(others, r...)
		}
	}
	if len(others) == len(all) {
		return false
	}
	clear(it[lengthBytes:])
	for _, encode := range []func(dst, src []byte) []byte{s2.Encode, s2.EncodeBest} {
		if block := encode(nil, others); len(others) > 0 && bundleHeadBytes+len(block) <= len(it) {
			it.fill(block)
			break
		}
	}
	return true
}
