package store

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/storage/cold"
	"rove.example/rove/internal/storage/pace"
)

const (
	// partsWaiting bounds what an import has been given and has not read.
	partsWaiting = 32
	// filesCost is about what its files and syncs take of a processor, however small it is.
	filesCost = 2 * time.Millisecond
	// It waits at most slowestStart for that time, since a young cluster has a thousand tiny copies to make.
	slowestStart = 10 * time.Millisecond
	// anyKey stands for a table's limit while that is not known.
	anyKey = "\xff"
)

// transfers is a store's running exports and imports.
type transfers struct {
	sync.WaitGroup
	// committing is held for reading from an import's last look at its context until its batch is in.
	// A checkpoint waits for that, so a table that was cleared after Cancel stays empty.
	committing sync.RWMutex
}

func (t *transfers) awaitCommits() {
	t.committing.Lock()
	defer t.committing.Unlock()
}

// importer is a disk.Import.
type importer struct {
	store  *Store
	spaces []disk.Space
	parts  chan []byte
	result chan error
	ctx    context.Context
	cancel context.CancelFunc
	size   atomic.Uint64

	// The caller's:
	in   partWriter
	over bool
	err  error

	// Its own goroutine's, until there is a result:
	part, unread []byte
	limits       [][]byte // just above each table's last key
	batch        *cold.Batch
	work         pace.Work
}

// Import implements disk.Disk.
func (s *Store) Import(spaces []disk.Space) disk.Import {
	m := &importer{store: s, spaces: spaces, parts: make(chan []byte, partsWaiting), result: make(chan error, 1), limits: make([][]byte, len(spaces))}
	m.ctx, m.cancel = context.WithCancel(s.closed)
	m.in = partWriter{newPart(), func(part []byte) { m.parts <- part }}
	for _, space := range spaces {
		t := s.cache.table(space)
		if t.limit != "" { // a damaged WAL has lost the record of an earlier import
			m.cancel()
		}
		t.limit = anyKey
	}
	s.transfers.Go(func() {
		err := m.run()
		if err != nil && m.ctx.Err() == nil && !errors.Is(err, disk.ErrBadRows) && !errors.Is(err, cold.ErrMergePutOff) {
			s.health.fail(fmt.Errorf("store a copy of a shard: %w", err))
		}
		cold.PauseIfPutOff(m.ctx, err)
		m.result <- err
		s.opts.Fetched()
	})
	return m
}

// Room implements disk.Import.
func (m *importer) Room() int { return max(0, partsWaiting-len(m.parts)-1) * partBytes }

// Write implements disk.Import.
func (m *importer) Write(some []byte, last bool) {
	if m.in.write(some); last {
		m.parts <- m.in.open
		close(m.parts)
	}
}

// Size implements disk.Import.
func (m *importer) Size() uint64 { return m.size.Load() }

// Cancel implements disk.Import.
func (m *importer) Cancel() { m.cancel() }

// Done implements disk.Import.
func (m *importer) Done() (bool, error) {
	if m.over || len(m.result) == 0 {
		return m.over, m.err
	}
	m.over, m.err = true, errors.Join(<-m.result, m.ctx.Err())
	if m.cancel(); m.err != nil {
		return true, m.err
	}
	m.store.scanner.Refresh()
	for i, space := range m.spaces {
		t := m.store.cache.table(space)
		t.limit, t.departures = string(m.limits[i]), t.departures+1
	}
	return true, nil
}

// Read gives the goroutine the stream.
func (m *importer) Read(b []byte) (int, error) {
	if len(m.unread) == 0 {
		if m.part != nil {
			freePart(m.part)
			if m.batch != nil {
				m.size.Store(m.batch.Size())
			}
			m.work.Rest(m.ctx, m.store.partDue())
		}
		if len(m.parts) == partsWaiting/2 { // the caller may be waiting for room
			m.store.opts.Fetched()
		}
		select {
		case m.part = <-m.parts:
		case <-m.ctx.Done():
			m.part = nil
		}
		m.work.Resume()
		if m.unread = m.part; m.part == nil {
			return 0, io.EOF
		}
	}
	n := copy(b, m.unread)
	m.unread = m.unread[n:]
	return n, nil
}

func (m *importer) run() error {
	m.work = m.store.budget.Begin()
	m.work.Prepay(m.ctx, filesCost, slowestStart)
	err := disk.ReadRows(bufio.NewReader(m), len(m.spaces), m.add)
	if err == nil && m.batch != nil {
		err = m.commit()
	}
	if m.batch != nil {
		err = errors.Join(err, m.batch.Abort())
	}
	return err
}

func (m *importer) add(table int, key, value []byte) error {
	if m.batch == nil {
		m.batch = m.store.cold.BeginBulk()
	}
	m.batch.Put(m.spaces[table], codec.View(key), value)
	m.limits[table] = append(append(m.limits[table][:0], key...), 0)
	return m.batch.Err()
}

func (m *importer) commit() (err error) {
	m.store.transfers.committing.RLock()
	defer m.store.transfers.committing.RUnlock()
	if err = m.ctx.Err(); err == nil {
		m.batch, err = nil, m.batch.Commit()
		m.store.wal.buildOn(m.store.cold.LastBatch())
	}
	return err
}
