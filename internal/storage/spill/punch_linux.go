package spill

import (
	"os"

	"golang.org/x/sys/unix"
)

// punch gives a block's space back to the file system, and reports whether it could.
func punch(f *os.File, block int64) (done bool) {
	conn, err := f.SyscallConn()
	return err == nil && conn.Control(func(fd uintptr) {
		done = unix.Fallocate(int(fd), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, block*blockBytes, blockBytes) == nil
	}) == nil && done
}
