package cold

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/sys/blockio"
	"rove.example/rove/internal/sys/fdlimit"
)

// pebbleOptions sets Pebble up for little memory, for writes only by ingesting, and to tell h of its failures.
func pebbleOptions(options Options, h *health) *pebble.Options {
	o := &pebble.Options{
		FS:                  manifestFirst{options.FS, h},
		ErrorIfNotExists:    !options.Fresh,
		FormatMajorVersion:  pebble.FormatFlushableIngestExcises, // the last with row blocks, which are cheaper to write
		MaxManifestFileSize: 1,                                   // so it is rewritten once it is mostly history, which has deleted keys
		DisableWAL:          true,
		MemTableSize:        256 << 10, // nothing writes it: tables are ingested
		MaxOpenFiles:        fdlimit.OfProcess().Tables,
		CacheSize:           int64(options.Memory),
		BytesPerSync:        blockio.TrickleBytes,
		// Every checkpoint's file spans all keys, so each merge rewrites the level below: merge seldom.
		L0CompactionThreshold: knob("L0", 32),
		L0StopWritesThreshold: 1000,
		Logger:                pebbleLogger{slog.New(slog.DiscardHandler), h},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if !errors.Is(err, pebble.ErrCancelledCompaction) && !errors.Is(err, ErrMergePutOff) {
					h.fail(fmt.Errorf("%s: %w", options.Dir, err))
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				h.fail(fmt.Errorf("%s is corrupt: %w", info.Path, info.Details))
			},
		},
	}
	o.Experimental.FileCacheShards = 1
	o.Experimental.ReadSamplingMultiplier = -1 // reads cause no merges
	for level := range o.TargetFileSizes {
		o.TargetFileSizes[level] = int64(knob("FILE", 2)) << 20 // a lookup that misses the block cache reads a file's whole filter
	}
	// A low threshold gives a large value a block of its own. Otherwise each read of a neighbour would read it too.
	o.Levels[0] = pebble.LevelOptions{BlockSize: knob("BLOCK", 4096), IndexBlockSize: 4096, BlockSizeThreshold: 1, FilterPolicy: bloom.FilterPolicy(10)}
	o.Levels[knob("UNFILTERED", 6)].FilterPolicy = pebble.NoFilterPolicy // from this level on
	o.LBaseMaxBytes = int64(knob("BASE", 64)) << 20
	o.BlockPropertyCollectors = append(o.BlockPropertyCollectors, labelBlocks)
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	o.EnsureDefaults()
	return o
}

// manifestFirst syncs the directory once Pebble has created a manifest. Pebble
// next creates a file that points to it, which a power cut must not leave alone.
type manifestFirst struct {
	vfs.FS
	health *health
}

func (fs manifestFirst) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return fatalSyncs{dir, fs.health}, nil
}

// fatalSyncs is a directory whose failed sync fails the disk. Pebble would panic at some of those.
type fatalSyncs struct {
	vfs.File
	health *health
}

func (d fatalSyncs) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.health.wedge(fmt.Errorf("sync the directory of the tables: %w", err))
		select {}
	}
	return nil
}

func (fs manifestFirst) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err == nil && strings.HasPrefix(fs.PathBase(name), "MANIFEST") {
		if err := syncDir(fs.FS, fs.PathDir(name)); err != nil {
			return nil, errors.Join(err, f.Close())
		}
	}
	return f, err
}

// pebbleLogger passes Pebble's messages on, and turns its fatal errors into a failed disk.
type pebbleLogger struct {
	log    *slog.Logger
	health *health
}

func (l pebbleLogger) Infof(format string, args ...any) {
	l.log.Debug("pebble: " + fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.log.Warn("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf must not return, so it parks Pebble's goroutine for good.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.health.wedge(errors.New("pebble: " + fmt.Sprintf(format, args...)))
	select {}
}

func syncDir(fs vfs.FS, path string) error {
	f, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
