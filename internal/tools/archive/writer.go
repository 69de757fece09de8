package archive

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/tools/durable"
)

const (
	gzipLevel = 5
	// A file is split after at least minSplitBytes, and a splitShare of its length so far.
	minSplitBytes, splitShare = 64 << 10, 64
)

// writer appends to the newest hour. A commit ends a gzip member in each file, syncs them, and then replaces the summary,
// which has the cursors too. So after a crash, the files and the cursors go back to the same commit.
type writer struct {
	*hour
	dir  string
	open map[stream]*appender
	seen *seen
	// saved is the text of the last summary.
	saved []byte
}

type appender struct {
	file  *os.File
	zip   *gzip.Writer
	out   *bufio.Writer
	lines int64 // since the last commit
}

// openWriter goes on with a part's last hour. If the directory lacks that, it is known, which has only a Family, Part and Entity for the first.
func openWriter(dir string, known *hour, now time.Time) (w *writer, err error) {
	part, entity := known.Part, known.Entity
	w = &writer{dir: dir, open: map[stream]*appender{}}
	if w.hour, err = lastHour(dir, part); err != nil {
		return nil, err
	}
	last := cmp.Or(w.hour, known)
	if moved := lastBelow(dir, last, later(last.Start, known.Start)); moved != nil && moved.Entity == entity {
		known = moved
	}
	switch {
	case w.hour == nil, w.Start.Before(known.Start):
		known.removeStrays(dir)
		w.hour = new(*known)
		w.Format, w.ID, w.Part.Of = format, cmp.Or(w.ID, rand.Uint64()), part.Count()
		w.nextHour(now)
	case w.Entity != entity:
		return nil, fmt.Errorf("%s was begun with --entity %q: use another directory for %q", dir, w.Entity, entity)
	default:
		whole, err := w.cutBack()
		if err != nil {
			return nil, diskError{err}
		}
		if !whole { // a reader finds the damage by the counts of lines
			w.nextHour(now)
		}
	}
	if w.seen, err = openSeen(filepath.Join(dir, ".seen."+partName(part)), &w.Resume.Seen); err != nil {
		return nil, diskError{err}
	}
	if err := w.save(); err != nil { // so that no file is without its summary
		return nil, diskError{err}
	}
	return w, w.commit(now)
}

// diskError is a failure to write, which may pass.
type diskError struct{ error }

func (e diskError) Unwrap() error { return e.error }

func lastHour(dir string, part cluster.Part) (*hour, error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, file := range slices.Backward(files) {
		switch match := fileName.FindStringSubmatch(file.Name()); {
		case match == nil:
		case !strings.HasSuffix(match[2], fmt.Sprintf("of%d", part.Count())):
			return nil, fmt.Errorf("%s has the files of part %s: use another directory for part %s", dir, strings.Replace(match[2], "of", "/", 1), part)
		case match[2] == partName(part) && match[3] == "json":
			return readHour(filepath.Join(dir, match[1]))
		}
	}
	return nil, nil
}

// cutBack removes what the last commit does not count, and reports whether all that it counts is there.
func (w *writer) cutBack() (whole bool, err error) {
	whole = true
	for _, s := range streams {
		_, err := os.Stat(w.path(s))
		switch x := w.Files[s]; {
		case errors.Is(err, fs.ErrNotExist):
			whole, err = whole && x == nil, nil
		case err != nil:
		case x == nil:
			err = os.Remove(w.path(s))
		case !x.fits(w.path(s)):
			whole = false
		default:
			err = os.Truncate(w.path(s), x.Bytes)
		}
		if err != nil {
			return false, err
		}
	}
	return whole, nil
}

func (w *writer) nextHour(now time.Time) {
	w.closeFiles()
	w.Previous, w.Start = w.Start, later(now.UTC().Truncate(time.Second), w.Start.Add(time.Second))
	w.stem = filepath.Join(w.dir, w.name())
	w.Earliest, w.Latest, w.Gaps, w.Breaks, w.Clock, w.Files, w.Marks = time.Time{}, time.Time{}, []Gap{}, nil, nil, map[stream]*extent{}, 0
	w.Retentions = w.Resume.Retentions
}

// write appends one line.
func (w *writer) write(s stream, line []byte) error {
	a := w.open[s]
	if a == nil {
		flag := os.O_RDWR | os.O_APPEND
		if w.Files[s] == nil { // any other has been moved away
			flag |= os.O_CREATE
		}
		file, err := os.OpenFile(w.path(s), flag, 0o600)
		if err != nil {
			return diskError{err}
		}
		zip, _ := gzip.NewWriterLevel(file, gzipLevel) // which is a valid level
		a = &appender{file: file, zip: zip, out: bufio.NewWriterSize(zip, 64<<10)}
		w.open[s] = a
	}
	a.lines++
	if _, err := a.out.Write(line); err != nil {
		return diskError{err}
	}
	return nil
}

// commit makes all that was written part of the archive, and begins the next hour if it is time.
func (w *writer) commit(now time.Time) error {
	err := w.inPlace()
	if err == nil {
		err = w.seen.sync()
	}
	for s, a := range w.open {
		if err == nil && a.lines > 0 {
			err = w.endMember(s, a)
		}
	}
	if err == nil {
		err = w.save()
	}
	if err == nil && now.Truncate(time.Hour).After(w.Start) {
		w.nextHour(now)
		err = w.save()
	}
	if err != nil {
		return diskError{err}
	}
	w.seen.tidy()
	return nil
}

// inPlace fails if one of the hour's files has been moved, unpacked or replaced, since nobody would find what it is given.
func (w *writer) inPlace() error {
	if _, err := os.Stat(w.stem + ".json"); err != nil {
		return err
	}
	for s, a := range w.open {
		named, err := os.Stat(w.path(s))
		if opened, _ := a.file.Stat(); err != nil || !os.SameFile(named, opened) || w.Files[s] != nil && !w.Files[s].fits(w.path(s)) {
			return fmt.Errorf("%s has been moved or changed", w.path(s))
		}
	}
	return nil
}

func (w *writer) endMember(s stream, a *appender) error {
	err := errors.Join(a.out.Flush(), a.zip.Close(), a.file.Sync())
	size, seekErr := a.file.Seek(0, io.SeekEnd)
	if w.Files[s] == nil {
		w.Files[s] = &extent{}
	}
	x, last := w.Files[s], int64(0)
	if len(x.Splits) > 0 {
		last = x.Splits[len(x.Splits)-1]
	}
	if x.Bytes-last >= max(minSplitBytes, size/splitShare) {
		x.Splits = append(x.Splits, x.Bytes)
	}
	trailer, readErr := trailerOf(a.file, size)
	x.Lines, x.Bytes, x.Trailer, a.lines = x.Lines+a.lines, size, trailer, 0
	a.zip.Reset(a.file)
	return errors.Join(err, seekErr, readErr)
}

func (w *writer) save() error {
	text, err := json.Marshal(w.hour)
	if err == nil {
		err = durable.Replace(w.stem+".json", append(text, '\n'))
	}
	if err == nil {
		w.saved, err = text, durable.SyncDir(w.dir)
	}
	return err
}

// close returns the last summary that was saved, if any.
func (w *writer) close() (last *hour) {
	w.closeFiles()
	w.removeStrays(w.dir)
	_ = json.Unmarshal(w.saved, &last) // which it has encoded
	return last
}

func (w *writer) closeFiles() {
	for _, a := range w.open {
		a.file.Close()
	}
	clear(w.open)
}
