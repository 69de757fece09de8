package store

import (
	"bytes"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// fillable returns a disk that has no room while full is set.
func fillable(full *atomic.Bool) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpRename, errorfs.OpLink:
			if full.Load() {
				return &os.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
			}
		}
		return nil
	}))
}

func TestAFullDiskKeepsNoProcessFromExiting(t *testing.T) {
	var full atomic.Bool
	defer full.Store(false)
	s := must(Open("store", Options{fs: fillable(&full), MakeRoom: func() bool { return false }}))
	if err := s.Replay(func([]byte) error { return nil }); err != nil {
		t.Fatal(err)
	}
	s.Put(1, "key", []byte("value"))
	full.Store(true)
	s.Checkpoint()
	s.Flush()
	closed := make(chan error, 1)
	go func() { closed <- s.CloseForExit() }()
	select {
	case err := <-closed:
		if err != nil {
			t.Error(err)
		}
	case <-time.After(time.Minute):
		t.Error("it still waits for room")
	}
}

func TestAFullDiskDelaysWritesAndLosesNone(t *testing.T) {
	var full atomic.Bool
	var asked atomic.Int64
	fs := fillable(&full)
	open := func() *Store {
		s := must(Open("store", Options{fs: fs, CacheBytes: 4 << 10, MakeRoom: func() bool { return asked.Add(1) <= 3 }}))
		if err := s.Replay(func([]byte) error { return nil }); err != nil {
			t.Fatal(err)
		}
		return s
	}
	s, value := open(), bytes.Repeat([]byte("v"), 500)
	for i := range 100 {
		s.Put(1, fmt.Sprint(i), value)
	}
	s.AppendWAL([]byte("record"))
	full.Store(true)
	s.Checkpoint()
	s.Flush()
	for !s.WaitsForRoom() && !s.Failed() {
		time.Sleep(time.Millisecond)
	}
	full.Store(false)
	if err := s.Close(); err != nil || asked.Load() <= 3 || s.Stats().Checkpoints != 1 || s.WaitsForRoom() {
		t.Fatalf("after %d calls for room and %d checkpoints: %v", asked.Load(), s.Stats().Checkpoints, err)
	}
	s = open()
	defer s.Close()
	for i := range 100 {
		if !bytes.Equal(s.Get(1, fmt.Sprint(i)), value) {
			t.Fatalf("entry %d is lost", i)
		}
	}
}
