package store

import (
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// lockless lets a store be opened again after one that never let go, as the end of a process does.
type lockless struct{ vfs.FS }

func (lockless) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// A process is killed between replacing the tables' contents and syncing their directory. The next one reads the
// new checkpoint from the page cache, and reuses the files of the one before. Then the power fails.
func TestPowerLossAfterAKillInsideACheckpoint(t *testing.T) {
	w, fs := newWorkload(t, 1), vfs.NewCrashableMem()
	var doomed, killed atomic.Bool
	w.open("data", tiny(errorfs.Wrap(lockless{fs}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if killed.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.EIO
		}
		if doomed.Load() && op.Kind == errorfs.OpRename && strings.Contains(op.Path, "CONTENTS") {
			killed.Store(true)
		}
		return nil
	}))))
	w.run(700)
	for doomed.Store(true); !w.store.Failed(); {
		w.write()
	}
	_ = w.store.Close() // it reports the failure

	var mu sync.Mutex
	var crashes []*vfs.MemFS
	synced := w.synced.Load()
	w.open("data", tiny(beforeWrites(linkAlone{lockless{fs}, &mu}, func() error {
		mu.Lock()
		defer mu.Unlock()
		crashes = append(crashes, fs.CrashClone(vfs.CrashCloneCfg{}))
		return nil
	})))
	w.store.Checkpoint()
	w.close()
	for _, crashed := range crashes {
		after := newWorkload(t, 0)
		after.history = w.history
		after.synced.Store(synced)
		after.open("data", tiny(crashed))
		after.close()
	}
}
