package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/sys/bell"
)

// stagedBytes is how many bytes of records gather before they are handed to the syncer.
const stagedBytes = 8 << 10

// point is a place between two journal records: skip records after the frame at address.
type point struct{ address, skip int64 }

// batch is the records that one group commit takes.
type batch struct {
	data    []byte
	records int64
	// mark, if set, wants to know the point after the first markAfter records.
	mark      chan<- point
	markAfter int64
	final     bool
}

// journal appends records to segments. Its syncer writes them, on its own goroutine or a borrowed one.
type journal struct {
	segments *segments
	salt     uint32
	start    point // where replay begins
	synced   func(disk.Position)
	health   *health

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

func openJournal(dir directory, m marker, o Options, h *health) (*journal, error) {
	j := &journal{
		segments: &segments{dir: dir, size: o.segmentBytes, spare: int(o.JournalBytes/o.segmentBytes) + 4},
		salt:     m.salt, start: m.replayFrom, synced: o.Synced, health: h,
	}
	return j, j.segments.check(m.replayFrom.address / o.segmentBytes)
}

func (j *journal) append(record []byte) disk.Position {
	j.position++
	switch {
	case !j.running:
		j.health.fail(errors.New("the journal was written before it was replayed, or after it was closed"))
	case len(record) > MaxRecordBytes:
		j.health.fail(fmt.Errorf("a journal record has %d bytes, and the limit is %d", len(record), MaxRecordBytes))
	default:
		j.staged = binary.LittleEndian.AppendUint32(j.staged, uint32(len(record)))
		if j.stagedRecords++; len(j.staged)+len(record) >= stagedBytes {
			j.handOver(record)
		} else {
			j.staged = append(j.staged, record...)
		}
	}
	return j.position
}

// handOver moves the staged records, and the rest of the last one, to where the syncer takes them.
func (j *journal) handOver(rest []byte) {
	size := len(j.staged) + len(rest)
	j.unsynced.Add(int64(size))
	j.mu.Lock()
	j.pending.data = append(append(slices.Grow(j.pending.data, size+size/8), j.staged...), rest...)
	j.pending.records += j.stagedRecords
	j.mu.Unlock()
	j.staged, j.stagedRecords = j.staged[:0], 0
}

// gather reports whether there were new records to hand over.
func (j *journal) gather() bool {
	if j.flushed == j.position || !j.running {
		return false
	}
	j.flushed = j.position
	j.handOver(nil)
	return true
}

func (j *journal) flush() {
	if j.gather() {
		j.wake.Ring()
	}
}

// mark delivers the point after the last record appended, once that record is synced.
func (j *journal) mark() <-chan point {
	mark := make(chan point, 1)
	j.handOver(nil)
	j.mu.Lock()
	j.pending.mark, j.pending.markAfter = mark, j.pending.records
	j.mu.Unlock()
	j.wake.Ring()
	return mark
}

// release lets the segments before p be reused.
func (j *journal) release(p point) { j.segments.needed.Store(p.address / j.segments.size) }

func (j *journal) close() {
	if !j.running {
		return
	}
	j.running = false
	j.handOver(nil)
	j.mu.Lock()
	j.pending.final = true
	j.mu.Unlock()
	j.wake.Ring()
	j.workers.Wait()
	_ = j.wake.Close() // it holds no data
}

// run starts the goroutines that write from head on.
func (j *journal) run(head int64) (err error) {
	if j.wake, err = bell.NewBlocking(); err != nil {
		return err
	}
	j.running = true
	j.head.Store(head)
	ready, stop := make(chan *blockFile), make(chan struct{})
	j.workers.Go(func() {
		if err := j.segments.supply(head/j.segments.size, ready, stop); err != nil {
			j.health.fail(fmt.Errorf("prepare a journal segment: %w", err))
		}
	})
	j.syncer = &syncer{journal: j, ready: ready, buf: make([]byte, maxFrameBytes)}
	j.workers.Go(func() {
		defer close(stop)
		j.syncer.run()
	})
	return nil
}
