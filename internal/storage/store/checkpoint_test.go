package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
)

func TestDiskUseLevelsOffWhenKeysAreDeleted(t *testing.T) {
	t.Parallel()
	const rounds, perRound, valueBytes = 200, 200, 1000
	fs, noise := vfs.NewMem(), rand.NewChaCha8([32]byte{})
	s := must(reopen("data", Options{fs: fs, segmentBytes: 256 << 10, CacheBytes: 100 << 10, WALBytes: 1 << 20}))
	defer s.Close()
	key := func(n int) string { return strconv.Itoa(n * 7919 % 1_000_003) }
	for n := range rounds * perRound {
		value := make([]byte, valueBytes)
		_, _ = noise.Read(value)
		s.AppendWAL(value)
		s.Put(0, key(n), value)
		s.Delete(0, key(n-5*perRound))
		if n%perRound == 0 {
			s.Checkpoint()
			s.AwaitCheckpoint()
		}
	}
	used := func() (bytes int64) {
		for _, dir := range []directory{s.dir.sub(walName), s.dir.sub(tablesName)} {
			for _, name := range must(fs.List(dir.path)) {
				if info, err := fs.Stat(dir.file(name)); err == nil {
					bytes += info.Size()
				}
			}
		}
		return bytes
	}
	for deadline := time.Now().Add(20 * time.Second); used() > rounds*perRound*valueBytes/4; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d bytes on disk, for 1 MB of live values", used())
		}
	}
}

func TestCheckpointIsDueByAgeOnlyAfterAChange(t *testing.T) {
	s := must(reopen("data", Options{fs: vfs.NewMem(), CheckpointAge: time.Millisecond}))
	defer s.Close()
	for !s.aged.Load() {
		time.Sleep(time.Millisecond)
	}
	if s.WantsCheckpoint() {
		t.Fatal("due with no change")
	}
	if s.Put(0, "k", []byte("v")); !s.WantsCheckpoint() {
		t.Fatal("not due after a change")
	}
}

func TestLargeValuesFillTheCacheOnlyPastTheirOwnRoom(t *testing.T) {
	s := must(reopen("data", Options{fs: vfs.NewMem(), segmentBytes: 256 << 10, CacheBytes: 1 << 20}))
	defer s.Close()
	value := make([]byte, largeRoom/3)
	s.Put(0, "a", value)
	if s.Splice(0, "a", len(value), value); s.WantsCheckpoint() || s.Backlog() > 0 {
		t.Error("one large value fills the cache")
	}
	if s.Put(0, "b", value); !s.WantsCheckpoint() {
		t.Error("large values never fill the cache")
	}
	s.Delete(0, "a")
	if s.Clear(0); s.cache.large != 0 {
		t.Errorf("an empty cache has %d large bytes", s.cache.large)
	}
}

func TestRetiredEntriesLeaveACacheThatHasRoom(t *testing.T) {
	s := must(reopen("data", Options{fs: vfs.NewMem(), segmentBytes: 256 << 10}))
	defer s.Close()
	value := []byte("a value")
	age := func() {
		for range 2 * retiredFor * writesPerClock {
			s.Put(0, "other", value)
		}
	}
	want := func(key string, cached bool) {
		t.Helper()
		if got := s.cache.find(0, key, hashKey(0, key)) != 0; got != cached {
			t.Errorf("is %q cached? %v", key, got)
		}
		if s.Get(0, key) == nil {
			t.Errorf("%q is lost", key)
		}
	}
	s.Put(0, "active", value)
	s.Retire(0, "retired", 0, value)
	s.Retire(0, "large", 0, make([]byte, 2*maxCell))
	s.Retire(0, "again", 0, value)
	s.Retire(0, "again", 1, value)
	s.Put(0, "while frozen", value)
	s.Checkpoint()
	s.Retire(0, "while frozen", 1, value)
	checkpointNow(s)
	age()
	s.Retire(0, "just now", 0, value)
	checkpointNow(s)
	for key, cached := range map[string]bool{"active": true, "retired": false, "large": true, "again": true, "while frozen": false, "just now": true} {
		want(key, cached)
	}
	s.Retire(0, "retired", 1, value) // it has been read back
	age()
	checkpointNow(s)
	want("retired", true)
}

func TestALargeValueIsNotReadWithItsNeighbours(t *testing.T) {
	const spaces = 100
	fs := &countingFS{FS: vfs.NewMem()}
	s := must(reopen("data", Options{fs: fs, segmentBytes: 256 << 10, CacheBytes: 1 << 10}))
	defer s.Close()
	for space := range disk.Space(spaces) {
		s.Put(space, "small", []byte("a value of some bytes"))
	}
	s.Put(spaces, "large", noise(8<<20))
	checkpointNow(s)
	before, found := fs.read.Load(), 0
	for space := range disk.Space(spaces) {
		s.Scan(space, "", func(string, []byte) bool { found++; return true })
	}
	read := fs.read.Load() - before
	if found != spaces || s.Stats().ColdReads < spaces/2 || read > 1<<20 {
		t.Errorf("%d scans of the cold tables found %d entries and read %d bytes", s.Stats().ColdReads, found, read)
	}
}

func TestACheckpointKeepsMuchOnlyWhileThatIsUsed(t *testing.T) {
	const cacheBytes = 1 << 20
	s := must(reopen("data", Options{fs: vfs.NewMem(), segmentBytes: 256 << 10, CacheBytes: cacheBytes}))
	defer s.Close()
	value, next := noise(100), 0
	for _, c := range []struct{ keys, leastHot, mostHot int64 }{{math.MaxInt, 1, cacheBytes / 8}, {4000, 4000 * 100, cacheBytes}, {math.MaxInt, 1, cacheBytes / 8}} {
		for range 9 {
			for range 5000 {
				next++
				key := fmt.Sprint(int64(next) % c.keys)
				s.Get(0, key)
				s.Put(0, key, value)
			}
			checkpointNow(s)
		}
		if hot := s.last.hotBytes; hot < c.leastHot || hot > c.mostHot {
			t.Errorf("%+v: the hot file has %d bytes", c, hot)
		}
	}
}

func TestACheckpointIsDueBeforeAReplayWouldTakeLong(t *testing.T) {
	s := must(reopen("data", Options{fs: vfs.NewMem(), segmentBytes: 256 << 10}))
	defer s.Close()
	for range 2 {
		writes := 0
		for ; !s.WantsCheckpoint() && writes <= mostWork; writes++ {
			s.Put(0, "key", []byte("value"))
		}
		if checkpointNow(s); writes < mostWork/2 || writes > mostWork {
			t.Errorf("it was due after %d writes", writes)
		}
	}
}
