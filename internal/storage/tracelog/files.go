package tracelog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/storage/room"
	"rove.example/rove/internal/sys/blockio"
)

// A segment is a file of items and, once sealed, a file with its index and the
// index's checksum. Their names hold the format's version.
const (
	eventsPattern = "%012d.v1.events"
	indexPattern  = "%012d.v1.index"

	maxSegmentBytes, maxIndexBytes = 8 << 20, 1 << 20
	// The log is cut into at least this many segments, by size and by age.
	minSegments = 16
	warnEvery   = time.Minute
)

type segment struct {
	number  int
	bytes   int64
	written time.Time
}

// files is the log on disk. One goroutine writes it, and any may search it.
type files struct {
	dir  string
	opts Options

	// The writer holds mu only to change these, never while it waits for the disk.
	mu     sync.Mutex
	sealed []segment // oldest first
	active segment
	index  index // of the active segment

	file     *os.File // nil until the active segment has a record
	blocks   *blockio.Writer
	packed   []byte
	opened   time.Time
	lastWarn time.Time
	bytes    atomic.Int64
	retain   atomic.Int64
	reserved atomic.Int64 // of opts.MaxBytes, for another log
	kept     *files       // what was sifted from these, unless these are that
}

// taken is how much of opts.MaxBytes other files have.
func (f *files) taken() int64 {
	if f.kept == nil {
		return 0
	}
	return f.reserved.Load() + f.kept.bytes.Load()
}

func (f *files) retention() time.Duration { return time.Duration(f.retain.Load()) }

func (f *files) path(pattern string, number int) string {
	return filepath.Join(f.dir, fmt.Sprintf(pattern, number))
}

func openFiles(dir string, o Options) (*files, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	listing, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	f := &files{dir: dir, opts: o}
	f.retain.Store(int64(o.Retain))
	for _, file := range listing {
		var s segment
		if _, err := fmt.Sscanf(file.Name(), eventsPattern, &s.number); err != nil {
			continue
		}
		info, err := file.Info()
		if err != nil {
			return nil, err
		}
		s.bytes, s.written = info.Size(), info.ModTime()
		if info, err := os.Stat(f.path(indexPattern, s.number)); err == nil {
			s.bytes += info.Size()
		}
		f.sealed, f.active.number = append(f.sealed, s), s.number+1
		f.bytes.Add(s.bytes)
	}
	// A reader's place names a segment, so no number comes again, even on another disk.
	f.active.number = max(f.active.number, int(time.Now().UnixMilli()/10))
	f.expire()
	return f, nil
}

// write writes a buffer of records that are no later than a time, and returns how many it lost.
func (f *files) write(buf []byte, at time.Time) (lost int) {
	if at.Sub(f.opened) > f.retention()/minSegments {
		f.seal()
	}
	if f.file == nil {
		f.opened = at
	}
	x := f.index
	f.packed = pad(appendBundles(f.packed[:0], buf, func(r record, at int) { x = x.add(r, int(f.active.bytes)+at) }))
	buf = f.packed
	err := f.makeRoom(int64(len(buf)))
	if err == nil {
		err = f.writeBlocks(buf)
	}
	if err != nil {
		f.warn(err)
		lost = (len(x) - len(f.index)) / indexEntryBytes
		// On a full disk, the WAL needs the room more, and new events more than old.
		f.seal()
		f.removeOldest()
		return lost
	}
	f.mu.Lock()
	f.index, f.active.written = x, at
	f.active.bytes += int64(len(buf))
	f.mu.Unlock()
	f.bytes.Add(int64(len(buf)))
	f.expire()
	return 0
}

// keep writes sifted records. After a restart, the file's time says when they expire.
func (f *files) keep(s sifted) {
	if f.write(s.records, s.newest) > 0 {
		return
	}
	number := f.active.number
	if f.file == nil {
		number--
	}
	if err := os.Chtimes(f.path(eventsPattern, number), time.Time{}, s.newest); !errors.Is(err, fs.ErrNotExist) {
		f.warn(err)
	}
}

func (f *files) writeBlocks(blocks []byte) error {
	if f.file == nil {
		file, err := os.OpenFile(f.path(eventsPattern, f.active.number), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if err != nil {
			return err
		}
		f.file, f.blocks = file, blockio.NewWriter(file)
	}
	return f.blocks.WriteBlocks(blocks, f.active.bytes)
}

// seal ends the active segment. If its index can't be written, a search makes it again.
func (f *files) seal() {
	if f.file == nil {
		return
	}
	sealed := codec.Fixed32(f.index, crc32.Checksum(f.index, castagnoli))
	f.warn(errors.Join(f.file.Close(), os.WriteFile(f.path(indexPattern, f.active.number), sealed, 0o600)))
	f.file = nil
	f.bytes.Add(int64(len(sealed)))
	f.mu.Lock()
	defer f.mu.Unlock()
	f.active.bytes += int64(len(sealed))
	f.sealed = append(f.sealed, f.active)
	f.active, f.index = segment{number: f.active.number + 1}, f.index[:0]
}

// expire seals and removes segments, as the bounds on size and age demand.
func (f *files) expire() {
	full := f.active.bytes+int64(len(f.index)) >= min(maxSegmentBytes, f.opts.MaxBytes/minSegments) || len(f.index) >= maxIndexBytes
	if full || time.Since(f.active.written) > f.retention() {
		f.seal()
	}
	for len(f.sealed) > 0 && (f.bytes.Load()+f.taken() > f.opts.MaxBytes || time.Since(f.sealed[0].written) > f.retention()) {
		f.removeOldest()
	}
}

// makeRoom removes the oldest segments until so many more bytes would leave the store its room.
func (f *files) makeRoom(bytes int64) error {
	disk, err := f.opts.usage(f.dir)
	if err != nil {
		return err
	}
	most := f.bytes.Load() + room.Spare(disk) - bytes
	for f.bytes.Load() > most && len(f.sealed) > 0 {
		f.removeOldest()
	}
	if f.bytes.Load() > most {
		return fmt.Errorf("the disk has only %d MiB free, which are kept for the store", disk.AvailBytes>>20)
	}
	return nil
}

// tidy is for a log that may be idle while the store grows.
func (f *files) tidy() {
	f.expire()
	if f.bytes.Load() > 0 && f.makeRoom(0) != nil {
		f.seal()
	}
}

func (f *files) removeOldest() {
	if len(f.sealed) == 0 {
		return
	}
	f.mu.Lock()
	oldest := f.sealed[0]
	f.sealed = f.sealed[1:]
	f.mu.Unlock()
	for _, pattern := range []string{indexPattern, eventsPattern} {
		if err := os.Remove(f.path(pattern, oldest.number)); !errors.Is(err, fs.ErrNotExist) {
			f.warn(err)
		}
	}
	f.bytes.Add(-oldest.bytes)
}

func (f *files) warn(err error) {
	if err != nil && time.Since(f.lastWarn) > warnEvery {
		f.lastWarn = time.Now()
		f.opts.Log.Warn("can't write the trace log; checking goes on, but explanations may lack events", "cause", err.Error())
	}
}
