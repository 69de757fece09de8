package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/spool/ring"
)

// partingPlaces are in memory, so no backup or snapshot of a disk has them. systemd clears a unit's files out of the second.
var partingPlaces = []string{ring.SystemDirectory, "/dev/shm"}

const partingPrefix = "rove-parting."

// parting is the note by which a process that stops for a restart tells the next one that the disk is not old.
// Nothing on a disk can show that. The note describes the store's files, and every start uses it up before it touches them.
type parting struct {
	store string
	paths []string
}

func partingOf(dir string, places []string) parting {
	if resolved, err := filepath.EvalSymlinks(dir); err == nil {
		dir = resolved
	}
	if absolute, err := filepath.Abs(dir); err == nil {
		dir = absolute
	}
	p := parting{store: filepath.Join(dir, "store")}
	for _, place := range places {
		p.paths = append(p.paths, filepath.Join(place, fmt.Sprintf("%s%.12x", partingPrefix, sha256.Sum256([]byte(dir)))))
	}
	return p
}

// leave writes the note of a process, unless that is 0. The store must be closed.
func (p parting) leave(process uint64) error {
	if process == 0 {
		return nil
	}
	text, err := p.text(process)
	if err != nil {
		return err
	}
	var all error
	for _, path := range p.paths {
		removeLapsedPartings(filepath.Dir(path))
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err == nil {
			_, err = file.WriteString(text)
			return errors.Join(err, file.Close())
		}
		all = errors.Join(all, err)
	}
	return all
}

// take removes the note, and returns its process if the store is as that left it, or else 0.
func (p parting) take() (process uint64) {
	for _, path := range p.paths {
		info, err := os.Lstat(path)
		if err != nil || !info.Mode().IsRegular() || info.Size() > 1<<10 {
			continue
		}
		note, err := os.ReadFile(path)
		if errors.Join(err, os.Remove(path)) != nil || hasLapsed(info) {
			continue
		}
		var named uint64
		if _, err := fmt.Sscan(string(note), &named); err != nil {
			continue
		}
		if text, err := p.text(named); err == nil && text == string(note) {
			process = named
		}
	}
	return process
}

func (p parting) text(process uint64) (string, error) {
	sum := sha256.New()
	err := fs.WalkDir(os.DirFS(p.store), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			_, err = fmt.Fprintln(sum, process, name, info.Size(), info.ModTime().UnixNano())
		}
		return err
	})
	return fmt.Sprintf("%d %x\n", process, sum.Sum(nil)), err
}

func hasLapsed(note fs.FileInfo) bool { return time.Since(note.ModTime()).Abs() > limits.RestartGrace }

func removeLapsedPartings(place string) {
	paths, _ := filepath.Glob(filepath.Join(place, partingPrefix+"*"))
	for _, path := range paths {
		if info, err := os.Lstat(path); err == nil && hasLapsed(info) {
			_ = os.Remove(path) // it may be another user's
		}
	}
}
