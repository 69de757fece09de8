package cold

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/storage/pace"
)

const testSpaces = 9

// tiny has files of a few rows, and descriptors and memory for only some of them.
func tiny(fs vfs.FS) Options {
	o := usual(fs, "tables")
	o.Memory, o.sizes = 4<<10, sizes{blockBytes: 128, pageBytes: 64, fileBytes: 2 << 10, descriptors: 8}
	return o
}

func usual(fs vfs.FS, dir string) Options {
	_, missing := fs.Stat(dir)
	return Options{
		FS: fs, Dir: dir, Fresh: missing != nil, Failed: func(error) {}, Budget: pace.NewBudget(1), Memory: 16 << 20,
		FamilyOf: func(space disk.Space) disk.Family { return disk.Family(space % 3) },
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// model is what the tables should hold.
type model map[disk.Space]map[string]string

func (m model) clone() model {
	clone := model{}
	for space, rows := range m {
		clone[space] = maps.Clone(rows)
	}
	return clone
}

// randomName returns one of about 400, among which are the empty one and many that begin with another.
func randomName(r *rand.Rand) string {
	return []string{"", "a long shared start"}[r.IntN(2)] + strings.TrimPrefix(strconv.FormatInt(r.Int64N(200), 3), "0")
}

// change makes random changes to some spaces, in a batch and in the model.
func (m model) change(b *Batch, r *rand.Rand, spaces ...disk.Space) {
	for _, space := range spaces {
		if m[space] == nil || r.IntN(25) == 0 {
			b.Clear(space)
			m[space] = map[string]string{}
		}
		changes := map[string]string{}
		for range r.IntN(2) * r.IntN(40) {
			changes[randomName(r)] = strings.Repeat(fmt.Sprint(r.Uint32()), r.IntN(3)*r.IntN(12))
		}
		for _, name := range slices.Sorted(maps.Keys(changes)) {
			b.Put(space, name, []byte(changes[name]))
			if m[space][name] = changes[name]; changes[name] == "" {
				delete(m[space], name)
			}
		}
	}
}

func allSpaces() (spaces []disk.Space) {
	for space := range disk.Space(testSpaces) {
		spaces = append(spaces, space)
	}
	return spaces
}

// differs compares each space's rows from a name on.
func (m model) differs(s *Snapshot, from string) error {
	for space, rows := range m {
		var got, want []string
		if err := s.Scan(space, from, func(key string, value []byte) bool { got = append(got, key+"="+string(value)); return true }); err != nil {
			return err
		}
		for _, name := range slices.Sorted(maps.Keys(rows)) {
			if name >= from {
				want = append(want, name+"="+rows[name])
			}
		}
		if !slices.Equal(got, want) {
			return fmt.Errorf("space %d from %q has\n%q, want\n%q", space, from, got, want)
		}
	}
	return nil
}

// compare checks every way of reading.
func (m model) compare(c *Tables, r *rand.Rand) error {
	s, scanner, limits := c.Snapshot(), c.NewScanner(), map[disk.Space]string{}
	defer s.Close()
	defer scanner.Refresh()
	err := errors.Join(m.differs(s, ""), m.differs(s, randomName(r)), c.Limits(func(space disk.Space, limit string) { limits[space] = limit }))
	for space, rows := range m {
		for range 40 {
			name := randomName(r)
			if got := c.Get(nil, space, name); string(got) != rows[name] || got != nil && (!c.MayHave(space, name) || name >= limits[space]) {
				return fmt.Errorf("%q of space %d, whose limit is %q, is %q and not %q", name, space, limits[space], got, rows[name])
			}
		}
		got := map[string]string{}
		for from, more := "", true; more; {
			start := from
			more = false
			scanner.Scan(space, from, func(key string, value []byte) bool {
				from, more = strings.Clone(key), key > start && r.IntN(8) == 0
				got[from] = string(value)
				return !more
			})
		}
		if !maps.Equal(got, rows) {
			return fmt.Errorf("scans with pauses find %d rows of space %d, and not %d", len(got), space, len(rows))
		}
	}
	return err
}

func TestWritersReadersMergesAndErasuresAgreeWithAModel(t *testing.T) {
	seed := rand.Uint64()
	fs, models := vfs.NewMem(), []model{{}, {}, {}}
	for life := range uint64(3) {
		o := tiny(fs)
		o.Budget.Adjust(disk.Busy)
		c := must(Open(o))
		var users sync.WaitGroup
		for i, m := range models {
			users.Go(func() {
				r := rand.New(rand.NewPCG(seed, life*3+uint64(i)))
				for range 60 {
					before, old, b := m.clone(), c.Snapshot(), c.Begin()
					m.change(b, r, allSpaces()[3*i:][:3]...)
					check(b.Commit())
					if i == 0 && r.IntN(20) == 0 {
						must(c.Erase(t.Context()))
					}
					err := errors.Join(m.compare(c, r), before.differs(old, ""))
					if old.Close(); err != nil {
						t.Errorf("seed %d: %v", seed, err)
						return
					}
				}
			})
		}
		users.Wait()
		check(c.Close())
	}
}

// hooked calls a function before each operation. An error fails that.
func hooked(fs vfs.FS, hook func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(hook))
}

func isRowWrite(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, fileSuffix)
}

