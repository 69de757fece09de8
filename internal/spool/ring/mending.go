package ring

import (
	"net"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A writer looks at its files once in mendEvery at most, and tries to make them once in makeEvery.
	mendEvery, makeEvery = 250 * time.Millisecond, time.Second
	// copyRounds bounds how often a new file catches up with the appends before it holds them up.
	copyRounds = 4
)

// home is what a writer needs to make its files, at its start and whenever it has none.
type home struct {
	id      Identity
	stem    func() (string, error) // is empty for a ring that is to be in memory
	slots   int
	lineTo  func(*net.UnixConn)
	offered chan net.Conn // nil unless the writer wants its drainers' connections
	mendAt  atomic.Int64
}

// Mend makes the ring's files or its socket if it has none, or something has deleted them.
func (w *Writer) Mend() {
	now := Now()
	if int64(now) < w.home.mendAt.Load() {
		return
	}
	w.home.mendAt.Store(int64(now + mendEvery))
	w.mending.Lock()
	defer w.mending.Unlock()
	if w.closed {
		return
	}
	if w.lacksFile() && w.makeFiles() != nil {
		w.home.mendAt.Store(int64(now + makeEvery))
	}
	if w.files != nil {
		w.files.mend()
	}
}

// lacksFile needs mending.
func (w *Writer) lacksFile() bool { return w.files == nil || w.files.removed() }

// makeFiles moves the ring to new files. The caller holds mending, so no block is freed meanwhile, and those that are full don't change.
func (w *Writer) makeFiles() error {
	stem, err := w.home.stem()
	if stem == "" {
		return err
	}
	old := w.files
	f, err := createFiles(&w.home, stem)
	if err != nil {
		return err
	}
	var moved []block
	move := func(blocks []block) {
		for _, b := range blocks {
			if slot := f.grow(); slot != nil {
				copy(slot, b.slot)
				b = block{slot: slot}
			} else if !b.inMemory {
				b = block{slices.Clone(b.slot), true}
			}
			moved = append(moved, b)
		}
	}
	for range copyRounds {
		w.mu.Lock()
		full := slices.Clone(w.blocks[len(moved) : w.tail.Load()/blockBytes-w.first])
		w.mu.Unlock()
		move(full)
	}
	if w.hasProgress {
		copy(f.mapped[pumpedAt:], new(w.progress.Encode())[:])
	}

	w.mu.Lock()
	w.growing.Lock()
	move(w.blocks[len(moved):])
	w.files, w.spare, w.fresh, w.inMemory = f, nil, nil, 0
	w.hasFresh.Store(false)
	for i, b := range moved {
		if w.blocks[i] = b; b.inMemory {
			w.countInMemory(1)
		}
	}
	copy(f.mapped[unreportedAt:], w.unreported)
	w.growing.Unlock()
	w.mu.Unlock()

	err = f.publish()
	if old != nil {
		old.mapped[inMemoryAt] = 1 // a drainer that still has it must not take it for the whole ring
		old.close(old.stem != stem)
	}
	return err
}
