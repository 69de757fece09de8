package store

import (
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestLackOfDescriptorsIsNoFailedDisk(t *testing.T) {
	var opens, refused atomic.Int64
	scarce := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpCreate, errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpList:
			if opens.Add(1)%2 == 1 {
				refused.Add(1)
				return &os.PathError{Op: "open", Path: op.Path, Err: syscall.EMFILE}
			}
		}
		return nil
	}))
	s, err := Open("store", Options{fs: scarce})
	if err != nil {
		t.Fatal(err)
	}
	if err := s.Replay(func([]byte) error { return nil }); err != nil {
		t.Fatal(err)
	}
	s.AppendWAL([]byte("record"))
	if err := s.Close(); err != nil || refused.Load() == 0 {
		t.Errorf("after %d refusals: %v", refused.Load(), err)
	}
}
