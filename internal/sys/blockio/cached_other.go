//go:build !linux

package blockio

// ReadCached fills b from a file if that needs no wait for the disk, and reports whether it has. Only Linux can tell.
func ReadCached(uintptr, []byte, int64) bool { return false }
