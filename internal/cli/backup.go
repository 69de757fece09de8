package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control"
	"rove.example/rove/internal/server/node"
	"rove.example/rove/internal/tools/backup"
)

// BackupCmd is `rove backup`.
type BackupCmd struct {
	Dir  string   `arg:"" type:"path" help:"A directory that is empty or does not exist."`
	Rate byteSize `default:"32MiB" placeholder:"SIZE" help:"The most that is read from the cluster in a second, before it is compressed."`
	Connection
}

// Run copies the cluster.
func (c *BackupCmd) Run(ctx context.Context, out *Output) error {
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	check := func(before, after []byte) (uint64, error) {
		views, err := control.ReadBackup(before, after)
		if err != nil {
			return 0, err
		}
		return views.Format, nil
	}
	manifest, err := backup.Take(ctx, client, c.Dir, backup.Options{Rate: int64(c.Rate), Progress: shardProgress(out, "copied"), Check: check})
	if out.EndProgress(); err != nil {
		return fmt.Errorf("no backup was made: %w", err)
	}
	out.Notef("%s has all that was acknowledged by %s: %d shards in %v.", c.Dir, localTime(manifest.Began), manifest.Shards, byteSize(manifest.Bytes()))
	return nil
}

// shardProgress shows a line on a terminal, and otherwise a note every ten seconds.
func shardProgress(out *Output, verb string) func(shards, of int) {
	noted := time.Now()
	return func(shards, of int) {
		if out.Progress("%d of %d shards are %s", shards, of, verb); !out.showsProgress && time.Since(noted) >= 10*time.Second {
			noted = time.Now()
			out.Notef("%d of %d shards are %s.", shards, of, verb)
		}
	}
}

// RestoreCmd is `rove restore`.
type RestoreCmd struct {
	Dir   string       `arg:"" type:"path" help:"A directory that rove backup has filled."`
	Data  string       `type:"path" xor:"what" placeholder:"DIR" help:"The data directory to prepare. It must have no node's data."`
	Check bool         `xor:"what" help:"Only check that the backup is whole."`
	Part  cluster.Part `placeholder:"I/N" help:"Take only one of N parts of the shards. Each part must go to some node."`
}

// Help is the long part of the command's help.
func (*RestoreCmd) Help() string {
	return "Run this for one or more nodes with shards, and start them. The other nodes start with empty data directories. " +
		"The cluster may have any size, names and addresses. It gets a new identity, marks every key, and takes events once you have confirmed the rules."
}

// Run prepares one node's disk.
func (c *RestoreCmd) Run(ctx context.Context, out *Output) error {
	if c.Data == "" && !c.Check {
		return errors.New("give the node's data directory as --data, or only --check the backup")
	}
	files, err := backup.Open(c.Dir)
	if err != nil {
		return err
	}
	before, after, err := files.Views()
	if err != nil {
		return err
	}
	views, err := control.ReadBackup(before, after)
	if err != nil {
		return err
	}
	progress := shardProgress(out, "read")
	defer out.EndProgress()
	readShard := func(shard int, read backup.ShardVisitor) error {
		progress(shard, len(views.Shards))
		return errors.Join(ctx.Err(), files.ReadShard(shard, read))
	}
	if c.Check {
		for shard := range views.Shards {
			if err := readShard(shard, backup.CheckRows); err != nil {
				return err
			}
		}
		out.Notef("The backup is whole, and has all that was acknowledged by %s.", localTime(files.Began))
		return nil
	}
	if err := node.Prepare(c.Data, views, c.Part, readShard); err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	out.Notef("%s is prepared from the backup of %s. Start every seed, and then confirm the rules.", c.Data, localTime(files.Began))
	return nil
}
