package tracelog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/sys/blockio"
)

// Every event that a log is given gets the next number, even if it is dropped. The invariant is that a reader of the tail
// gets each of them, or else a span with its time: however an event is lost, the numbers that the reader sees skip.

const (
	// originFile has the number before the first, which is drawn so that no other disk's log goes on from this one's.
	// numberFile has the last while the log is not in use. After a crash the numbers go on from anywhere.
	originFile, numberFile = "origin", "number"
	// A call of Tail stops once it has picked or read so many bytes of records.
	tailBytes, tailReadBytes = 1 << 20, 16 << 20
)

// readNumbers returns the origin and the last number of the log in dir, which it makes if there is none.
func readNumbers(dir string) (origin, last uint32, err error) {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return readNumber(dir, originFile), readNumber(dir, numberFile), nil
	}
	origin = rand.Uint32()
	if err = os.MkdirAll(dir, 0o700); err == nil {
		_ = errors.Join(saveNumber(dir, originFile, origin), saveNumber(dir, numberFile, origin)) // without them, a reader only fears a loss
	}
	return origin, origin, err
}

// use is due before the first event. Until then, a crash loses nothing.
func (l *Log) use() error {
	if err := os.Remove(filepath.Join(l.files.dir, numberFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	dir, err := os.Open(l.files.dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// readNumber draws one if the file has none.
func readNumber(dir, name string) uint32 {
	text, _ := os.ReadFile(filepath.Join(dir, name)) // an error leaves nothing to parse
	if number, err := strconv.ParseUint(string(text), 10, 32); err == nil {
		return uint32(number)
	}
	return rand.Uint32()
}

func saveNumber(dir, name string, number uint32) error {
	return os.WriteFile(filepath.Join(dir, name), fmt.Appendf(nil, "%d", number), 0o600)
}

// written is the log at a time when each event up to a number was in its segments, or lost.
type written struct {
	segments []segment // the last is active
	number   uint32
	at       time.Time
}

// flush returns once all earlier events are written.
func (l *Log) flush() (written, error) {
	done, timeout := make(chan written, 1), time.After(diskTimeout)
	select {
	case l.flushes <- done:
		select {
		case w := <-done:
			return w, nil
		case <-timeout:
		}
	case <-l.stopped:
		return written{}, fs.ErrClosed
	case <-timeout:
	}
	return written{}, fmt.Errorf("the disk did not answer in %v", diskTimeout)
}

// tail is the state of one call of Tail.
type tail struct {
	*files
	place   *schema.TracePlace
	page    *schema.TracePage
	wanted  func(entity, key string) bool
	room    int // for records that are picked
	read    int
	item    item
	records []byte
}

// Tail adds to a page the wanted events that follow a place, which it moves.
func (l *Log) Tail(place *schema.TracePlace, wanted func(entity, key string) bool, page *schema.TracePage) error {
	w, err := l.flush()
	if err != nil {
		return err
	}
	t := tail{files: l.files, place: place, page: page, wanted: wanted, room: tailBytes}
	active := w.segments[len(w.segments)-1]
	if place.UnixNano == 0 {
		place.Number = l.origin
	}
	if place.Segment > active.number {
		place.Segment, place.Offset = 0, 0
	}
	for _, s := range w.segments {
		if s.number < place.Segment {
			continue
		}
		if s.number > place.Segment {
			place.Segment, place.Offset = s.number, 0
		}
		if err := t.readSegment(s); err != nil && !errors.Is(err, fs.ErrNotExist) { // it may have expired just now
			return err
		}
		if t.isFull() {
			page.More = true
			return nil
		}
	}
	t.reach(w.number, w.number, w.at.UnixNano())
	return nil
}

func (t *tail) isFull() bool { return t.room <= 0 || t.read >= tailReadBytes }

// reach moves the place to a number, which is a loss unless it was at another.
func (t *tail) reach(from, to uint32, unixNano int64) {
	if t.place.Number != from {
		t.page.Lose(t.place.UnixNano, unixNano)
	}
	t.place.Number, t.place.UnixNano = to, unixNano
}

func (t *tail) readSegment(s segment) error {
	if t.place.Offset >= s.bytes {
		return nil
	}
	file, err := os.Open(t.path(eventsPattern, s.number))
	if err != nil {
		return err
	}
	defer file.Close()
	for t.place.Offset < s.bytes && !t.isFull() {
		if t.item, err = readItem(t.item, file, t.place.Offset); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if t.place.Offset += int64(len(t.item)); len(t.item) == 0 {
			t.place.Offset = int64(blockio.RoundUp(int(t.place.Offset) + lengthBytes))
		}
		t.records = t.item.unpackInto(t.records)
		t.read += len(t.records)
		for _, r := range split[record](t.records) {
			t.reach(r.number()-1, r.number(), r.time().UnixNano())
			head := codec.NewReader(r[headerBytes+1:]) // after the flags
			if t.wanted(head.View(), head.View()) {
				t.page.Events, t.room = codec.Bytes(t.page.Events, r[timeOffset:]), t.room-len(r)
			}
		}
	}
	return nil
}

// Tail returns the page that follows a cursor in both parts.
func (s *Split) Tail(cursor schema.TraceCursor, wanted func(entity, key string) bool) (page schema.TracePage, err error) {
	page.Punctual = s.punctual.since(cursor[0].UnixNano - int64(schema.UsualHold))
	for i, l := range []*Log{s.usual, s.brief} {
		if err := l.Tail(&cursor[i], wanted, &page); err != nil {
			return page, fmt.Errorf("read the trace log: %w", err)
		}
	}
	now := time.Now()
	page.Cursor, page.UnixNano = cursor, now.UnixNano()
	if clock := s.usual.clock.Load(); clock != nil && !now.After(clock.SureUntil) {
		page.Clock = clock.read(now)
	}
	return page, nil
}
