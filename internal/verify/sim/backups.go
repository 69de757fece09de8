package sim

import (
	"bufio"
	"bytes"
	"slices"
	"time"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control"
	"rove.example/rove/internal/protocol/core"
)

type shardCopy struct{ head, rows []byte }

// backUpRunning takes a backup as `rove backup` does, and prepares some nodes' disks from it, perhaps in parts. The others' are empty.
func (w *World) backUpRunning() *fullBackup {
	w.Run(w.Between(0, faultSpan/2))
	w.RunUntil(time.Minute, w.Healthy)
	backup := &fullBackup{disks: map[*Node]Image{}, prepared: true}
	backup.published, _ = w.ReadAll()
	before := w.backUpView()
	copies := make([]shardCopy, w.Shards)
	for shard := range copies {
		w.Run(w.Between(0, faultSpan/8))
		copies[shard] = w.backUpShard(shard)
	}
	views, err := control.ReadBackup(before, w.backUpView())
	if err != nil {
		w.Failf("the backup is refused: %v", err)
		return backup
	}
	backup.view = w.View()
	for _, n := range w.running() {
		backup.disks[n] = Image{}
	}
	nodes := slices.DeleteFunc(shuffled(w.Rand, w.running()), func(n *Node) bool { return !n.holds })
	parts := pick(w.Rand, 1, 1, 2, 3)
	prepared := parts + w.Rand.IntN(len(nodes)-parts+1)
	for i, n := range nodes[:prepared] {
		backup.disks[n] = w.prepare(views, copies, cluster.Part{Index: i % parts, Of: parts})
	}
	return backup
}

func (w *World) backUpView() (view []byte) {
	w.AnyReady().Do(func(c *core.Core) {
		c.Control().Confirm(func(error) { view = c.Control().BackUpView()() })
	})
	w.RunUntil(clientTimeout, func() bool { return view != nil })
	return view
}

func (w *World) backUpShard(shard int) (copied shardCopy) {
	var rows disk.Export
	opened := w.RunUntil(time.Minute, func() bool {
		if rows != nil {
			return true
		}
		w.Node(pick(w.Rand, w.View().Shards[shard].Holders()...)).Do(func(c *core.Core) {
			c.BackUp(shard, func(head []byte, export disk.Export, err error) {
				if err == nil && rows == nil {
					copied.head, rows = head, export
				}
			})
		})
		return false
	})
	if !opened {
		w.Failf("shard %d gives no copy", shard)
		return copied
	}
	defer rows.Close()
	w.RunUntil(time.Minute, func() bool {
		some, last := rows.Peek(len(copied.rows))
		copied.rows = append(copied.rows, some...)
		return last
	})
	return copied
}

func (w *World) prepare(views *control.Backup, copies []shardCopy, part cluster.Part) Image {
	d := openDisk(Image{})
	restoring, err := core.BeginRestore(core.Config{Disk: d, Replay: d.replay, Rand: w.newRand(), Log: w.logger("restore")})
	for shard, c := range copies {
		if err == nil && part.Has(shard) {
			err = restoring.AddShard(shard, c.head, bufio.NewReader(bytes.NewReader(c.rows)), func() error { return nil })
		}
	}
	if err != nil {
		w.Failf("preparing a disk: %v", err)
		return Image{}
	}
	restoring.Finish(views, part)
	d.takeCheckpoint()
	return d.image(0)
}
