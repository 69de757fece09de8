package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/sys/bell"
)

// stagedBytes is how many bytes of records gather before they are handed to the syncer.
const stagedBytes = 8 << 10

// point is a place between two WAL records: skip records after the frame at address.
type point struct{ address, skip int64 }

// batch is the records that one group commit takes.
type batch struct {
	data    []byte
	records int64
	stamp   uint64 // comes before them, unless it is 0
	// mark, if set, wants to know the point after the first markAfter records.
	mark      chan<- point
	markAfter int64
	final     bool
}

// wal appends records to segments. Its syncer writes them, on its own goroutine or a borrowed one.
type wal struct {
	segments *segments
	salt     uint32
	start    point // where replay begins
	synced   func(disk.Position)
	health   *health
	log      *slog.Logger

	position disk.Position // of the last record appended
	flushed  disk.Position
	running  bool
	wake     *bell.Bell
	syncer   *syncer
	workers  sync.WaitGroup

	// Records gather here first, which needs no lock and stays in the processor's cache.
	staged        []byte
	stagedRecords int64

	mu      sync.Mutex
	pending batch

	unsynced, syncTime atomic.Int64
	syncs, written     atomic.Uint64
	head               atomic.Int64 // the address of the next frame
}

func openWAL(dir directory, m marker, o Options, h *health) (*wal, error) {
	w := &wal{
		segments: &segments{dir: dir, size: o.segmentBytes, spare: int(o.WALBytes/o.segmentBytes) + 4},
		salt:     m.salt, start: m.replayFrom, synced: o.Synced, health: h, log: o.Log,
	}
	return w, w.segments.check(m.replayFrom.address / o.segmentBytes)
}

func (w *wal) append(record []byte) disk.Position {
	w.position++
	switch {
	case !w.running:
		w.health.fail(errors.New("the WAL was written before it was replayed, or after it was closed"))
	case len(record) > MaxRecordBytes:
		w.health.fail(fmt.Errorf("a WAL record has %d bytes, and the limit is %d", len(record), MaxRecordBytes))
	default:
		w.staged = binary.LittleEndian.AppendUint32(w.staged, uint32(len(record)))
		w.stagedRecords++
		if len(w.staged)+len(record) >= stagedBytes {
			w.handOver(record)
		} else {
			w.staged = append(w.staged, record...)
		}
	}
	return w.position
}

// handOver moves the staged records, and the rest of the last one, to where the syncer takes them.
func (w *wal) handOver(rest []byte) {
	size := len(w.staged) + len(rest)
	w.unsynced.Add(int64(size))
	w.mu.Lock()
	w.pending.data = append(append(slices.Grow(w.pending.data, size+size/8), w.staged...), rest...)
	w.pending.records += w.stagedRecords
	w.mu.Unlock()
	w.staged, w.stagedRecords = w.staged[:0], 0
}

// gather reports whether there were new records to hand over.
func (w *wal) gather() bool {
	if w.flushed == w.position || !w.running {
		return false
	}
	w.flushed = w.position
	w.handOver(nil)
	return true
}

func (w *wal) flush() {
	if w.gather() {
		w.wake.Ring()
	}
}

// mark delivers the point after the last record appended, once that record is synced.
func (w *wal) mark() <-chan point {
	mark := make(chan point, 1)
	w.handOver(nil)
	w.mu.Lock()
	w.pending.mark, w.pending.markAfter = mark, w.pending.records
	w.mu.Unlock()
	w.wake.Ring()
	return mark
}

// release lets the segments before p be reused.
func (w *wal) release(p point) { w.segments.needed.Store(p.address / w.segments.size) }

func (w *wal) close() {
	if !w.running {
		return
	}
	w.running = false
	w.handOver(nil)
	w.mu.Lock()
	w.pending.final = true
	w.mu.Unlock()
	w.wake.Ring()
	w.workers.Wait()
}

// run starts the goroutines that write from head on.
func (w *wal) run(head int64) {
	w.wake, w.running = bell.New(), true
	w.head.Store(head)
	w.segments.handOutFrom(head / w.segments.size)
	ready, stop := make(chan *blockFile), make(chan struct{})
	w.workers.Go(func() {
		if err := w.segments.supply(head/w.segments.size, ready, stop); err != nil {
			w.health.fail(fmt.Errorf("prepare a WAL segment: %w", err))
		}
	})
	w.syncer = &syncer{wal: w, ready: ready, buf: make([]byte, maxFrameBytes)}
	w.syncer.rest = time.AfterFunc(time.Hour, w.syncer.vouch)
	w.workers.Go(func() {
		defer close(stop)
		w.syncer.run()
	})
}
