package cold

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"rove.example/rove/internal/base/disk"
)

// releasedTables writes a Pebble database with several levels, deletions and a marker, as formats 1 to 3 had.
func releasedTables(fs vfs.FS, dir string, r *rand.Rand, rounds int) model {
	o := &pebble.Options{FS: fs, DisableWAL: true, FormatMajorVersion: pebble.FormatFlushableIngestExcises, Logger: silent{pebble.DefaultLogger}}
	for level := range o.TargetFileSizes {
		o.TargetFileSizes[level], o.Levels[level].BlockSize = 4<<10, 512
	}
	db, m := must(pebble.Open(dir, o)), model{}
	for _, space := range allSpaces() {
		m[space] = map[string]string{}
	}
	for round := range rounds {
		for range 300 {
			space, name, value := disk.Space(r.IntN(testSpaces)), randomName(r), fmt.Sprint(r.Uint64(), r.Uint64())
			m[space][name] = value
			check(db.Set(appendKey(nil, space, name), []byte(value), pebble.NoSync))
			name = randomName(r)
			delete(m[space], name)
			check(db.Delete(appendKey(nil, space, name), pebble.NoSync))
		}
		if check(db.Flush()); round == rounds-2 {
			check(db.Compact(context.Background(), []byte{0}, []byte{1}, false))
		}
	}
	check(errors.Join(db.Set(appendKey(nil, releasedMarkers, ""), []byte("marker"), pebble.NoSync), db.Flush(), db.Close()))
	return m
}

func TestReleasedTablesStayAsTheyAreUntilABatchAndThenBecomeFiles(t *testing.T) {
	for _, rounds := range []int{0, 4} {
		dir, r := t.TempDir(), rand.New(rand.NewPCG(1, 1))
		m, o := releasedTables(vfs.Default, dir, r, rounds), tiny(vfs.Default)
		o.Dir, o.Fresh = dir, false
		list := func() []string { return slices.Sorted(slices.Values(must(o.FS.List(dir)))) }
		before := list()
		c := must(Open(o))
		check(errors.Join(m.compare(c, r), c.Close()))
		if !slices.Equal(list(), before) {
			t.Errorf("reading has changed %q into %q", before, list())
		}

		c = must(Open(o))
		check(c.Begin().Commit())
		c.Settle()
		check(errors.Join(m.compare(c, r), c.Close()))
		if slices.ContainsFunc(list(), func(name string) bool { return name != contentsName && !strings.HasSuffix(name, fileSuffix) }) {
			t.Errorf("Pebble has left something among %q", list())
		}
		c = must(Open(o))
		if check(errors.Join(m.compare(c, r), c.Close())); string(c.Marker("")) != "marker" {
			t.Errorf("the marker is %q", c.Marker(""))
		}
	}
}

func TestAPowerCutAtAnyPointOfAnUpgradeLosesNothing(t *testing.T) {
	fs, r := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	m := releasedTables(fs, "tables", r, 4)
	check(must(fs.OpenDir("")).Sync())
	cutPowerThroughout(t, fs, m, r, 10)
}

func TestAnUpgradeGivesRoomBackAsItGoes(t *testing.T) {
	fs, r, hollowed := vfs.NewMem(), rand.New(rand.NewPCG(1, 1)), make(chan struct{})
	m, once := releasedTables(fs, "tables", r, 8), sync.OnceFunc(func() { close(hollowed) })
	var files atomic.Int64
	c := must(Open(tiny(hooked(fs, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && strings.HasSuffix(op.Path, nextHollowName) {
			once()
		}
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, fileSuffix) && files.Add(1) > 20 {
			select {
			case <-hollowed:
			case <-time.After(time.Minute):
				return syscall.ENOSPC
			}
		}
		return nil
	}))))
	check(c.Begin().Commit())
	c.Settle()
	if err := errors.Join(m.compare(c, r), c.Close()); err != nil || files.Load() < 30 {
		t.Errorf("after %d files: %v", files.Load(), err)
	}
}
