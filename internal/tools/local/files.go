package local

import (
	"io/fs"
	"path/filepath"
)

// File is one in a node's folder.
type File struct {
	Path string
	Size int64
}

// Files skips those that vanish while it looks.
func (n *Node) Files() (files []File) {
	_ = filepath.WalkDir(n.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				files = append(files, File{path, info.Size()})
			}
		}
		return nil
	})
	return files
}

// Stored returns the bytes of all Files.
func (n *Node) Stored() (bytes int64) {
	for _, f := range n.Files() {
		bytes += f.Size
	}
	return bytes
}
