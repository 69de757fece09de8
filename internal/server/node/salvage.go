package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"rove.example/rove/internal/migrate"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/storage/store"
)

// Salvage visits the monitors in a stopped node's data directory. Opening a store writes to it, so it works on a copy in a scratch directory.
func Salvage(dir, scratch string, visit func(*request.Salvaged) error) error {
	original := filepath.Join(dir, "store")
	if err := store.CheckStopped(original); err != nil {
		return err
	}
	copied, err := os.MkdirTemp(scratch, "rove-salvage-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(copied)
	if err := os.CopyFS(copied, os.DirFS(original)); err != nil {
		return fmt.Errorf("copying the store to %s: %w", copied, err)
	}
	migrated, err := migrate.Prepare(context.Background(), copied, migrate.Options{FamilyOf: replica.FamilyOf})
	if err != nil {
		return err
	}
	defer migrated.Close()
	return withStore(migrated.Dir, func(_ *store.Store, cfg core.Config) error { return core.Salvage(cfg, visit) })
}

// withStore opens a store for work that needs no running node. A store waits on a full disk, so the work is then abandoned, and the process should end.
func withStore(path string, work func(*store.Store, core.Config) error) error {
	ended := make(chan error, 1)
	end := func(err error) {
		select {
		case ended <- err:
		default:
		}
	}
	go func() {
		s, err := store.Open(path, store.Options{FamilyOf: replica.FamilyOf, MakeRoom: func() bool {
			end(fmt.Errorf("the disk of %s is full", path))
			return false
		}})
		if err == nil {
			err = work(s, core.Config{Disk: s, Replay: s.Replay, Rand: newRand(), Log: slog.New(slog.DiscardHandler)})
			err = errors.Join(err, s.Close())
		}
		end(err)
	}()
	return <-ended
}
