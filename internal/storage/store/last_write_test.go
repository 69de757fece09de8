package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/verify/known"
)

// The damage leaves the bytes of a write that a power cut tore.
func TestDamageToTheLastSyncedWriteIsReported(t *testing.T) {
	t.Parallel()
	dir, record := t.TempDir(), []byte("an acknowledged record")
	o := Options{segmentBytes: 64 << 10}
	s := must(reopen(dir, o))
	s.AppendWAL(record)
	s.Gather()
	s.Sync(func(disk.Position) {})
	segment := filepath.Join(walName, segmentName(0))
	atCrash := must(os.ReadFile(filepath.Join(dir, segment)))
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	atCrash[bytes.Index(atCrash, record)] ^= 1
	if err := os.WriteFile(filepath.Join(dir, segment), atCrash, 0o600); err != nil {
		t.Fatal(err)
	}

	var dropped error
	if s, err := Open(dir, o); err == nil {
		defer s.Close()
		replayed := 0
		if err := s.Replay(func([]byte) error { replayed++; return nil }); err == nil && replayed == 0 {
			dropped = errors.New("a synced record is gone, and there is no error")
		}
	}
	known.Bug(t, dropped)
}
