package replica

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
)

// The disk's tables. Space 0 is the core's.
const (
	savedSpace      disk.Space = 1 // each replica's fields and tail, by shard
	firstShardSpace disk.Space = 2 // then monitors and verdicts, for each shard

	// The indexes of unfinished monitors.
	indexedSpace    = firstShardSpace + 2*cluster.MaxShards // each one's fields, by shard
	firstIndexSpace = indexedSpace + 1                      // then a table for each shard

	firstTombstoneSpace = firstIndexSpace + cluster.MaxShards // a table for each shard
)

func monitorsOf(shard int) disk.Space { return firstShardSpace + 2*disk.Space(shard) }

// maxScratch is the largest buffer that Save keeps.
const maxScratch = 64 << 10

// Save writes the replica's fields and tail to its table, ahead of a checkpoint.
func (r *Replica) Save() {
	if !r.unsaved {
		return
	}
	r.unsaved = false
	if r.LogEpoch == 0 && r.Has == cluster.Nothing {
		r.disk.Delete(savedSpace, strconv.Itoa(r.shard))
		r.disk.Delete(indexedSpace, strconv.Itoa(r.shard))
		return
	}
	b := r.appendPosition(r.disk.scratch[:0])
	r.saveIndex(b)
	for i := range r.tail {
		b = append(b, r.tail[i].encoded...)
	}
	if r.disk.Put(savedSpace, strconv.Itoa(r.shard), b); cap(b) <= maxScratch {
		r.disk.scratch = b
	}
}

func (r *Replica) appendPosition(b []byte) []byte {
	for _, v := range [...]uint64{r.LogEpoch, r.Applied, r.AppliedEpoch, r.LastVerdict, r.Purged} {
		b = codec.Uint(b, v)
	}
	return codec.Bytes(append(b, byte(r.Wants), byte(r.Has)), r.Cursor)
}

// Load returns the replicas as of the disk's last checkpoint, by shard.
func Load(d *Disk) (map[int]*Replica, error) {
	replicas := map[int]*Replica{}
	var err error
	d.Scan(savedSpace, "", func(key string, value []byte) bool {
		var shard int
		if shard, err = strconv.Atoi(key); err != nil {
			return false
		}
		r, in := New(d, shard), codec.NewReader(value)
		r.LogEpoch, r.Applied, r.AppliedEpoch, r.LastVerdict, r.Purged = in.Uint(), in.Uint(), in.Uint(), in.Uint(), in.Uint()
		r.Wants, r.Has, r.Cursor = cluster.Level(in.Byte()), cluster.Level(in.Byte()), in.Text()
		replicas[shard], err = r, errors.Join(in.Err(), r.pushAll(in.Rest(), 0))
		return err == nil
	})
	if err != nil {
		return nil, fmt.Errorf("reading a shard's position: %w", err)
	}
	for _, shard := range slices.Sorted(maps.Keys(replicas)) {
		if err := replicas[shard].loadIndex(); err != nil {
			return nil, err
		}
	}
	return replicas, nil
}
