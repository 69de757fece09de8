package delivery

import (
	"encoding/json"
	"errors"
	"os"
	"sync"
	"time"
)

// rejectsBytes is the size at which a file of rejects takes the place of the one before, whose name ends in ".1".
const rejectsBytes = 256 << 20

// Rejects is the file of what could not be mapped. A nil one keeps nothing.
type Rejects struct {
	path  string
	limit int64

	mu    sync.Mutex
	file  *os.File // nil after a failure
	size  int64
	dirty bool
}

// OpenRejects opens the file for appending.
func OpenRejects(path string) (*Rejects, error) {
	r := &Rejects{path: path, limit: rejectsBytes}
	return r, r.open()
}

func (r *Rejects) open() error {
	file, err := os.OpenFile(r.path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = errors.New(r.path + " is not a regular file")
	}
	if last := []byte{'\n'}; err == nil && info.Size() > 0 {
		if _, err = file.ReadAt(last, info.Size()-1); last[0] != '\n' { // a crash or a full disk cut a line short
			_, err = file.WriteString("\n")
		}
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	r.file, r.size = file, info.Size()
	return nil
}

func (r *Rejects) add(name string, cause error, content any) error {
	if r == nil {
		return nil
	}
	line, err := json.Marshal(struct {
		Record  string    `json:"record"`
		Cause   string    `json:"cause"`
		Time    time.Time `json:"time"`
		Content any       `json:"content"`
	}{name, cause.Error(), time.Now().UTC(), content})
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil && r.file != nil && r.size >= r.limit {
		err = errors.Join(r.close(), os.Rename(r.path, r.path+".1"))
	}
	if err == nil && r.file == nil {
		err = r.open()
	}
	if err != nil {
		return err
	}
	n, err := r.file.Write(append(line, '\n'))
	if r.size, r.dirty = r.size+int64(n), true; err != nil {
		return errors.Join(err, r.close())
	}
	return nil
}

func (r *Rejects) sync() error {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.dirty {
		return nil
	}
	r.dirty = false
	return r.file.Sync()
}

// Close syncs and closes the file.
func (r *Rejects) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.close()
}

func (r *Rejects) close() error {
	file := r.file
	if r.file, r.dirty = nil, false; file == nil {
		return nil
	}
	return errors.Join(file.Sync(), file.Close())
}
