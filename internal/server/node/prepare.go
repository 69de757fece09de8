package node

import (
	"bufio"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/storage/store"
)

// ShardReader gives read the copy of a shard.
type ShardReader func(shard int, read func(head []byte, rows *bufio.Reader) error) error

// Prepare makes a data directory from a part of a backup. The store appears there only once it is whole.
func Prepare(dir string, backup *control.Backup, part cluster.Part, shards ShardReader) error {
	path, unfinished := filepath.Join(dir, "store"), filepath.Join(dir, "store.unfinished")
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s has a node's data already: move it aside", dir)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.RemoveAll(unfinished); err != nil {
		return err
	}
	defer os.RemoveAll(unfinished)
	err := withStore(unfinished, func(s *store.Store, cfg core.Config) error { return fillStore(s, cfg, backup, part, shards) })
	if err == nil {
		err = os.Rename(unfinished, path)
	}
	if err != nil {
		return err
	}
	return syncPath(dir)
}

func fillStore(s *store.Store, cfg core.Config, backup *control.Backup, part cluster.Part, shards ShardReader) error {
	restoring, err := core.BeginRestore(cfg)
	if err := errors.Join(err, s.RaiseFormat(int(backup.Format))); err != nil {
		return err
	}
	stored := func() error {
		if s.WantsCheckpoint() {
			s.Checkpoint()
			s.AwaitCheckpoint()
		}
		if s.Failed() {
			return errors.New("the disk has failed")
		}
		return nil
	}
	for shard := range backup.Shards {
		if !part.Has(shard) {
			continue
		}
		err := shards(shard, func(head []byte, rows *bufio.Reader) error { return restoring.AddShard(shard, head, rows, stored) })
		if err != nil {
			return err
		}
	}
	restoring.Finish(backup, part)
	s.Checkpoint()
	return nil
}
