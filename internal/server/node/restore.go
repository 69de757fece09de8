package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"rove.example/rove/internal/storage/store"
)

// restoredName is a file in the data directory. The node that finds it notes in its own state that it is marked, and removes it.
const restoredName = "RESTORED"

// MarkRestored makes the node that next starts on a data directory found a new cluster from it.
func MarkRestored(dir string) error { return markRestored(dir, syncPath) }

func markRestored(dir string, sync func(path string) error) error {
	if err := store.CheckStopped(filepath.Join(dir, "store")); err != nil {
		return err
	}
	if err := syncTree(dir, sync); err != nil {
		return err
	}
	mark := filepath.Join(dir, restoredName)
	if err := os.WriteFile(mark, nil, 0o600); err != nil {
		return err
	}
	return errors.Join(sync(mark), sync(dir))
}

// syncTree makes a fresh copy durable, which the store takes all files that it finds to be.
func syncTree(dir string, sync func(path string) error) error {
	return fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && (entry.IsDir() || entry.Type().IsRegular()) {
			err = sync(filepath.Join(dir, name))
		}
		if errors.Is(err, fs.ErrPermission) { // such as lost+found, which is not the node's
			return nil
		}
		return err
	})
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// pendingRestore returns core.Config's Restored.
func (cfg *Config) pendingRestore() (declared func(), err error) {
	path := filepath.Join(cfg.Dir, restoredName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("looking for the mark of a restore: %w", err)
	}
	cfg.Log.Warn("this disk is from a backup: the node founds a new cluster with the other seeds")
	return func() {
		// A mark that came back after a power cut would make every live monitor inconclusive again.
		if err := errors.Join(os.Remove(path), syncPath(cfg.Dir)); err != nil {
			cfg.Log.Error("remove the mark of the restore, or the next start founds another cluster", "error", err)
		}
	}, nil
}