// fill commits rows with the numbers from first on, in steps.
func fill(c *Tables, space disk.Space, first, step, count int) {
	b := c.Begin()
	for i := range count {
		b.Put(space, numbered(first+i*step), binary.BigEndian.AppendUint64([]byte("value"), rand.Uint64()))
	}
	check(b.Commit())
}

func numbered(n int) string { return fmt.Sprintf("a row with the number %09d", n) }

func TestASpaceThatIsClearedDuringAMergeStaysEmpty(t *testing.T) {
	var armed atomic.Bool
	var c *Tables
	c = must(Open(usual(hooked(vfs.NewMem(), func(op errorfs.Op) error {
		if isRowWrite(op) && armed.Swap(false) {
			b := c.Begin()
			b.Clear(0)
			return errors.Join(b.Commit(), c.Begin().Commit()) // the second finds no run that needs the clearing
		}
		return nil
	}), "tables")))
	defer c.Close()
	fill(c, 0, 0, 1, 10)
	armed.Store(true)
	must(c.Erase(t.Context()))
	if live, _ := c.Size(); armed.Load() || c.Get(nil, 0, numbered(1)) != nil || live > 0 {
		t.Errorf("the rows are back, with %d bytes", live)
	}
}

func TestAPowerCutAtAnyPointLeavesWholeBatches(t *testing.T) {
	fs, r, m := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1)), model{}
	c := must(Open(tiny(fs)))
	check(errors.Join(c.Begin().Commit(), c.Close(), must(fs.OpenDir("")).Sync()))
	cutPowerThroughout(t, fs, m, r, 12)
}

// cutPowerThroughout commits batches, and checks what a power cut before each write would have left.
func cutPowerThroughout(t *testing.T, fs *vfs.MemFS, m model, r *rand.Rand, batches int) {
	type crash struct {
		fs        vfs.FS
		committed int
	}
	var mu sync.Mutex
	var crashes []crash
	var committed atomic.Int64
	luck, history := rand.New(rand.NewPCG(2, 2)), []model{m.clone()}
	c := must(Open(tiny(hooked(fs, func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if done := committed.Load(); op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes = append(crashes, crash{fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: luck.IntN(3) * 50, RNG: luck}), int(done)})
		}
		return nil
	}))))
	for i := range batches {
		b := c.Begin()
		b.Mark("count", make([]byte, i+1))
		m.change(b, r, allSpaces()...)
		check(b.Commit())
		committed.Add(1)
		history = append(history, m.clone())
	}
	must(c.Erase(t.Context()))
	check(c.Close())
	for i, crash := range crashes {
		c := must(Open(tiny(crash.fs)))
		count := len(c.Marker("count"))
		if err := errors.Join(history[count].compare(c, r), c.Close()); err != nil || count < crash.committed {
			t.Fatalf("crash %d left %d of %d batches: %v", i, count, crash.committed, err)
		}
	}
}

func TestAFullDiskPutsMergesOffAndLeavesNoFileOfTheirs(t *testing.T) {
	for _, refused := range []string{fileSuffix, nextContentsName} {
		var full atomic.Bool
		fs, r, m := vfs.NewMem(), rand.New(rand.NewPCG(1, 1)), model{}
		c := must(Open(tiny(hooked(fs, func(op errorfs.Op) error {
			if full.Load() && op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, refused) {
				return ErrMergePutOff
			}
			return nil
		}))))
		for range 3 {
			b := c.Begin()
			m.change(b, r, allSpaces()...)
			check(b.Commit())
		}
		c.Settle()
		full.Store(true)
		bulk := c.BeginBulk()
		bulk.Put(0, "copied", []byte("value"))
		_, err := c.Erase(t.Context())
		if failed := bulk.Commit(); !errors.Is(err, ErrMergePutOff) || !errors.Is(failed, ErrMergePutOff) {
			t.Errorf("the erasure gave %v, and the copy %v", err, failed)
		}
		check(m.compare(c, r))
		full.Store(false)
		must(c.Erase(t.Context()))
		check(errors.Join(m.compare(c, r), c.Close()))
		if files, tables := len(must(fs.List("tables"))), len(slices.Collect(c.current.Load().tables)); files != tables+1 {
			t.Errorf("%d tables have %d files", tables, files)
		}
		if _, merging := c.Size(); merging != 0 {
			t.Errorf("%d bytes count as a merge's", merging)
		}
	}
}

func TestRowsOutOfOrderAreRefused(t *testing.T) {
	c := must(Open(tiny(vfs.NewMem())))
	defer c.Close()
	b := c.Begin()
	b.Put(0, "b", []byte("value"))
	b.Put(0, "a", []byte("value"))
	if err := b.Commit(); err == nil || c.Get(nil, 0, "b") != nil {
		t.Errorf("the batch gave %v", err)
	}
}
