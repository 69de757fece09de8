package migrate

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/storage/cold"
	"rove.example/rove/internal/storage/pace"
	"rove.example/rove/internal/storage/store"
	"rove.example/rove/internal/verify/short"
)

const home = "store"

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// unzip returns a disk that has a directory of an archive as its store, all synced.
func unzip(archive, dir string) *vfs.MemFS {
	z, mem := must(zip.OpenReader(archive)), vfs.NewCrashableMem()
	defer z.Close()
	files := must(fs.Sub(z, dir))
	check(fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		to := directory{mem, path.Dir(path.Join(home, name))}
		if entry.IsDir() {
			return errors.Join(err, mem.MkdirAll(path.Join(home, name), 0o700), to.sync())
		}
		return errors.Join(err, to.write(entry.Name(), must(fs.ReadFile(files, name))), to.sync())
	}))
	check(directory{mem, ""}.sync())
	return mem
}

// released returns the disk that a release left when it was killed.
func released(release string, node int) *vfs.MemFS {
	return unzip("../verify/compat/testdata/"+release+"/data.zip", fmt.Sprintf("n%d/store", node))
}

func prepare(fs vfs.FS) (*Migration, error) {
	return Prepare(context.Background(), home, Options{FamilyOf: replica.FamilyOf, fs: fs})
}

// holdings is the WAL's records, and then the rows of the fixtures' four shards.
type holdings []string

// start does what a node does, and returns what it finds. committed is called once the old store is given up.
func start(fs vfs.FS, committed func()) (found holdings, err error) {
	m, err := prepare(fs)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, m.Close()) }()
	s, err := store.OpenOn(fs, m.Dir, store.Options{FamilyOf: replica.FamilyOf})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	if err := errors.Join(s.Replay(func(record []byte) error {
		found = append(found, string(record))
		return nil
	}), m.Commit()); err != nil {
		return nil, err
	}
	committed()
	for _, first := range []disk.Space{0, 5, indexedSpace1, firstIndexSpace + maxShards, savedSpace} {
		for space := first; space < first+5; space++ {
			s.Scan(space, "", func(key string, value []byte) bool {
				found = append(found, fmt.Sprint(space, key, string(value)))
				return true
			})
		}
	}
	return found, nil
}

// oldFiles returns all that a release reads of a store.
func oldFiles(fs vfs.FS) map[string][]byte {
	m := Migration{Options: Options{fs: fs}, home: directory{fs, home}}
	files := map[string][]byte{formatName: must(m.home.read(formatName))}
	for name := range must(m.listFiles()) {
		files[name] = must(m.home.read(name))
	}
	delete(files, "tables/LOCK")
	return files
}

func isAsItWas(fs vfs.FS, old map[string][]byte) bool {
	return bytes.Equal(must(directory{fs, home}.read(formatName)), old[formatName]) && maps.EqualFunc(oldFiles(fs), old, bytes.Equal)
}

func onWrites(fs vfs.FS, hook func(errorfs.Op) error) vfs.FS {
	var mu sync.Mutex
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() != errorfs.OpIsWrite {
			return nil
		}
		return hook(op)
	}))
}

// The invariant: after a power cut, either the old release finds its files unchanged, or it refuses the disk. This release then finds all, also
// if the power is cut again. Once a start has given the old store up, that never comes back. Cuts from the switch on are likelier than others.
func TestAPowerCutAtAnyPointLosesNothing(t *testing.T) {
	for i, release := range []string{"fd5eef8", "e122053", "bb9736ec", "4e200e32"} {
		t.Run(release, func(t *testing.T) {
			if t.Parallel(); i > 0 {
				short.Skip(t)
			}
			seed := rand.Uint64()
			r := rand.New(rand.NewPCG(seed, 0))
			node := 1 + r.IntN(3)
			old, want := oldFiles(released(release, node)), must(start(released(release, node), func() {}))
			var cuts, switched int
			var cutThroughout func(mem *vfs.MemFS, oneIn int, again bool)
			cutThroughout = func(mem *vfs.MemFS, oneIn int, again bool) {
				var committed atomic.Bool
				var left []*vfs.MemFS
				cut := func(op errorfs.Op) error {
					if late := committed.Load(); r.IntN(oneIn) == 0 || again && (late || strings.HasSuffix(op.Path, nextFormatName)) && r.IntN(2) == 0 {
						after := mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: r.IntN(3) * 50, RNG: r})
						text := string(must(directory{after, home}.read(formatName)))
						if text == inStaged || text == formatText(cluster.OldestFormat) {
							switched++
						} else if late || !isAsItWas(after, old) {
							t.Errorf("seed %d: a cut before %v leaves the mark %q, though the old store was changed or given up", seed, op, text)
						}
						left = append(left, after)
					}
					return nil
				}
				for range 2 { // the second start moves the files up
					if got, err := start(onWrites(mem, cut), func() { committed.Store(true) }); err != nil || !slices.Equal(got, want) {
						t.Fatalf("seed %d: a start finds %d of %d rows and records, or others: %v", seed, len(got), len(want), err)
					}
				}
				if names := must(mem.List(home)); slices.Contains(names, stagedName) {
					t.Errorf("seed %d: %q are left", seed, names)
				}
				for _, after := range left {
					if cuts++; again {
						cutThroughout(after, 600, false)
					} else {
						cutThroughout(after, 1<<30, false)
					}
				}
			}
			cutThroughout(released(release, node), 30, true)
			if t.Logf("%d cuts, %d after the switch", cuts, switched); switched == 0 || switched == cuts {
				t.Errorf("seed %d: the cuts lie on one side of the switch", seed)
			}
		})
	}
}

type smallDisk struct{ vfs.FS }

