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
			s.AwaitCheckpoint()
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

func TestAValueThatACachedOneReplacesLeavesEveryFile(t *testing.T) {
	const secret = "q7Zx-4Kp9-mW2v"
	dir := t.TempDir()
	s := must(reopen(dir, Options{segmentBytes: 64 << 10, CacheBytes: 64 << 10}))
	defer s.Close()
	s.Put(1, "key", append([]byte(secret), make([]byte, 64<<10)...))
	s.Checkpoint()
	s.AwaitCheckpoint()
	if len(filesWith(filepath.Join(dir, tablesName), secret)) == 0 {
		t.Fatal("the value has not reached the cold tables")
	}
	s.Put(1, "key", []byte("small enough to stay"))
	s.awaitErasureOf(t, dir, secret)
	if got := string(s.Get(1, "key")); got != "small enough to stay" {
		t.Errorf("the value is %q", got)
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
	s.AwaitCheckpoint()
	if len(filesWith(dir, secret)) == 0 {
		t.Fatal("the record has reached no file")
	}
	s.awaitErasureOf(t, dir, secret)
}

func TestNodesThatStartTogetherEraseInTurnAndOnceAPeriod(t *testing.T) {
	const nodes, period = 5, int64(12 * time.Hour)
	started := time.Now().UnixNano()
	var firsts []int64
	for turn := range uint64(nodes) {
		first := nextTurn(started, period, 1+turn)
		if first <= started || first > started+period || nextTurn(first+int64(time.Minute), period, 1+turn) != first+period {
			t.Errorf("turn %d first comes after %v, or not a period after that", turn, time.Duration(first-started))
		}
		for _, other := range firsts {
			if apart := time.Duration(first - other).Abs(); int64(apart) < period/nodes/2 {
				t.Errorf("two turns are only %v apart", apart)
			}
		}
		firsts = append(firsts, first)
	}
}
