package replica

import (
	"fmt"
	"strconv"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
)

// Save writes the replica's fields to their table, ahead of a checkpoint.
func (r *Replica) Save() {
	if !r.unsaved {
		return
	}
	r.unsaved = false
	r.saveCopy()
	if r.Wants == cluster.Nothing {
		r.disk.Delete(savedSpace, strconv.Itoa(r.shard))
		return
	}
	r.disk.scratch = r.appendFields(r.disk.scratch[:0])
	r.disk.Put(savedSpace, strconv.Itoa(r.shard), r.disk.scratch)
}

// appendFields encodes all that describes the tables and is not in them. A checkpoint and a copy both need that.
func (r *Replica) appendFields(b []byte) []byte {
	b = codec.Uint(codec.Uint(codec.Uint(b, r.origin), r.LastVerdict), r.Purged)
	b = codec.Bytes(append(b, byte(r.Wants), byte(r.Has)), "") // earlier releases had a copy's cursor here
	return r.index.append(b)
}

func (r *Replica) readFields(in *codec.Reader) {
	r.origin, r.LastVerdict, r.Purged = in.Uint(), in.Uint(), in.Uint()
	r.Wants, r.Has, _ = cluster.Level(in.Byte()), cluster.Level(in.Byte()), in.Bytes()
	r.loadIndex(in)
}

func (r *Replica) load() error {
	in := codec.NewReader(r.disk.Get(savedSpace, strconv.Itoa(r.shard)))
	r.readFields(&in)
	if r.dormant = r.Has == cluster.Nothing; r.dormant {
		r.disk.Scan(r.monitors, "", func(string, []byte) bool { r.dormant = false; return false })
	}
	return in.Err()
}

// Load reads the replicas as of the disk's last checkpoint. replica returns a shard's, with its Log set.
func Load(d *Disk, replica func(shard int) *Replica) error {
	if err := loadEach(d, savedSpace, func(shard int) error { return replica(shard).load() }); err != nil {
		return err
	}
	return loadEach(d, incomingSpace, func(shard int) error { return replica(shard).loadCopy() })
}

func loadEach(d *Disk, space disk.Space, load func(shard int) error) error {
	var keys []string
	d.Scan(space, "", func(key string, _ []byte) bool {
		keys = append(keys, own(key))
		return true
	})
	for _, key := range keys {
		shard, err := strconv.Atoi(key)
		if err == nil {
			err = load(shard)
		}
		if err != nil {
			return fmt.Errorf("reading the position of shard %s: %w", key, err)
		}
	}
	return nil
}
