// Package tracelog keeps the raw events that a node has stored or may have, so that a user can
// see one key's events later, and an archiver can follow its [Log.Tail].
//
// The log is an aid, not a promise: it is never synced, it drops events rather
// than wait for the disk, and its oldest files go when it is too big or too old, or the disk is short of room.
// The events of keys that deserve a look are [Log.Sift]ed out before that.
package tracelog

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/alarm"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/sys/blockio"
)

const (
	// A buffer is written once it holds fullBytes, which leaves room for one more ordinary event.
	bufferBytes = blockio.TrickleBytes
	fullBytes   = bufferBytes - 8<<10
	// maxWaitingBytes may wait for the disk. Past that, events are dropped.
	maxWaitingBytes = 8 << 20
	spareBuffers    = 4
	// flushEvery bounds what a killed process loses.
	flushEvery = 500 * time.Millisecond
	// diskTimeout is how long Find and Close wait for a slow disk.
	diskTimeout = 2 * time.Second
)

// Options configures a Log.
type Options struct {
	// MaxBytes bounds the files: 512 MiB unless set, and at least 1 MiB.
	MaxBytes int64
	// Retain is how long events are kept. Unless it is set, none goes for its age before SetRetain.
	Retain time.Duration
	Log    *slog.Logger

	usage func(dir string) (vfs.DiskUsage, error) // of the real disk unless set
	wrote func(bytes int64)                       // is told the size of the files after each write
}

// Entry is one event, and when this node logged it.
type Entry struct {
	Event event.Event
	At    time.Time

	unanswered bool
}

// Stats counts a Log's work since it was opened.
type Stats struct {
	Appended uint64 // events given to Append
	Dropped  uint64 // those among them that a slow or failing disk lost
	Bytes    int64  // now on disk
}

// Log is a node's trace log. It is safe for concurrent use.
type Log struct {
	files  *files
	origin uint32
	clock  atomic.Pointer[Clock]

	mu           sync.Mutex
	filling      []byte
	full, spare  [][]byte
	waitingBytes int
	number       uint32 // of the last event
	closed       bool

	wake    chan struct{}
	crowded chan struct{} // wakes Sift
	keeps   chan sifted
	flushes chan chan written // each is answered once all earlier events are written
	stop    chan struct{}
	stopped chan struct{}

	appended, dropped atomic.Uint64
}

// Open opens the log in dir, or makes one there.
func Open(dir string, o Options) (*Log, error) {
	o.MaxBytes = max(1<<20, cmp.Or(o.MaxBytes, 512<<20))
	o.Retain = cmp.Or(o.Retain, math.MaxInt64)
	if o.usage == nil {
		o.usage = vfs.Default.GetDiskUsage
	}
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	var f *files
	origin, number, err := readNumbers(dir)
	if err == nil {
		f, err = openFiles(dir, o)
	}
	if err == nil {
		o.MaxBytes /= 2
		f.kept, err = openFiles(filepath.Join(dir, "kept"), o)
	}
	if err != nil {
		return nil, fmt.Errorf("open the trace log in %s: %w", dir, err)
	}
	l := &Log{
		files: f, origin: origin, number: number, wake: make(chan struct{}, 1), flushes: make(chan chan written),
		crowded: make(chan struct{}, 1), keeps: make(chan sifted),
		stop: make(chan struct{}), stopped: make(chan struct{}),
	}
	go l.run()
	return l, nil
}

// SetRetain replaces Options.Retain.
func (l *Log) SetRetain(retain time.Duration) {
	l.files.retain.Store(int64(retain))
	l.files.kept.retain.Store(int64(retain))
}

// Append copies events into the log. It never waits for the disk.
func (l *Log) Append(events []request.Folded) {
	l.appended.Add(uint64(len(events)))
	now := time.Now()
	stamps := newStamper(l.clock.Load(), now)
	l.mu.Lock()
	defer l.mu.Unlock()
	first := l.number + 1
	l.number += uint32(len(events))
	for i := range events {
		if l.waitingBytes >= maxWaitingBytes || l.closed {
			l.dropped.Add(uint64(len(events) - i))
			return
		}
		if l.filling == nil {
			l.filling = l.emptyBuffer()
		}
		l.filling = appendRecord(l.filling, events[i].Event, first+uint32(i), now.UnixNano(), stamps.of(&events[i]))
		if len(l.filling) >= fullBytes {
			l.handOver()
			nudge(l.wake)
		}
	}
}

