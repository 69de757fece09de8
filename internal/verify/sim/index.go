package sim

import (
	"maps"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/protocol/shard"
)

// countingDisk counts the entries that are read.
type countingDisk struct {
	disk.Disk
	reads int
}

func (d *countingDisk) Get(space disk.Space, key string) []byte {
	d.reads++
	return d.Disk.Get(space, key)
}

func (d *countingDisk) Scan(space disk.Space, from string, visit func(string, []byte) bool) {
	d.Disk.Scan(space, from, func(key string, value []byte) bool {
		d.reads++
		return visit(key, value)
	})
}

// replicas loads the node's replicas from a copy of its tables.
func (n *Node) replicas() (map[int]*replica.Replica, *countingDisk) {
	n.Core.PrepareCheckpoint()
	d := &countingDisk{Disk: openDisk(Image{checkpoint: n.disk.live})}
	set, err := shard.NewSet(&env.Env{}, d, nil)
	if err != nil {
		n.world.Failf("the replicas of %s do not load: %v", n.Name, err)
		return nil, d
	}
	return set.Replicas(), d
}

// checkIndexes requires that no node's index of unfinished monitors understates one.
func (w *World) checkIndexes() {
	for _, n := range w.Nodes {
		if n.Core == nil {
			continue
		}
		replicas, _ := n.replicas()
		for number, r := range replicas {
			listed := maps.Collect(r.Standings(""))
			for key, rec := range r.Monitors("") {
				if listed[key] < rec.Standing() {
					w.Failf("%s lists %q of shard %d with standing %d, not %d", n.Name, key, number, listed[key], rec.Standing())
				}
			}
		}
	}
}
