package migrate

import (
	"fmt"
	"strconv"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
)

// indexTag begins the last of a replica's saved fields from format 4 on. Earlier ones began with a smaller number.
const indexTag = 65

// dropIndexesByName is the step to format 4, which lists monitors by when they are due. A node builds that index while it works.
func dropIndexesByName(d *Disk) error {
	for key, fields := range d.Rows(savedSpace) {
		in := codec.NewReader(fields)
		_, _, _, _, _, _ = in.Uint(), in.Uint(), in.Uint(), in.Byte(), in.Byte(), in.Bytes()
		shard, err := strconv.Atoi(key)
		if err != nil || in.Err() != nil {
			return fmt.Errorf("reading the position of shard %s: %w", key, codec.ErrMalformed)
		}
		if others := fields[:len(fields)-in.Len()]; in.Byte() != indexTag {
			d.Clear(firstIndexSpace + disk.Space(shard))
			d.Put(savedSpace, key, append(codec.Bytes(append(others, indexTag), "\x00"), 0, 0, 0)) // it lacks all names, and has no time, rows or counts
		}
	}
	return nil
}
