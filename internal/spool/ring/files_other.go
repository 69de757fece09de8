//go:build !linux

package ring

import (
	"errors"
	"net"
	"time"
)

// files is never made, so every ring is in memory.
type files struct {
	mapped  []byte
	turn    bool
	offered chan net.Conn
}

func createFiles(*Identity, string, int, func(*net.UnixConn)) (*files, error) {
	return nil, CheckDirectory("")
}

// CheckDirectory refuses every directory.
func CheckDirectory(string) error { return errors.New("only Linux keeps rings in files") }

func (*files) grow() []byte { return nil }

func (*files) mend() {}

func (*files) ringBell() {}

func (*files) close(bool) {}

func networkNamespace() (inode uint64, ok bool) { return 0, false }

func monotonic() time.Duration { return 0 }
