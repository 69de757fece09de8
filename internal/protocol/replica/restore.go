package replica

import (
	"bufio"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/protocol/replication"
)

// Restore fills an empty replica with what Export gave, on a disk that no node uses. Nothing is logged, so a checkpoint must follow.
// stored is called after each row.
func (r *Replica) Restore(head []byte, rows *bufio.Reader, stored func() error) error {
	in, spaces := codec.NewReader(head), r.spaces()
	r.Log.Restore(in.Uint(), replication.ReadBallot(&in))
	if r.readFields(&in); in.Err() != nil {
		return in.Err()
	}
	r.unsaved = true
	return disk.ReadRows(rows, len(spaces), func(table int, key, value []byte) error {
		r.disk.Retire(spaces[table], codec.View(key), 0, value)
		return stored()
	})
}
