package core

import (
	"bytes"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/protocol/control"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/watermark"
)

const (
	// ownSpace holds the node's own values, each under the kind of its WAL record.
	ownSpace disk.Space = 0
	// stalledAfter is how long a sync may take before the node asks to be evicted.
	stalledAfter = 500 * time.Millisecond
	// Cluster time is saved this often while there are other writes, and while there are none.
	// The idle writes also show within seconds that a disk hangs.
	busyClock, idleClock = 500 * time.Millisecond, control.ClockLag - 500*time.Millisecond
	// probeClock applies to a node that waits for seats. It writes nothing else, and must not get them with a disk that hangs.
	probeClock = 100 * time.Millisecond
)

// The kinds of the records that hold the node's own values. Their numbers are stored.
const (
	recordControlState = 39
	recordClock        = 40
	// These two have a hash, and the first a text of the rules. In the table, that follows one byte, under the kind and the hash.
	recordText, recordNoText = 41, 42
	// From here on there is one for each watermark.Value. The first needs format 6, and the others format 7.
	recordSenders = 43
	lastOwnRecord = recordSenders + byte(watermark.Values) - 1
)

// nodeDisk keeps the node's own values, and notices when the WAL stops making progress.
type nodeDisk struct {
	disk.Disk
	now             *time.Duration
	gather          func() // the tables are those of the first lane too
	written, synced disk.Position
	waitingSince    time.Duration

	clock   time.Duration // as last saved
	clockAt disk.Position
}

// AppendWAL implements disk.Disk.
func (d *nodeDisk) AppendWAL(record []byte) disk.Position {
	if d.written == d.synced {
		d.waitingSince = *d.now
	}
	d.written = d.Disk.AppendWAL(record)
	return d.written
}

func (d *nodeDisk) noteSynced(through disk.Position) { d.synced, d.waitingSince = through, *d.now }

func (d *nodeDisk) stalled() bool {
	return d.written > d.synced && *d.now-d.waitingSince >= stalledAfter
}

func (d *nodeDisk) save(kind byte, value []byte) disk.Position {
	record := append([]byte{kind}, value...)
	d.gather()
	d.keep(record)
	return d.AppendWAL(record)
}

// keep puts a record that save made in the tables.
func (d *nodeDisk) keep(record []byte) {
	switch r := codec.NewReader(record[1:]); record[0] {
	case recordText:
		key := textKey(r.View())
		d.Retire(ownSpace, key, 0, append([]byte{0}, r.Rest()...))
	case recordNoText:
		d.Delete(ownSpace, textKey(r.View()))
	default:
		d.Put(ownSpace, string(record[:1]), record[1:])
	}
}

func textKey(hash string) string { return string(rune(recordText)) + hash }

func (d *nodeDisk) saved(kind byte) []byte {
	return bytes.Clone(d.Get(ownSpace, string([]byte{kind})))
}

// saveClock keeps a power cut from turning cluster time back, which would put off every deadline.
func (d *nodeDisk) saveClock(now time.Duration, wall func() time.Time, probe bool, timed func() bool) {
	if age := now - d.clock; age >= idleClock || age >= busyClock && d.written > d.clockAt ||
		probe && age >= probeClock && d.written == d.synced || age >= limits.SaveClock && timed() {
		d.clock, d.clockAt = now, d.save(recordClock, codec.Fixed64(peerproto.AppendTime(nil, now), uint64(wall().Add(-now).UnixNano())))
	}
}

// resumedClock is the cluster time to go on from. For a disk from a backup, that is after all its commits, so that a reset marks the last ones too.
func (d *nodeDisk) resumedClock(restored bool) time.Duration {
	r := codec.NewReader(d.saved(recordClock))
	if restored {
		return peerproto.ReadTime(&r) + control.ClockLag
	}
	return peerproto.ReadTime(&r)
}

// forgetClock is control.Config's ForgetClock. The node has no view yet.
func (c *Core) forgetClock() {
	c.disk.save(recordClock, peerproto.AppendTime(nil, 0))
	c.env.Now = 0
}

// savedClock needs the wall clock's time at cluster time 0, which an earlier release did not write.
func (d *nodeDisk) savedClock(wall time.Time) control.SavedClock {
	r := codec.NewReader(d.saved(recordClock))
	at := peerproto.ReadTime(&r)
	if r.Len() == 0 {
		return control.SavedClock{}
	}
	return control.SavedClock{At: at, Unbroken: wall.Sub(time.Unix(0, int64(r.Fixed64())))}
}
