package core

import (
	"time"

	"rove.example/rove/internal/disk"
)

// stalledAfter is how long a sync may take before the node asks to be evicted.
const stalledAfter = 500 * time.Millisecond

// watchedDisk notices when the journal has stopped making progress.
type watchedDisk struct {
	disk.Disk
	now             *time.Duration
	written, synced disk.Position
	waitingSince    time.Duration
}

// Journal implements disk.Disk.
func (d *watchedDisk) Journal(parts ...[]byte) disk.Position {
	if d.written == d.synced {
		d.waitingSince = *d.now
	}
	d.written = d.Disk.Journal(parts...)
	return d.written
}

func (d *watchedDisk) noteSynced(through disk.Position) { d.synced, d.waitingSince = through, *d.now }

func (d *watchedDisk) stalled() bool {
	return d.written > d.synced && *d.now-d.waitingSince >= stalledAfter
}
