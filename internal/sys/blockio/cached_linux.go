package blockio

import "golang.org/x/sys/unix"

// ReadCached fills b from a file if that needs no wait for the disk, and reports whether it has.
func ReadCached(fd uintptr, b []byte, offset int64) bool {
	n, err := unix.Preadv2(int(fd), [][]byte{b}, offset, unix.RWF_NOWAIT)
	return err == nil && n == len(b)
}
