package store

import (
	"sync/atomic"
	"time"

	"rove.example/rove/internal/sys/thread"
)

const (
	// copiesOverAfter is how long no part of a copy has passed when they count as over.
	copiesOverAfter = 10 * time.Second
	// An import's files and syncs cost about as much as partsForFiles, however small it is.
	partsForFiles = 8
)

// aside says which work all but stops where cores are short. Events go first, then copies, and then merges, whose delay costs only room.
type aside struct {
	copies, merges atomic.Bool
	copied         atomic.Bool // since the last call of set
	copyingUntil   time.Time
}

// StandAside says whether the events need every core to catch up. It is due in each tick.
func (s *Store) StandAside(needed bool) { s.aside.set(needed, time.Now()) }

func (a *aside) set(needed bool, now time.Time) {
	if a.copied.Swap(false) {
		a.copyingUntil = now.Add(copiesOverAfter)
	}
	a.copies.Store(needed)
	a.merges.Store(needed || a.merges.Load() && now.Before(a.copyingUntil))
}

func (a *aside) beforeImport() {
	a.copied.Store(true)
	for i := 0; i < partsForFiles && a.copies.Load(); i++ {
		a.afterPart()
	}
}

// afterPart is for both ends of a copy.
func (a *aside) afterPart() {
	a.copied.Store(true)
	thread.GiveWay(a.copies.Load())
}
