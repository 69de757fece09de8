package core

import (
	"bufio"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/control"
)

// BackUp is that of shard.Set. It fails if this node does not lead the shard.
func (c *Core) BackUp(shard int, done func(head []byte, rows disk.Export, err error)) {
	l := c.laneOf(shard)
	l.give(func() {
		if !l.shards.BackUp(shard, func(head []byte, rows disk.Export) { l.tell(func() { done(head, rows, nil) }) }) {
			l.tell(func() { done(nil, nil, request.ErrUnavailable) })
		}
	})
}

// Restoring is an empty disk that is being prepared from a backup.
type Restoring struct{ core *Core }

// BeginRestore needs of cfg what Salvage does.
func BeginRestore(cfg Config) (Restoring, error) {
	c, err := open(&cfg, 0)
	return Restoring{c}, err
}

// AddShard stores what BackUp gave. It calls stored after each row, which may take a checkpoint.
func (r Restoring) AddShard(shard int, head []byte, rows *bufio.Reader, stored func() error) error {
	return r.core.lanes[0].shards.Restore(shard, head, rows, stored)
}

// Finish stores the view, and says which shards were added. A checkpoint must follow.
func (r Restoring) Finish(b *control.Backup, part cluster.Part) {
	b.Prepare(r.core.saver, part)
	r.core.PrepareCheckpoint()
}
