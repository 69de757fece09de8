package sim

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/storage/store"
)

// files is the production store, on a file system that drops unsynced writes. It runs in step with a memDisk, which
// decides when each sync, read and checkpoint ends, so that a run still follows from its seed. The core gets the store's
// own bytes. The run panics as soon as the two differ, or a power cut leaves anything but the memDisk's image.
type files struct {
	*store.Store
	fs       *vfs.MemFS
	luck     *rand.Rand // for all that the core can't see
	unsynced [][]byte   // the records that the store has yet to get
	given    disk.Position
	// tear, if set, is called just before the next sync of a WAL segment.
	tear atomic.Pointer[func()]
}

// openFiles opens a copy of an image's files.
func openFiles(image Image, lanes int, luck *rand.Rand) *files {
	f := &files{fs: vfs.NewCrashableMem(), luck: luck}
	if image.files != nil {
		f.fs = image.files.CrashClone(vfs.CrashCloneCfg{})
	}
	watched := errorfs.Wrap(f.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && f.fs.PathBase(f.fs.PathDir(op.Path)) == "journal" {
			if tear := f.tear.Swap(nil); tear != nil {
				(*tear)()
			}
		}
		return nil
	}))
	var err error
	f.Store, err = store.OpenSmall(watched, store.Options{
		FamilyOf: replica.FamilyOf, CacheBytes: pick(luck, 1, 4<<10, 64<<10, 1<<20),
		Lanes: lanes, LaneOf: func(space disk.Space, key string) int { return core.LaneOfRow(space, key, lanes) },
	})
	mustStore(err)
	return f
}

func mustStore(err error) {
	if err != nil {
		panic(fmt.Sprint("the store: ", err))
	}
}

// replay requires that the store has just these records.
func (f *files) replay(wal [][]byte, apply func([]byte) error) error {
	err := f.Replay(func(record []byte) error {
		if len(wal) == 0 || !bytes.Equal(record, wal[0]) {
			return errors.New("the store replays a record that the disk's image lacks")
		}
		wal = wal[1:]
		return apply(record)
	})
	if err == nil && len(wal) > 0 {
		return fmt.Errorf("the store has lost %d records", len(wal))
	}
	return err
}

func (f *files) give(through disk.Position) {
	for ; f.given < through; f.given++ {
		f.AppendWAL(f.unsynced[0])
		f.unsynced = f.unsynced[1:]
	}
}

func (f *files) sync(through disk.Position) {
	if f.give(through); f.Gather() {
		f.Sync(func(disk.Position) {})
	}
}

// checkpoint returns while the store saves it, so the core goes on beside that.
func (f *files) checkpoint(written disk.Position) {
	f.give(written)
	f.AwaitCheckpoint()
	f.Checkpoint()
}

// snapshot returns what is durable.
func (f *files) snapshot() *vfs.MemFS {
	f.AwaitCheckpoint()
	return f.fs.CrashClone(vfs.CrashCloneCfg{})
}

// cut ends the store in the middle of a write of the records that an image lacks, and returns files that hold just that image.
func (f *files) cut(image Image, kept, written disk.Position) *vfs.MemFS {
	f.sync(kept)
	clean, lost := f.snapshot(), slices.Clone(f.unsynced)
	torn := make(chan *vfs.MemFS, 1)
	config := vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(f.luck.Uint64(), 0))}
	f.tear.Store(new(func() { torn <- f.fs.CrashClone(config) }))
	f.sync(written)
	mustStore(f.Close())
	if len(torn) == 0 {
		return clean
	}
	if image.files = <-torn; extraRecords(image, lost, f.luck) > 0 {
		return clean
	}
	return image.files
}

// extraRecords requires that an image's files have its tables and its records, and returns how many of the later ones they have too.
func extraRecords(image Image, later [][]byte, luck *rand.Rand) (extra int) {
	f := openFiles(image, 1, luck)
	defer func() { mustStore(f.Close()) }()
	wal := slices.Concat(image.wal, later)
	extra = -len(image.wal)
	mustStore(f.Replay(func(record []byte) error {
		if len(wal) == 0 || !bytes.Equal(record, wal[0]) {
			return errors.New("a torn write has left a record that was never written there")
		}
		wal, extra = wal[1:], extra+1
		return nil
	}))
	if extra < 0 {
		mustStore(fmt.Errorf("a torn write has taken %d synced records", -extra))
	}
	for space, want := range image.checkpoint {
		got := map[string][]byte{}
		f.Scan(space, "", func(key string, value []byte) bool {
			got[string([]byte(key))] = bytes.Clone(value)
			return true
		})
		if !maps.EqualFunc(got, want, bytes.Equal) {
			mustStore(fmt.Errorf("after a power cut, table %d has %d rows that differ from the checkpoint's %d", space, len(got), len(want)))
		}
	}
	return extra
}
