package store

import (
	"bytes"
	"errors"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/sys/blockio"
)

// An import's rows bypass the WAL, yet later records build on them. So a stamp comes before those: a frame that names
// a batch of the cold tables. A replay passes it only if the tables have that batch.

// stampPrefix is a length that no record has. Releases that know no stamps drop one, as a record that a crash cut short.
const stampPrefix = "\xff\xff\xff\x3f"

func stampFrame(batch uint64) frame { return frame{payload: codec.Uint([]byte(stampPrefix), batch)} }

// stamp returns the batch that the frame names, or 0.
func (f frame) stamp() uint64 {
	rest, found := bytes.CutPrefix(f.payload, []byte(stampPrefix))
	if !found || f.continues {
		return 0
	}
	in := codec.NewReader(rest)
	return in.Uint()
}

// buildOn says that the records from now on may need a batch. Any goroutine may call it.
func (w *wal) buildOn(batch uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pending.stamp = max(w.pending.stamp, batch)
}

// dropFrom ends the WAL before the stamp at an address. That goes last, so a start after a crash does this again.
func (s *segments) dropFrom(stamp int64) error {
	zeros := make([]byte, s.size)
	wipe := func(address, length int64) error {
		f, err := openBlockFile(s.dir, segmentName(address/s.size))
		if err != nil {
			return err
		}
		return errors.Join(f.WriteBlocks(zeros[:length], address%s.size), f.sync(), f.Close())
	}
	for address := stamp + blockio.BlockBytes; address/s.size <= s.last; address += s.size - address%s.size {
		if err := wipe(address, s.size-address%s.size); err != nil {
			return err
		}
	}
	return wipe(stamp, blockio.BlockBytes)
}
