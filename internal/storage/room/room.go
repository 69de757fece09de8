// Package room shares out a node's disk. The store comes first, and keeps room to merge and to delete.
// What a node can do without, such as its trace log, gets only what is spare.
package room

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/model/cluster"
)

const (
	// forStore is how much of a disk is left free, or half of a small one.
	forStore = 1 << 30
	// A merge writes its files before it deletes the old ones. It may need as much as the tables
	// take, up to mergeBytes, and one part in mergeShare of them besides.
	mergeBytes, mergeShare = 1 << 30, 8
	// Each of the following takes at most one part in smallShare of a disk.
	smallShare = 16
	// slackBytes stands for what may still be written when the cluster hears that a disk is full.
	slackBytes   = 256 << 20
	walBytes     = 128 << 20
	reserveBytes = 64 << 20
)

func part(disk vfs.DiskUsage, most uint64) uint64 { return min(most, disk.TotalBytes/smallShare) }

// Spare is how many more bytes may be used. It is negative if too many are.
func Spare(disk vfs.DiskUsage) int64 {
	return int64(disk.AvailBytes) - min(forStore, int64(disk.TotalBytes/2))
}

// WALBytes is how long the write-ahead log may grow between two checkpoints.
func WALBytes(disk vfs.DiskUsage) int64 { return int64(part(disk, walBytes)) }

// Usage says how large a store's tables can grow on a disk, of which its merges and the trace log have borrowed some bytes.
func Usage(disk vfs.DiskUsage, tables, merging, traced uint64) cluster.Usage {
	budget := disk.AvailBytes + tables + merging + traced
	capacity := budget * mergeShare / (2*mergeShare + 1)
	if capacity > mergeBytes {
		capacity = (budget - mergeBytes) * mergeShare / (mergeShare + 1)
	}
	return cluster.Usage{Used: tables + part(disk, slackBytes), Capacity: capacity}
}
