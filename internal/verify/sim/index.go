package sim

import (
	"maps"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/protocol/replica"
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
	replicas, err := replica.Load(&replica.Disk{Disk: d})
	if err != nil {
		n.world.Failf("the replicas of %s do not load: %v", n.Name, err)
	}
	return replicas, d
}

// checkIndexes requires that no node's index of unfinished monitors understates one.
func (w *World) checkIndexes() {
	for _, n := range w.Nodes {
		if n.Core == nil {
			continue
		}
		replicas, _ := n.replicas()
		for shard, r := range replicas {
			listed := maps.Collect(r.Standings(""))
			for key, rec := range r.Monitors("") {
				if listed[key] < rec.Standing() {
					w.Failf("%s lists %q of shard %d with standing %d, not %d", n.Name, key, shard, listed[key], rec.Standing())
				}
			}
		}
	}
}
