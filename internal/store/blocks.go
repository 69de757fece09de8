package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// A seek in a file that has nothing of a space reads the next block all the same, and that may be a state of many
// megabytes. So each block's entry in its file's index says which spaces it has, and a scan passes over the others.
const (
	spacesProperty = "rove.spaces"
	// maxLabel is enough for the few small entries that may share a block with a large one.
	maxLabel   = 8 * prefixBytes
	blockBytes = 8 << 10
	// largeBlocks is by how much a file's values must exceed the usual size of its blocks for that to matter.
	largeBlocks = 1 << 20
)

// labeller gives each block a label: the prefixes of its keys. An empty one says nothing.
type labeller struct{ label []byte }

func labelBlocks() pebble.BlockPropertyCollector { return new(labeller) }

func (l *labeller) AddPointKey(key sstable.InternalKey, _ []byte) error {
	if prefix := key.UserKey[:prefixBytes]; len(l.label) <= maxLabel && !bytes.HasSuffix(l.label, prefix) {
		l.label = append(l.label, prefix...)
	}
	return nil
}

func (l *labeller) FinishDataBlock(b []byte) ([]byte, error) {
	if len(l.label) <= maxLabel {
		b = append(b, l.label...)
	}
	l.label = l.label[:0]
	return b, nil
}

func (*labeller) Name() string                              { return spacesProperty }
func (*labeller) AddRangeKeys(sstable.Span) error           { return nil }
func (*labeller) AddPrevDataBlockToIndexBlock()             {}
func (*labeller) FinishIndexBlock(b []byte) ([]byte, error) { return b, nil }
func (*labeller) FinishTable(b []byte) ([]byte, error)      { return b, nil }
func (*labeller) SupportsSuffixReplacement() bool           { return false }

func (*labeller) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}

// blocksWith selects the blocks that may have keys with this prefix.
type blocksWith []byte

func (blocksWith) Name() string { return spacesProperty }

func (prefix blocksWith) Intersects(label []byte) (bool, error) {
	for listed := range slices.Chunk(label, prefixBytes) {
		if bytes.Equal(listed, prefix) {
			return true, nil
		}
	}
	return len(label) == 0, nil
}

func (prefix blocksWith) SyntheticSuffixIntersects(label, _ []byte) (bool, error) {
	return prefix.Intersects(label)
}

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
