package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/sys/blockio"
)

// replay applies the records from w.start on, as far as tables with so many batches allow. It then starts writing after them.
func (w *wal) replay(batches uint64, apply func(record []byte) error) error {
	if w.running {
		return errors.New("it was replayed already")
	}
	segs := w.segments
	records := recordJoiner{skip: w.start.skip, apply: apply}
	head, unreadable := w.start.address, false
	data := make([]byte, segs.size)
	for number := head / segs.size; number <= segs.last; number++ {
		if err := segs.read(number, data); err != nil {
			return err
		}
		base := number * segs.size
		// Look at every block, also past the end: a good frame there shows that the end is damage.
		for address := max(base, head); address < base+segs.size; {
			f, ok := decodeFrame(data[address-base:], address, w.salt)
			switch {
			case !ok:
				unreadable = unreadable || address == head && beginsFrame(data[address-base:], address)
				address += blockio.BlockBytes
				continue
			case address != head:
				return w.corruptAt(head)
			case number == segs.last:
				return fmt.Errorf("%s is missing", segs.path(number+1))
			case f.stamp() > batches:
				return w.goBackTo(address)
			}
			if err := records.add(f); err != nil {
				return fmt.Errorf("%s at byte %d: %w", segs.path(number), address-base, err)
			}
			address += int64(f.size())
			head = address
		}
	}
	if records.skip > 0 {
		return w.corruptAt(head)
	}
	if unreadable {
		w.log.Warn("the last write before a crash is unfinished or damaged, and is dropped", "file", segs.path(head/segs.size), "byte", head%segs.size)
	}
	w.run(head)
	return nil
}

// goBackTo leaves the store as it was just before a stamp was written. To the cluster that is an old disk.
func (w *wal) goBackTo(stamp int64) error {
	w.log.Warn("the tables are older than the journal, so the disk has lost writes: it goes back to their time, and then catches up",
		"file", w.segments.path(stamp/w.segments.size), "byte", stamp%w.segments.size)
	if err := w.segments.dropFrom(stamp); err != nil {
		return err
	}
	w.run(stamp)
	return nil
}

func (w *wal) corruptAt(address int64) error {
	size := w.segments.size
	return fmt.Errorf("%s is corrupt at byte %d: records that were synced can't be read", w.segments.path(address/size), address%size)
}

// read reads a whole segment. It syncs it too, since a killed process may have
// left its last frame in a cache.
func (s *segments) read(number int64, data []byte) error {
	f, err := s.dir.fs.OpenReadWrite(s.path(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.ReadFull(f, data)
	return errors.Join(err, f.SyncData(), f.Close())
}

// recordJoiner cuts frames' payloads into records.
type recordJoiner struct {
	skip    int64
	apply   func(record []byte) error
	partial []byte
}

func (r *recordJoiner) add(f frame) error {
	if !f.continues {
		r.partial = r.partial[:0] // anything here is a record that a crash cut short
	}
	r.partial = append(r.partial, f.payload...)
	for len(r.partial) >= recordHeaderBytes {
		end := recordHeaderBytes + int(binary.LittleEndian.Uint32(r.partial))
		if end > len(r.partial) {
			break
		}
		if r.skip > 0 {
			r.skip--
		} else if err := r.apply(bytes.Clone(r.partial[recordHeaderBytes:end])); err != nil {
			return err
		}
		r.partial = r.partial[end:]
	}
	return nil
}
