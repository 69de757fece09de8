package store

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// largeBlocks is by how much a file's values must exceed the usual size of its blocks for a lack of labels to matter.
const largeBlocks = 1 << 20

// labelOldFiles rewrites the files in which an earlier release left large blocks without labels.
func (c *coldTables) labelOldFiles(log *slog.Logger) error {
	old, err := c.unlabelledFiles()
	if len(old) > 0 {
		log.Info("rewriting tables with large values, once", "files", len(old))
	}
	for left := len(old); err == nil && left > 0 && len(old) > 0; left-- { // one merge may take in several
		if err = c.rewriteAround(old[0].Smallest.UserKey); err == nil {
			old, err = c.unlabelledFiles()
		}
	}
	return err
}

func (c *coldTables) unlabelledFiles() ([]pebble.SSTableInfo, error) {
	levels, err := c.db.SSTables(pebble.WithProperties())
	return slices.DeleteFunc(slices.Concat(levels...), func(file pebble.SSTableInfo) bool {
		_, labelled := file.Properties.UserProperties[spacesProperty]
		return labelled || file.Properties.RawValueSize < file.Properties.NumDataBlocks*blockBytes+largeBlocks
	}), err
}

// rewriteAround merges all files that span a key. It first writes the key as it is, since a file that meets no other is only moved.
func (c *coldTables) rewriteAround(key []byte) error {
	value, closer, err := c.db.Get(key)
	switch {
	case err == nil:
		err = errors.Join(c.db.Set(key, value, pebble.NoSync), closer.Close())
	case errors.Is(err, pebble.ErrNotFound):
		err = c.db.Delete(key, pebble.NoSync)
	}
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	go func() { // on a full disk, Pebble would try for ever
		select {
		case <-c.health.failed:
			stop()
		case <-ctx.Done():
		}
	}()
	err = c.db.Compact(ctx, key, append(slices.Clip(key), 0), false)
	return cmp.Or(c.health.err(), err)
}
