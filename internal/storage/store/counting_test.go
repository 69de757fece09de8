package store

import (
	"math/rand/v2"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// countingFS counts the bytes that are read at offsets.
type countingFS struct {
	vfs.FS
	read atomic.Int64
}

func (fs *countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return countedFile{f, fs}, nil
}

type countedFile struct {
	vfs.File
	fs *countingFS
}

func (f countedFile) ReadAt(b []byte, offset int64) (int, error) {
	f.fs.read.Add(int64(len(b)))
	return f.File.ReadAt(b, offset)
}

// noise returns bytes that don't compress.
func noise(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}
