package store

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"rove.example/rove/internal/base/disk"
)

// fault fails a few operations of some kinds.
type fault struct {
	err   error
	kinds []errorfs.OpKind
}

var (
	growing = []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpRename}
	faults  = []fault{
		{},
		{syscall.EIO, []errorfs.OpKind{errorfs.OpFileReadAt}},
		{syscall.EIO, []errorfs.OpKind{errorfs.OpFileReadAt, errorfs.OpOpen, errorfs.OpList}},
		{syscall.EIO, append([]errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpRemove}, growing...)},
		{syscall.ENOSPC, growing},
	}
)

// The changes that follow from reads go to conclusionSpace. A row in copySpace puts a copy in use.
const conclusionSpace, copySpace = 10, 11

// ordeal is a workload that logs what it concludes from its reads, and takes in copies, as a node does. Its history has the right conclusions.
type ordeal struct {
	*workload
	copies []model
	// earlier has versions that files have had.
	earlier map[string][][]byte
}

// conclude logs what it has read.
func (o *ordeal) conclude(space disk.Space, key string, read, right any) {
	c := change{serial: len(o.history) + 1, space: space, key: key, value: fmt.Append(nil, "read ", read)}
	o.store.AppendWAL(c.encode())
	c.applyTo(o.store)
	c.value = fmt.Append(nil, "read ", right)
	o.history = append(o.history, c)
	o.model.apply(c)
	o.flush()
}

func (o *ordeal) read() {
	s, space, key, name := o.store, testSpaces[o.rand.IntN(len(testSpaces))], randomKey(o.rand), fmt.Sprint(len(o.history))
	switch o.rand.IntN(4) {
	case 0:
		for s.Fetch(space, key) != 0 {
			doze()
		}
		fallthrough
	case 1:
		o.conclude(conclusionSpace, name, len(s.Get(space, key)), len(o.model[space][key]))
	case 2:
		rows := 0
		s.Scan(space, "", func(string, []byte) bool { rows++; return true })
		o.conclude(conclusionSpace, name, rows, len(o.model[space]))
	case 3:
		keys := s.FetchKeys(space, "", 1000)
		for ; !keys.Done; doze() {
			s.Fetched()
		}
		o.conclude(conclusionSpace, name, len(keys.Found), len(o.model[space]))
	}
}

// takeCopy has the store send its tables to itself.
func (o *ordeal) takeCopy() {
	spaces, copied := freshSpaces(len(o.copies), len(testSpaces)), model{}
	for i, space := range testSpaces {
		copied[spaces[i]] = maps.Clone(o.model[space])
	}
	o.copies = append(o.copies, copied)
	from, to := o.store.Export(testSpaces, whole), o.store.Import(spaces)
	defer from.Close()
	defer to.Cancel()
	for offset := 0; !o.store.Failed(); doze() {
		if done, err := to.Done(); done {
			if err == nil {
				o.conclude(copySpace, fmt.Sprint(len(o.copies)-1), "all", "all")
			}
			return
		}
		if some, last := from.Peek(offset); len(some) > 0 && len(some) <= to.Room() {
			to.Write(some, last)
			offset += len(some)
		}
	}
}

// start checks that a disk has exactly what some start of the history leads to, with all that was synced.
func (o *ordeal) start(fs vfs.FS) {
	o.Helper()
	o.open("data", tiny(fs))
	o.model.checkScan(o.T, o.store, conclusionSpace, "", 1<<30)
	for i, copied := range o.copies {
		for space := range copied {
			if o.model[copySpace][fmt.Sprint(i)] != nil {
				copied.checkScan(o.T, o.store, space, "", 1<<30)
			}
		}
	}
}

