package store

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/sys/blockio"
)

// damagedAfterACrash returns a store whose one synced record has a flipped bit. It crashed at rest, or else just after the sync.
func damagedAfterACrash(t *testing.T, o Options, atRest bool) (dir string) {
	t.Helper()
	dir, record := t.TempDir(), []byte("an acknowledged record")
	s := must(reopen(dir, o))
	s.AppendWAL(record)
	s.Gather()
	s.Sync(func(disk.Position) {})
	for deadline := time.Now().Add(time.Minute); atRest && s.wal.head.Load() == blockio.BlockBytes && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	segment := filepath.Join(dir, walName, segmentName(0))
	atCrash := must(os.ReadFile(segment))
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	if !atRest {
		clear(atCrash[blockio.BlockBytes:])
	}
	atCrash[bytes.Index(atCrash, record)] ^= 1
	if err := os.WriteFile(segment, atCrash, 0o600); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestDamageToTheLastSyncedWriteIsReported(t *testing.T) {
	t.Parallel()
	o := Options{segmentBytes: 64 << 10}
	s, err := reopen(damagedAfterACrash(t, o, true), o)
	if err == nil {
		defer s.Close()
	}
	if err == nil || !strings.Contains(err.Error(), segmentName(0)+" is corrupt") {
		t.Errorf("a synced record is gone, and the error is: %v", err)
	}
}

// The damage leaves the bytes of a write that a power cut tore, so the store must open.
func TestDamageToAWriteJustBeforeACrashIsLogged(t *testing.T) {
	t.Parallel()
	var log bytes.Buffer
	o := Options{segmentBytes: 64 << 10, Log: slog.New(slog.NewTextHandler(&log, nil))}
	if err := must(reopen(damagedAfterACrash(t, o, false), o)).Close(); err != nil {
		t.Fatal(err)
	}
	if strings.Count(log.String(), "unfinished or damaged") != 1 {
		t.Errorf("the log is: %s", &log)
	}
}

// The syncer's own goroutine sleeps through a sync that its caller makes.
func TestACallersSyncIsVouchedForAfterALongRest(t *testing.T) {
	t.Parallel()
	s := must(reopen(t.TempDir(), Options{segmentBytes: 64 << 10}))
	defer s.Close()
	time.Sleep(2 * minRest)
	s.AppendWAL([]byte("an acknowledged record"))
	s.Gather()
	s.Sync(func(disk.Position) {})
	for deadline := time.Now().Add(time.Minute); s.wal.head.Load() == blockio.BlockBytes; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("no frame follows the record's")
		}
	}
}
