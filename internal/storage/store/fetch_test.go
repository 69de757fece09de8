package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
)

// coldStore returns a store in which only the cold tables have the key "b", and a channel that hears of fetches.
func coldStore(t *testing.T) (*Store, <-chan struct{}) {
	t.Helper()
	o, fetched := tiny(vfs.NewMem()), make(chan struct{}, 1)
	o.CacheBytes, o.Fetched = 1, func() { fetched <- struct{}{} }
	o.FamilyOf = func(disk.Space) disk.Family { return disk.Ordered } // so an absent key takes a read too
	s, err := reopen("data", o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	s.Put(1, "0", []byte("first"))
	s.Put(1, "b", []byte("old"))
	spillAll(s)
	return s, fetched
}

func spillAll(s *Store) {
	s.Checkpoint()
	for s.AwaitCheckpoint(); s.busy; {
		s.tidy()
	}
}

func TestFetchSparesGetTheDisk(t *testing.T) {
	s, fetched := coldStore(t)
	for key, want := range map[string]string{"a": "", "b": "old"} {
		read := s.Fetch(1, key)
		if read == 0 {
			t.Fatalf("%q is ready before it was read", key)
		}
		<-fetched
		if ended := s.Fetched(); !slices.Equal(ended, []disk.Read{read}) {
			t.Fatalf("the reads %v have ended, not %v", ended, read)
		}
		if s.Fetch(1, key) != 0 {
			t.Fatalf("%q is not ready after it was read", key)
		}
		reads := s.Stats().ColdReads
		if got := string(s.Get(1, key)); got != want || s.Stats().ColdReads != reads {
			t.Errorf("Get(%q) gave %q after %d reads of its own, want %q after none", key, got, s.Stats().ColdReads-reads, want)
		}
	}
}

func TestAFetchNeverUndoesAChange(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Store)
		want   string
	}{
		"put":             {func(s *Store) { s.Put(1, "b", []byte("new")) }, "new"},
		"put and spilled": {func(s *Store) { s.Put(1, "b", []byte("new")); spillAll(s) }, "new"},
		"deleted":         {func(s *Store) { s.Delete(1, "b"); spillAll(s) }, ""},
		"cleared":         {func(s *Store) { s.Clear(1) }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			s, fetched := coldStore(t)
			s.Fetch(1, "b")
			<-fetched
			c.change(s)
			if got := string(s.Get(1, "b")); got != c.want {
				t.Errorf("Get gave %q, want %q", got, c.want)
			}
		})
	}
}
