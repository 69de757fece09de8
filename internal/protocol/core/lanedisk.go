package core

import (
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/replica"
)

// LaneOfRow says which of so many lanes uses a row. The node's own are in the first.
func LaneOfRow(space disk.Space, key string, lanes int) int {
	shard, _ := replica.ShardOfRow(space, key)
	return env.LaneOf(shard, lanes)
}

// laneDisk makes a lane's share of the disk look like a whole one. It counts the lane's own records, and hides the rows of other lanes.
type laneDisk struct {
	disk.Disk
	lane    *lane
	written disk.Position
	records []byte // of the turn under way, each behind its length
}

// walMark says where in the node's WAL a lane's records through a position end.
type walMark struct{ lane, node disk.Position }

// AppendWAL implements disk.Disk.
func (d *laneDisk) AppendWAL(record []byte) disk.Position {
	d.written++
	if l := d.lane; l.env.Away {
		d.records = codec.Bytes(d.records, record)
	} else {
		l.marks = append(l.marks, walMark{d.written, l.core.disk.AppendWAL(record)})
	}
	return d.written
}

// handOver puts a turn's records in the WAL.
func (d *laneDisk) handOver() {
	if len(d.records) == 0 {
		return
	}
	l, wal := d.lane, d.lane.core.disk
	for r := codec.NewReader(d.records); r.Len() > 0; {
		wal.AppendWAL(r.Bytes())
	}
	l.marks, d.records = append(l.marks, walMark{d.written, wal.written}), emptied(d.records)
}

// Scan implements disk.Disk.
func (d *laneDisk) Scan(space disk.Space, from string, visit func(key string, value []byte) bool) {
	if _, ofOneShard := replica.ShardOf(space); ofOneShard {
		d.Disk.Scan(space, from, visit)
		return
	}
	d.Disk.Scan(space, from, func(key string, value []byte) bool {
		shard, _ := replica.ShardOfRow(space, key)
		return !d.lane.env.Owns(shard) || visit(key, value)
	})
}

// synced tells the lane if the node's WAL, which is durable through a position, has made any of its records so.
func (l *lane) synced(through disk.Position) {
	n := 0
	for n < len(l.marks) && l.marks[n].node <= through {
		n++
	}
	if n == 0 {
		return
	}
	own := l.marks[n-1].lane
	if l.marks = slices.Delete(l.marks, 0, n); l.core.spread {
		l.post().synced = own
	} else {
		l.enter().shards.Synced(own)
	}
}
