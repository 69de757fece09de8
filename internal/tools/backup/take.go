package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/time/rate"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/tools/apiclient"
)

const (
	// patience is how long a file is asked for again and again, as while its shard fails over.
	patience   = time.Minute
	retryPause = 250 * time.Millisecond
	// stepBytes is how much is read at a time, and what opening a shard counts as.
	stepBytes = 64 << 10
)

// Options says how to take a backup.
type Options struct {
	// Rate bounds the bytes a second that the cluster is asked for.
	Rate int64
	// Progress is told how many shards are stored.
	Progress func(shards, of int)
	// Check is given the two views, and may refuse them. It returns the cluster's format in the later one.
	Check func(before, after []byte) (format uint64, err error)
}

type taker struct {
	Backup
	limiter *rate.Limiter
	packer  *zstd.Encoder
}

// Take copies a cluster to a directory that is empty or absent. The copy has all that was acknowledged before the call.
func Take(ctx context.Context, client *apiclient.Client, dir string, o Options) (*Manifest, error) {
	if names, _ := os.ReadDir(dir); len(names) > 0 { // a failure shows when it is written to
		return nil, fmt.Errorf("%s is not empty: give each backup a directory of its own", dir)
	}
	state, err := client.Cluster(ctx)
	if err != nil {
		return nil, err
	}
	manifest := Manifest{Cluster: state.ID, Began: time.Now().UTC(), Shards: state.Shards, Files: map[string]File{}}
	t := &taker{Backup: Backup{manifest, dir}, limiter: rate.NewLimiter(rate.Limit(o.Rate), stepBytes)}
	t.packer, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err := errors.Join(err, os.MkdirAll(dir, 0o700)); err != nil {
		return nil, err
	}
	if err := t.store(ctx, beforeName, client.BackUpView); err != nil {
		return nil, err
	}
	for shard := range t.Shards {
		download := func(ctx context.Context, write func(io.Reader) error) error {
			if err := client.BackUpShard(ctx, shard, write); err != nil {
				return err
			}
			return t.ReadShard(shard, CheckRows) // a proxy may have cut it short without a word
		}
		if err := t.store(ctx, shardName(shard), download); err != nil {
			return nil, err
		}
		o.Progress(shard+1, t.Shards)
	}
	if err := t.store(ctx, afterName, client.BackUpView); err != nil {
		return nil, err
	}
	before, after, err := t.Views()
	if err != nil {
		return nil, err
	}
	format, err := o.Check(before, after) // no shard's copy has a later one, even if an upgrade was finalized meanwhile
	if err != nil {
		return nil, err
	}
	t.Format = int(max(format, cluster.SixthFormat)) // the first with backups
	return &t.Manifest, t.finish()
}

// store downloads one file. It begins again after any failure of the cluster that may pass.
func (t *taker) store(ctx context.Context, name string, download func(context.Context, func(io.Reader) error) error) error {
	var giveUp time.Time
	for {
		err := download(ctx, func(r io.Reader) error { return t.write(ctx, name, r) })
		if giveUp.IsZero() {
			giveUp = time.Now().Add(patience)
		}
		switch _, ownDisk := errors.AsType[*fs.PathError](err); {
		case err == nil:
			return nil
		case ownDisk, ctx.Err() != nil, !apiclient.Temporary(err), time.Now().After(giveUp):
			return fmt.Errorf("copying %s: %w", name, err)
		}
		time.Sleep(retryPause)
	}
}

func (t *taker) write(ctx context.Context, name string, r io.Reader) error {
	file, err := os.OpenFile(filepath.Join(t.dir, name), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	t.packer.Reset(file)
	for err == nil {
		if err = t.limiter.WaitN(ctx, stepBytes); err == nil {
			_, err = io.CopyN(t.packer, r, stepBytes)
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	if err := errors.Join(t.packer.Close(), file.Sync()); err != nil {
		return err
	}
	t.Files[name], err = describe(file)
	return err
}

// finish writes the manifest, once the directory has all other files for good.
func (t *taker) finish() error {
	text, err := json.MarshalIndent(t.Manifest, "", "\t")
	path := filepath.Join(t.dir, manifestName)
	if err := errors.Join(err, os.WriteFile(path+".new", append(text, '\n'), 0o600), syncPath(path+".new"), syncPath(t.dir)); err != nil {
		return err
	}
	return errors.Join(os.Rename(path+".new", path), syncPath(t.dir), syncPath(filepath.Dir(t.dir)))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