func (smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 3 << 20, TotalBytes: 1 << 30}, nil
}

func TestADiskWithNoRoomStaysAsItWas(t *testing.T) {
	mem := released("fd5eef8", 1)
	old := oldFiles(mem)
	wantRefusal := func(err error, text string) {
		t.Helper()
		if !errors.Is(err, ErrNoRoom) || !strings.Contains(err.Error(), text) || !isAsItWas(mem, old) || slices.Contains(must(mem.List(home)), stagedName) {
			t.Fatalf("got %v, and the store has %q", err, must(mem.List(home)))
		}
	}
	_, err := prepare(smallDisk{mem})
	wantRefusal(err, "and 3 are free")
	for room := 0; ; room += 1 + room/8 { // something else fills it meanwhile
		writes := 0
		m, err := prepare(onWrites(mem, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt {
				if writes++; writes > room {
					return syscall.ENOSPC
				}
			}
			return nil
		}))
		if err == nil && room > 0 {
			check(m.Close())
			break
		}
		wantRefusal(err, "free some")
	}
}

func TestPebblesTablesNeedTheirRoomOnce(t *testing.T) {
	m := &Migration{Options: Options{fs: smallDisk{}}}
	if err := m.checkRoom(map[string]uint64{"tables/1.sst": 2 << 20, "tables/2.rows": 1 << 30, "journal/1.log": 1 << 19}); err != nil {
		t.Error(err)
	}
	if err := m.checkRoom(map[string]uint64{"tables/1.sst": 2 << 20, "journal/1.log": 1 << 20}); !errors.Is(err, ErrNoRoom) {
		t.Errorf("with too little room for the WAL, got %v", err)
	}
}

func TestAMigrationThatIsNotCommittedLeavesNothing(t *testing.T) {
	mem := released("bb9736ec", 1)
	old, m := oldFiles(mem), must(prepare(mem))
	if _, err := prepare(mem); err == nil || !m.Pending() {
		t.Errorf("a second process got %v beside one that is pending: %v", err, m.Pending())
	}
	if check(m.Close()); !isAsItWas(mem, old) || slices.Contains(must(mem.List(home)), stagedName) {
		t.Errorf("the store has changed, and has %q", must(mem.List(home)))
	}
}

func TestTheReleaseBeforeNeedsNoMigration(t *testing.T) {
	mem := released("5a0151f3", 1)
	old, m := oldFiles(mem), must(prepare(mem))
	if m.Pending() || m.Dir != home || !isAsItWas(mem, old) {
		t.Errorf("got %+v", m)
	}
}

// A disk of format 5 whose node was killed before its first checkpoint has only records and rows of the release before.
func TestOlderRowsOnADiskOfFormat5AreSweptAtOnce(t *testing.T) {
	mem, want := released("fd5eef8", 2), must(start(released("fd5eef8", 2), func() {}))
	check(directory{mem, home}.write(formatName, []byte(formatText(5))))
	check(directory{mem, home}.write(leftovers[0], []byte("rows")))
	m := must(prepare(mem))
	names := slices.Concat(must(mem.List(home)), must(mem.List("store/tables")))
	if m.Pending() || slices.ContainsFunc(names, func(name string) bool { return name == stagedName || name != lockName && isPebbles(name) }) {
		t.Errorf("%q are left, and it is pending: %v", names, m.Pending())
	}
	if got := must(start(mem, func() {})); !slices.Equal(got, want) {
		t.Errorf("it has %d of %d rows and records, or others", len(got), len(want))
	}
}

func TestAnEmptyFormatFileIsWrittenAnew(t *testing.T) {
	for _, release := range []string{"fd5eef8", "5a0151f3"} {
		mem, want := released(release, 1), must(start(released(release, 1), func() {}))
		check(directory{mem, home}.write(formatName, nil))
		for range 2 {
			if got := must(start(mem, func() {})); !slices.Equal(got, want) {
				t.Errorf("%s has %d of %d rows and records, or others", release, len(got), len(want))
			}
		}
		if text := string(must(directory{mem, home}.read(formatName))); text != formatText(cluster.OldestFormat) {
			t.Errorf("%s says %q", formatName, text)
		}
	}
}

// The tables' last reader of Pebble was stopped half way through its merge. A batch had replaced and deleted rows, and cleared a space.
func TestTablesThatWereHalfMergedKeepEveryRow(t *testing.T) {
	mem, familyOf := unzip("testdata/half-merged.zip", "."), func(space disk.Space) disk.Family { return disk.Family(space % 3) }
	var want map[disk.Space]map[string]string
	check(json.Unmarshal(must(directory{mem, home}.read("rows.json")), &want))
	m := must(Prepare(t.Context(), home, Options{FamilyOf: familyOf, fs: mem}))
	check(mem.MkdirAll("store/next/tables", 0o700))
	for _, name := range must(mem.List("store/tables")) {
		check(m.carryOver("tables/" + name))
	}
	check(m.leavePebble(t.Context()))
	tables := must(cold.Open(cold.Options{FS: mem, Dir: "store/next/tables", Failed: check, FamilyOf: familyOf, Budget: pace.NewBudget(1)}))
	defer tables.Close()
	for range 2 {
		snapshot := tables.Snapshot()
		for space, rows := range want {
			got := map[string]string{}
			check(snapshot.Scan(space, "", func(key string, value []byte) bool {
				got[strings.Clone(key)] = string(value)
				return true
			}))
			if !maps.Equal(got, rows) || string(tables.Marker("")) != "marker" {
				t.Errorf("space %d has %d rows of %d, or others, and the marker is %q", space, len(got), len(rows), tables.Marker(""))
			}
		}
		snapshot.Close()
		must(tables.Erase(t.Context()))
	}
}
