package store

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
)

func whole(_ int, value []byte) []byte { return value }

// transfer passes a stream on, up to so many bytes. If that is all, it waits for the import's end.
func transfer(from disk.Export, to disk.Import, most int, meanwhile func()) error {
	defer from.Close()
	for offset := 0; offset < most; {
		if done, err := to.Done(); done {
			return err
		}
		if some, last := from.Peek(offset); len(some) > 0 && len(some) <= to.Room() {
			to.Write(some, last)
			offset += len(some)
			from.Discard(offset)
		} else {
			meanwhile()
		}
	}
	return nil
}

func doze() { time.Sleep(50 * time.Microsecond) }

func freshSpaces(round, count int) (spaces []disk.Space) {
	for i := range count {
		spaces = append(spaces, disk.Space(disk.FirstWideSpace+16*round+i))
	}
	return spaces
}

func TestATransferHasTheTablesAsTheyWereAndOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	from, to, fs := newWorkload(t, 1), newWorkload(t, 2), vfs.NewCrashableMem()
	from.open("from", tiny(vfs.NewMem()))
	to.open("to", tiny(fs))
	copied := model{}
	check := func(s *Store) {
		for space := range copied {
			copied.checkScan(t, s, space, "", 1<<30)
		}
	}
	for round := range 20 {
		from.run(200)
		to.run(50)
		spaces := freshSpaces(round, len(testSpaces))
		for i, space := range testSpaces {
			copied[spaces[i]] = maps.Clone(from.model[space])
		}
		x := from.store.Export(testSpaces, whole)
		from.run(100)
		if err := transfer(x, to.store.Import(spaces), 1<<30, doze); err != nil {
			t.Fatal(err)
		}
		check(to.store)
	}
	from.close()
	to.close()
	to.open("to", tiny(fs.CrashClone(vfs.CrashCloneCfg{})))
	check(to.store)
	to.close()
}

// filledStore has so many rows in table 1, which compress to about half.
func filledStore(o Options, dir string, rows, valueBytes int) *Store {
	s, value, random := must(reopen(dir, o)), make([]byte, valueBytes), rand.NewChaCha8([32]byte{})
	for i := range rows {
		_, _ = random.Read(value[:valueBytes/2])
		if s.Retire(1, fmt.Sprintf("parcel-%09d", i), 0, value); s.WantsCheckpoint() {
			s.Checkpoint()
			s.AwaitCheckpoint()
		}
	}
	return s
}

func TestAnImportThatIsCancelledLeavesNothing(t *testing.T) {
	t.Parallel()
	cancelImport(t, false)
	cancelImport(t, true)
}

func cancelImport(t *testing.T, committed bool) {
	const rows, valueBytes = 1 << 17, 20
	fs, bytes := vfs.NewMem(), rows*(valueBytes+10)
	if committed {
		bytes = math.MaxInt
	}
	s, spaces := filledStore(Options{fs: fs}, "data", rows, valueBytes), freshSpaces(0, 1)
	to := s.Import(spaces)
	if err := transfer(s.Export([]disk.Space{1}, whole), to, bytes, doze); err != nil {
		t.Fatal(err)
	}
	if got := s.cold.Get(nil, spaces[0], "parcel-000000000"); got != nil != committed {
		t.Errorf("the import is whole: %v, and its first row is %q", committed, got)
	}
	to.Cancel()
	s.Clear(spaces[0])
	s.Checkpoint()
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	s = must(reopen("data", Options{fs: fs}))
	defer s.Close()
	model{}.checkScan(t, s, spaces[0], "", 1)
}

func TestAMalformedStreamFailsOnlyItsImport(t *testing.T) {
	s := must(reopen("data", tiny(vfs.NewMem())))
	defer s.Close()
	for i, stream := range []string{"\x01\x01\x01kv", "\x02\x01\x01kv\x00", "\x01\x01\x01kv\x01\x01\x01av\x00", "\x01\x01\x00k\x00"} {
		to := s.Import(freshSpaces(i, 1))
		to.Write([]byte(stream), true)
		done, err := to.Done()
		for ; !done; done, err = to.Done() {
			doze()
		}
		if !errors.Is(err, disk.ErrBadRows) || s.Failed() {
			t.Errorf("%q ends with %v", stream, err)
		}
	}
}

func BenchmarkTransfer(b *testing.B) {
	const rows, valueBytes = 500_000, 200
	s := filledStore(Options{}, b.TempDir(), rows, valueBytes)
	defer s.Close()
	b.SetBytes(rows * valueBytes)
	for round := 0; b.Loop(); round++ {
		if err := transfer(s.Export([]disk.Space{1}, whole), s.Import(freshSpaces(round, 1)), 1<<30, doze); err != nil {
			b.Fatal(err)
		}
	}
}

// A scan that finds a table empty lets Clear skip it, so the cold tables still have its deletions when a copy arrives.
func TestOldDeletionsHideNoImportedRow(t *testing.T) {
	t.Parallel()
	s, spaces := filledStore(Options{fs: vfs.NewMem()}, "data", 1000, 100), freshSpaces(0, 2)
	defer s.Close()
	const key = "parcel-000000007"
	copyTo := func(space disk.Space) {
		if err := transfer(s.Export([]disk.Space{1}, whole), s.Import([]disk.Space{space}), math.MaxInt, doze); err != nil {
			t.Fatal(err)
		}
	}
	copyTo(spaces[0])
	for _, value := range []string{"old", ""} {
		b := s.cold.Begin()
		b.Put(spaces[1], key, []byte(value))
		if err := b.Commit(); err != nil {
			t.Fatal(err)
		}
	}
	s.restoreLimit(spaces[1], anyKey)
	model{}.checkScan(t, s, spaces[1], "", 1)
	s.Clear(spaces[1])
	s.Checkpoint()
	s.AwaitCheckpoint()
	if copyTo(spaces[1]); s.Get(spaces[1], key) == nil {
		t.Error("the copy lacks the row that its table once deleted")
	}
}
