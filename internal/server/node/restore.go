package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"rove.example/rove/internal/storage/store"
)

// restoredName is a file in the data directory. While it is there, the node has a restore to declare.
const restoredName = "RESTORED"

// MarkRestored makes the node that next starts on a data directory declare a restore, before it does any work.
func MarkRestored(dir string) error {
	if err := store.CheckStopped(filepath.Join(dir, "store")); err != nil {
		return err
	}
	mark, err := os.Create(filepath.Join(dir, restoredName))
	if err != nil {
		return err
	}
	parent, err := os.Open(dir)
	if err != nil {
		return errors.Join(err, mark.Close())
	}
	return errors.Join(mark.Sync(), mark.Close(), parent.Sync(), parent.Close())
}

// pendingRestore returns core.Config's Restored.
func (cfg *Config) pendingRestore() (declared func(), err error) {
	path := filepath.Join(cfg.Dir, restoredName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("looking for the mark of a restore: %w", err)
	}
	cfg.Log.Warn("this disk is from a backup: the node takes no events until the cluster knows")
	return func() {
		if err := os.Remove(path); err != nil {
			cfg.Log.Error("remove the mark of the restore, or the next start declares another", "error", err)
		}
	}, nil
}
