package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/bell"
	"rove.example/rove/internal/disk"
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

// journal appends records to segments. One goroutine, the syncer, writes them.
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

func (j *journal) flush() {
	if j.flushed != j.position && j.running {
		j.flushed = j.position
		j.handOver(nil)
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
	j.workers.Go(func() {
		defer close(stop)
		s := syncer{journal: j, ready: ready, buf: make([]byte, maxFrameBytes)}
		if err := s.run(); err != nil {
			j.health.fail(fmt.Errorf("write the journal: %w", err))
		}
	})
	return nil
}

// syncer is the state of the goroutine that writes the journal.
type syncer struct {
	*journal
	ready <-chan *blockFile
	files []*blockFile // the segment at head, and its successor
	buf   []byte
}

func (s *syncer) run() error {
	defer func() {
		for _, f := range s.files {
			_ = f.Close() // all that matters was synced
		}
	}()
	var b batch
	var durable disk.Position
	for !b.final {
		if err := s.wake.Wait(); err != nil {
			return err
		}
		if cap(b.data) > max(2*maxFrameBytes, 4*min(len(b.data), 2*maxFrameBytes)) {
			b.data = nil // it grew for a burst
		}
		s.mu.Lock()
		b, s.pending = s.pending, batch{data: b.data[:0]}
		s.mu.Unlock()

		start := s.head.Load()
		for rest := b.data; len(rest) > 0; {
			n, err := s.write(frame{payload: rest, continues: len(rest) < len(b.data)})
			if err != nil {
				return err
			}
			rest = rest[n:]
		}
		if err := s.health.err(); err != nil {
			return err
		}
		s.unsynced.Add(-int64(len(b.data)))
		if b.records > 0 {
			durable += disk.Position(b.records)
			s.synced(durable)
		}
		if b.mark != nil {
			b.mark <- point{start, b.markAfter}
		}
	}
	// With an empty frame after it, damage to the last real one can't pass for a torn write.
	_, err := s.write(frame{})
	return err
}

// write writes and syncs as much of f's payload as one frame holds, and returns how much.
func (s *syncer) write(f frame) (int, error) {
	for len(s.files) < 2 {
		select {
		case file := <-s.ready:
			s.files = append(s.files, file)
		case <-s.health.failed:
			return 0, s.health.cause
		}
	}
	file, address := s.files[0], s.head.Load()
	offset := address % s.segments.size
	room := int(min(maxFrameBytes, s.segments.size-offset)) - frameHeaderBytes
	f.payload = f.payload[:min(room, len(f.payload))]
	blocks := f.encode(s.buf, address, s.salt)

	began := time.Now()
	if err := file.WriteBlocks(blocks, offset); err != nil {
		return 0, err
	}
	if err := file.sync(); err != nil {
		return 0, err
	}
	s.syncTime.Add(int64(time.Since(began)))
	s.syncs.Add(1)
	s.written.Add(uint64(len(blocks)))

	if s.head.Add(int64(len(blocks)))%s.segments.size == 0 {
		s.files = s.files[1:]
		return len(f.payload), file.Close()
	}
	return len(f.payload), nil
}
