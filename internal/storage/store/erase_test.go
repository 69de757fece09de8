package store

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"
)

// filesWith lists the files under dir that have the text.
func filesWith(dir, text string) (names []string) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) {
			names = append(names, path)
		}
		return nil
	})
	return names
}

func (s *Store) awaitErasureOf(t *testing.T, dir, secret string) {
	t.Helper()
	s.EraseEvery(time.Millisecond)
	for deadline := time.Now().Add(20 * time.Second); len(filesWith(dir, secret)) > 0; time.Sleep(10 * time.Millisecond) {
		if s.WantsCheckpoint() {
			s.Checkpoint()
		}
		if time.Now().After(deadline) {
			t.Fatalf("deleted values are still in %q", filesWith(dir, secret))
		}
	}
}

func TestDeletedEntriesLeaveEveryFile(t *testing.T) {
	const secret = "q7Zx-4Kp9-mW2v" // it stays literal in a compressed block
	dir, o := t.TempDir(), Options{segmentBytes: 64 << 10, CacheBytes: 64 << 10}
	s := must(reopen(dir, o))
	for n := range 3000 { // through reused segments, both hot files and the cold tables
		value := []byte(rand.Text() + secret + rand.Text())
		s.AppendWAL(value)
		s.Put(1, strconv.Itoa(n), value)
		if n%300 == 0 || n > 2997 {
			s.Checkpoint()
			s.awaitCheckpoint()
		}
	}
	s.Put(2, "kept", []byte("value"))
	if found := filesWith(dir, secret); len(found) < 5 {
		t.Fatalf("the values reached only %q", found)
	}
	for n := range 3000 {
		s.Delete(1, strconv.Itoa(n))
	}
	s.Checkpoint()
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}

	s = must(reopen(dir, o)) // which must not forget that an erasure is owed
	s.awaitErasureOf(t, dir, secret)
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	s = must(reopen(dir, o))
	defer s.Close()
	if string(s.Get(2, "kept")) != "value" || s.Stats().DiskBytes == 0 {
		t.Errorf("an entry is lost, or the files are not counted: %+v", s.Stats())
	}
}

// A spare has entries only in its WAL, and deletes nothing.
func TestOldRecordsLeaveTheWALOfAStoreThatDeletesNothing(t *testing.T) {
	const secret = "q7Zx-4Kp9-mW2v"
	dir := t.TempDir()
	s := must(reopen(dir, Options{segmentBytes: 64 << 10}))
	defer s.Close()
	s.AppendWAL([]byte(secret))
	s.Checkpoint()
	s.awaitCheckpoint()
	if len(filesWith(dir, secret)) == 0 {
		t.Fatal("the record has reached no file")
	}
	s.awaitErasureOf(t, dir, secret)
}