// suffer works through a fault, and returns the disk that a kill or a power cut then leaves.
func (o *ordeal) suffer(fs *vfs.MemFS, f fault) *vfs.MemFS {
	var cloning sync.Mutex
	var untilFault atomic.Int64
	length := 1 + o.rand.Int64N(3)
	untilFault.Store(1 << 40)
	o.start(errorfs.Wrap(linkAlone{fs, &cloning}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if slices.Contains(f.kinds, op.Kind) {
			if left := untilFault.Add(-1); left < 0 && left >= -length {
				return f.err
			}
		}
		return nil
	})))
	for step, begin := 0, 50+o.rand.IntN(150); step < 250; step++ {
		if step == begin {
			untilFault.Store(o.rand.Int64N(30))
		}
		if o.write(); o.rand.IntN(3) == 0 {
			o.read()
		}
		if o.rand.IntN(100) == 0 {
			o.remember(fs)
			o.takeCopy()
		}
	}
	synced := o.synced.Load()
	cloning.Lock()
	left := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: o.rand.IntN(3) * 50, RNG: o.rand})
	cloning.Unlock()
	if err := o.store.Close(); err != nil && !errors.Is(f.err, syscall.EIO) {
		o.Fatalf("the fault %v has failed the store: %v", f.err, err)
	}
	o.synced.Store(synced)
	return left
}

// remember notes what the files that get rewritten have now.
func (o *ordeal) remember(fs vfs.FS) {
	head := o.store.wal.segments.path(o.store.wal.head.Load() / o.store.opts.segmentBytes)
	for _, path := range []string{"data/tables/CONTENTS", "data/" + hotName(0), head} {
		if f, err := fs.Open(path); err == nil {
			o.earlier[path] = append(o.earlier[path], must(io.ReadAll(f)))
			_ = f.Close()
		}
	}
}

// loseWrites puts each earlier version of a file back, on a copy of the disk. That must then be refused, or be as the whole disk once was.
func (o *ordeal) loseWrites(fs *vfs.MemFS) {
	for path, versions := range o.earlier {
		for _, version := range versions {
			lossy := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: o.rand})
			f := must(lossy.Create(path, vfs.WriteCategoryUnspecified))
			must(f.Write(slices.Clone(version)))
			_ = f.Close()
			s, err := reopen("data", tiny(lossy))
			if err != nil {
				continue
			}
			if err := s.Close(); err != nil {
				o.Fatal(err)
			}
			after := ordeal{workload: newWorkload(o.T, 0), copies: o.copies}
			after.history = slices.Clone(o.history)
			for range 2 {
				after.start(lossy)
				after.run(10)
				after.close()
			}
		}
	}
	clear(o.earlier)
}

func TestRandomFaultsLeaveOnlyWhatARightRunWouldHave(t *testing.T) {
	t.Parallel()
	for range max(2, 16/thinning) {
		seed := rand.Uint64()
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			o, fs := ordeal{workload: newWorkload(t, seed), earlier: map[string][][]byte{}}, vfs.NewCrashableMem()
			for _, i := range o.rand.Perm(len(faults)) {
				fs = o.suffer(fs, faults[i])
				o.loseWrites(fs)
			}
			o.start(fs)
			o.close()
		})
	}
}

func TestAStartGoesBackToBeforeACopyThatTheTablesHaveLost(t *testing.T) {
	const contents = "data/tables/CONTENTS"
	o, fs := ordeal{workload: newWorkload(t, 1), earlier: map[string][][]byte{}}, vfs.NewMem()
	o.start(fs)
	o.conclude(1, "before", 1, 1)
	for o.synced.Load() < 1 {
		doze()
	}
	o.remember(fs)
	o.takeCopy()
	for range 30 { // these pass into further segments
		o.conclude(1, "after", make([]byte, 2000), make([]byte, 2000))
	}
	o.close()
	f := must(fs.Create(contents, vfs.WriteCategoryUnspecified))
	must(f.Write(o.earlier[contents][0]))
	_ = f.Close()

	o.synced.Store(1)
	if o.start(fs); len(o.history) != 1 {
		t.Errorf("%d changes were replayed", len(o.history))
	}
	o.takeCopy()
	o.close()
	o.start(fs)
	o.close()
}
