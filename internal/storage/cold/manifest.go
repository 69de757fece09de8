package cold

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const fillerName = batchPrefix + "filler"

// fillerSpan lies past the marker, so no other file overlaps it.
var fillerSpan = pebble.KeyRange{Start: appendKey(nil, markerSpace+1, ""), End: appendKey(nil, markerSpace+2, "")}

// renewManifests rids Pebble's manifests of the first and last keys of files that are gone. Pebble keeps two, and
// begins one only after as many edits as there are files. So a file with one empty entry is replaced until both are new.
func (c *Tables) renewManifests(ctx context.Context) error {
	for wanted := c.manifests.Load() + 2; c.manifests.Load() < wanted; {
		began := time.Now()
		if err := errors.Join(ctx.Err(), c.replaceFiller(ctx)); err != nil {
			return err
		}
		time.Sleep(min(time.Since(began), 10*time.Millisecond)) // a sync of the WAL may have to wait for one of these
	}
	return nil
}

func (c *Tables) replaceFiller(ctx context.Context) error {
	path := c.options.FS.PathJoin(c.options.Dir, fillerName)
	f, err := c.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(f), c.opts.MakeWriterOptions(0, c.db.TableFormat()))
	if err := errors.Join(w.Set(fillerSpan.Start, nil), w.Close()); err != nil {
		return err
	}
	_, err = c.db.IngestAndExcise(ctx, []string{path}, nil, nil, fillerSpan)
	return err
}
