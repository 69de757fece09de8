package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
)

// Some files have nothing of the scanned spaces, and a large value next.
func TestAScanDoesNotReadALargeValueOfAnotherSpace(t *testing.T) {
	const spaces = 100
	large, fs := noise(5<<20), &countingFS{FS: vfs.NewMem()}
	o := Options{fs: fs, FamilyOf: func(disk.Space) disk.Family { return disk.Ordered }, segmentBytes: 256 << 10, CacheBytes: 1}
	s := must(reopen("data", o))
	for i := range 3 {
		s.Put(0, "first", []byte{byte(i)})
		s.Put(spaces+1, fmt.Sprint(i), large)
		checkpointNow(s)
	}
	for space := range disk.Space(spaces) {
		s.Put(space+1, "small", []byte("a value"))
	}
	checkpointNow(s)
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}

	s = must(reopen("data", o))
	defer s.Close()
	s.cold.Settle()
	before, found := fs.read.Load(), 0
	for space := range disk.Space(spaces) {
		s.Scan(space+1, "", func(string, []byte) bool { found++; return true })
	}
	if read := fs.read.Load() - before; found != spaces || s.Stats().ColdReads < spaces || read > 1<<20 {
		t.Errorf("%d scans of the cold tables found %d entries and read %d bytes", s.Stats().ColdReads, found, read)
	}
	for i := range 3 {
		if !bytes.Equal(s.Get(spaces+1, fmt.Sprint(i)), large) {
			t.Errorf("large value %d has changed", i)
		}
	}
}

func checkpointNow(s *Store) {
	for s.Checkpoint(); s.busy; s.tidy() {
		s.AwaitCheckpoint()
	}
}

// A block that a scan passes over might hide a key, or the deletion of one.
func TestLabelsChangeNoScan(t *testing.T) {
	const spaces = 40 // more than a label can list
	s := must(reopen("data", Options{fs: vfs.NewMem(), segmentBytes: 256 << 10, CacheBytes: 1}))
	defer s.Close()
	random, want := rand.New(rand.NewPCG(1, 1)), make([]map[string]string, spaces)
	for space := range want {
		want[space] = map[string]string{}
	}
	for round := range 30 {
		for range 200 {
			space, key := disk.Space(random.IntN(spaces)), fmt.Sprint(random.IntN(8))
			switch n := random.IntN(50); {
			case n == 0:
				s.Clear(space)
				clear(want[space])
			case n < 20:
				s.Delete(space, key)
				delete(want[space], key)
			default:
				want[space][key] = fmt.Sprintf("%*d", 1+random.IntN(16<<10)*(round%2), round)
				s.Put(space, key, []byte(want[space][key]))
			}
		}
		checkpointNow(s)
		for space := range disk.Space(spaces) {
			got := map[string]string{}
			s.Scan(space, "", func(key string, value []byte) bool { got[strings.Clone(key)] = string(value); return true })
			if !maps.Equal(got, want[space]) {
				t.Fatalf("round %d: the scan of space %d is wrong, with %d entries for %d", round, space, len(got), len(want[space]))
			}
		}
		if round%10 == 5 {
			if _, err := s.cold.Erase(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
	}
}
