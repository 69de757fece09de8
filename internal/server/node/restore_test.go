package node

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"rove.example/rove/internal/storage/store"
)

// stoppedNode returns a data directory and the path of everything in it.
func stoppedNode(t *testing.T) (dir string, paths []string) {
	t.Helper()
	dir = t.TempDir()
	disk, err := store.Open(filepath.Join(dir, "store"), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if err := disk.Close(); err != nil {
		t.Fatal(err)
	}
	err = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		paths = append(paths, path)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return dir, paths
}

func isMarked(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, restoredName))
	return err == nil
}

func TestRestoredCopyIsSyncedBeforeItsMark(t *testing.T) {
	dir, paths := stoppedNode(t)
	var before, after []string
	err := markRestored(dir, func(path string) error {
		if isMarked(dir) {
			after = append(after, path)
		} else {
			before = append(before, path)
		}
		return syncPath(path)
	})
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(before, paths) {
		t.Errorf("before the mark, %q were synced, not %q", before, paths)
	}
	if want := []string{filepath.Join(dir, restoredName), dir}; !slices.Equal(after, want) {
		t.Errorf("after the mark, %q were synced, not %q", after, want)
	}

	cfg := Config{Dir: dir, Log: slog.New(slog.DiscardHandler)}
	declared, err := cfg.pendingRestore()
	if err != nil || declared == nil {
		t.Fatal("the next start has no restore to declare:", err)
	}
	declared()
	if isMarked(dir) {
		t.Error("the mark outlasts the declaration")
	}
}

func TestCopyThatCannotBeSyncedGetsNoMark(t *testing.T) {
	for cause, refused := range map[error]bool{syscall.EIO: true, fs.ErrPermission: false} {
		dir, paths := stoppedNode(t)
		err := markRestored(dir, func(path string) error {
			if path == paths[len(paths)-1] {
				return cause
			}
			return nil
		})
		if errors.Is(err, cause) != refused || isMarked(dir) == refused {
			t.Errorf("after %q, the error is %v, and the mark is there: %v", cause, err, isMarked(dir))
		}
	}
}
