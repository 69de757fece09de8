package store

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCorruptBlockInAnyTableStopsTheStart(t *testing.T) {
	t.Parallel()
	original, o := t.TempDir(), tiny(vfs.Default)
	w := newWorkload(t, 1)
	w.open(original, o)
	w.run(2000)
	w.store.AwaitCheckpoint()
	if err := w.store.Close(); err != nil {
		t.Fatal(err)
	}
	s := must(Open(original, o))
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	tried := 0
	for _, path := range must(filepath.Glob(filepath.Join(original, tablesName, "*.rows"))) {
		dir, name := t.TempDir(), filepath.Base(path)
		if err := os.CopyFS(dir, os.DirFS(original)); err != nil {
			t.Fatal(err)
		}
		if err := flip(3)(filepath.Join(dir, tablesName, name)); err != nil {
			t.Fatal(err)
		}
		s, err := Open(dir, o)
		if err == nil {
			_ = s.Close()
		}
		if tried++; err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("with %s damaged, Open gave: %v", name, err)
		}
	}
	if tried == 0 {
		t.Fatal("the store has no tables")
	}
}

func TestAReplayStopsAtADamagedTableAndDoesNotBlameTheWAL(t *testing.T) {
	o := tiny(vfs.NewMem())
	s := must(reopen("data", o))
	s.AppendWAL([]byte("first"))
	s.AppendWAL([]byte("second"))
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	s = must(Open("data", o))
	defer s.Close()
	damage, applied := errors.New("a table is corrupt"), 0
	err := s.Replay(func([]byte) error {
		applied++
		s.health.fail(damage)
		return nil
	})
	if applied != 1 || !errors.Is(err, damage) || strings.Contains(err.Error(), walName) {
		t.Errorf("the replay applied %d records, and gave: %v", applied, err)
	}
}