func nudge(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// reserve leaves so many of MaxBytes to another log.
func (l *Log) reserve(bytes int64) {
	if l.files.reserved.Swap(bytes) < bytes {
		nudge(l.wake)
	}
}

func (l *Log) tellSize() {
	if wrote := l.files.opts.wrote; wrote != nil {
		wrote(l.Stats().Bytes)
	}
}

func (l *Log) emptyBuffer() []byte {
	last := len(l.spare) - 1
	if last < 0 {
		return make([]byte, 0, bufferBytes)
	}
	buf := l.spare[last]
	l.spare = l.spare[:last]
	return buf
}

func (l *Log) handOver() {
	if l.filling != nil {
		l.waitingBytes += cap(l.filling)
		l.full, l.filling = append(l.full, l.filling), nil
	}
}

// run is the one goroutine that writes.
func (l *Log) run() {
	defer close(l.stopped)
	tick := time.NewTimer(alarm.Together(flushEvery))
	defer tick.Stop()
	for {
		select {
		case <-l.wake:
			active := l.files.active.number
			l.write(false)
			if l.files.expire(); l.files.active.number != active {
				nudge(l.crowded)
			}
		case s := <-l.keeps:
			l.files.kept.keep(s)
			l.files.expire()
		case <-tick.C:
			tick.Reset(alarm.Together(flushEvery))
			l.write(true)
			l.files.tidy()
			l.files.kept.tidy()
			l.tellSize()
			if _, due := l.files.nextToGo(0); due {
				nudge(l.crowded)
			}
		case done := <-l.flushes:
			at := time.Now()
			number := l.write(true)
			done <- written{append(slices.Clone(l.files.sealed), l.files.active), number, at}
		case <-l.stop:
			l.files.warn(saveNumber(l.files.dir, numberFile, l.write(true)))
			l.files.warn(l.saveWatermark())
			l.files.seal()
			l.files.kept.seal()
			return
		}
	}
}

// write writes the full buffers, and the one being filled if all is set. It then returns the number of their last event.
func (l *Log) write(all bool) (number uint32) {
	l.mu.Lock()
	if all {
		l.handOver()
	}
	full, number := l.full, l.number
	l.full = nil
	l.mu.Unlock()
	for _, buf := range full {
		l.dropped.Add(uint64(l.files.write(buf, time.Now())))
		l.tellSize()
		l.mu.Lock()
		l.waitingBytes -= cap(buf)
		if cap(buf) == bufferBytes && len(l.spare) < spareBuffers {
			l.spare = append(l.spare, buf[:0])
		}
		l.mu.Unlock()
	}
	return number
}

// Find returns the events of one key that the log still has, oldest first, with
// any repeats. Their digests are not set. If they take over 64 MiB, it returns the newest.
func (l *Log) Find(entity, key string) ([]Entry, error) {
	_, _ = l.flush() // a stuck disk may still have the earlier events
	// An event that leaves the first files during the search is in the second by then.
	entries, err := l.files.find(entity, key)
	kept, keptErr := l.files.kept.find(entity, key)
	if err := errors.Join(err, keptErr); err != nil {
		return nil, fmt.Errorf("search the trace log: %w", err)
	}
	entries = append(entries, withoutOriginals(kept, entries)...)
	slices.Reverse(entries)
	slices.SortStableFunc(entries, byTime)
	return withoutAnswered(entries), nil
}

// withoutAnswered leaves out the record of a slow commit, once there is one of its end.
func withoutAnswered(entries []Entry) []Entry {
	answered := map[event.ID]bool{}
	for i := range entries {
		if e := &entries[i]; !e.unanswered && e.Event.Type != event.AnswerType {
			answered[e.Event.ID] = true
		}
	}
	return slices.DeleteFunc(entries, func(e Entry) bool { return e.unanswered && answered[e.Event.ID] })
}

func byTime(a, b Entry) int { return a.At.Compare(b.At) }

// withoutOriginals leaves the copies whose originals are gone, each once. A restart sifts some segments again.
func withoutOriginals(copies, originals []Entry) []Entry {
	type arrival struct {
		id event.ID
		at int64
	}
	seen := map[arrival]bool{}
	for i := range originals {
		seen[arrival{originals[i].Event.ID, originals[i].At.UnixNano()}] = true
	}
	return slices.DeleteFunc(copies, func(e Entry) bool {
		a := arrival{e.Event.ID, e.At.UnixNano()}
		was := seen[a]
		seen[a] = true
		return was
	})
}

// Stats returns the counters.
func (l *Log) Stats() Stats {
	return Stats{l.appended.Load(), l.dropped.Load(), l.files.bytes.Load() + l.files.kept.bytes.Load()}
}

// Close writes what is waiting, unless the disk is stuck. Later events are dropped.
func (l *Log) Close() error {
	l.mu.Lock()
	if !l.closed {
		l.closed = true
		close(l.stop)
	}
	l.mu.Unlock()
	select {
	case <-l.stopped:
		return nil
	case <-time.After(diskTimeout):
		return fmt.Errorf("close the trace log: the disk did not answer in %v", diskTimeout)
	}
}
