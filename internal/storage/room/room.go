// Package room says how much of a disk may go to what a node can do without. The rest is for its store, which ends the node if it can't write.
package room

import "github.com/cockroachdb/pebble/v2/vfs"

// forStore is how much of a disk is left free, or half of a small one.
const forStore = 1 << 30

// Spare is how many more bytes may be used. It is negative if too many are.
func Spare(disk vfs.DiskUsage) int64 {
	return int64(disk.AvailBytes) - min(forStore, int64(disk.TotalBytes/2))
}
