//go:build !linux

package ring

import (
	"errors"
	"io/fs"
	"time"
)

// files is never made, so every ring is in memory.
type files struct {
	mapped []byte
	turn   bool
	stem   string
}

func createFiles(*home, string) (*files, error) {
	return nil, CheckDirectory("")
}

// CheckDirectory refuses every directory.
func CheckDirectory(string) error { return errors.New("only Linux keeps rings in files") }

func (*files) grow() []byte { return nil }

func (*files) mend() {}

func (*files) publish() error { return nil }

func (*files) removed() bool { return false }

func isTrusted(fs.FileInfo, string) bool { return false }

func (*files) ringBell() {}

func (*files) close(bool) {}

func networkNamespace() (inode uint64, ok bool) { return 0, false }

func monotonic() time.Duration { return 0 }
