package cold

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// verify reads every block of the tables against its checksum. A disk with a bad one would otherwise count as a copy until that is needed.
func (c *Tables) verify() error {
	levels, err := c.db.SSTables()
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		path := c.options.FS.PathJoin(c.options.Dir, table.BackingSSTNum.String()+".sst")
		if err := c.verifyFile(path); err != nil && !errors.Is(err, fs.ErrNotExist) { // a merge may have replaced it
			return fmt.Errorf("%s is corrupt: %w", path, err)
		}
	}
	return nil
}

func (c *Tables) verifyFile(path string) error {
	f, err := c.options.FS.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return errors.Join(err, f.Close())
	}
	r, err := sstable.NewReader(context.Background(), readable, c.opts.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(r.ValidateBlockChecksums(), r.Close())
}
