package forward

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"
	"syscall"

	"rove.example/rove/internal/model/verdict"
)

const cursorFormat = 1

// cursorFile is the forwarder's memory, locked against a second forwarder.
type cursorFile struct {
	path  string
	lock  *os.File
	state cursorState
	// onDisk is the cursor from which a restart would begin. Any goroutine may read it.
	onDisk atomic.Value
}

type cursorState struct {
	Format   int    `json:"format"`
	Outcomes string `json:"outcomes"`
	Cursor   string `json:"cursor"`
	// PastLoss says that the cursor has gone past a loss, so verdicts may come again.
	PastLoss bool `json:"past_loss,omitempty"`
}

func openCursorFile(path string, outcomes verdict.Outcomes) (*cursorFile, error) {
	lock, err := os.OpenFile(path+".lock", os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	f := &cursorFile{path: path, lock: lock}
	if err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		err = errors.New("another forwarder is using it")
	} else if err == nil {
		err = f.load(outcomes.String())
	}
	if err != nil {
		f.close()
		return nil, fmt.Errorf("cursor file %s: %w", path, err)
	}
	f.onDisk.Store(f.state.Cursor)
	return f, nil
}

func (f *cursorFile) load(outcomes string) error {
	text, err := os.ReadFile(f.path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		f.state = cursorState{Format: cursorFormat, Outcomes: outcomes}
		return deliveredBeside(f.path).clear()
	case err != nil:
		return err
	case json.Unmarshal(text, &f.state) != nil || f.state.Format != cursorFormat:
		return fmt.Errorf("it is damaged, or not a cursor file of format %d", cursorFormat)
	case f.state.Outcomes != outcomes:
		return fmt.Errorf("it was made for --outcome %s: use another file for %s", f.state.Outcomes, outcomes)
	}
	return nil
}

// advance stores a cursor, unless it is empty or old news. The directory is not synced: the old cursor only repeats verdicts.
func (f *cursorFile) advance(cursor string) error {
	if cursor == "" || cursor == f.state.Cursor {
		return nil
	}
	f.state.Cursor = cursor
	text, err := json.Marshal(f.state)
	if err == nil {
		err = replaceFile(f.path, append(text, '\n'))
	}
	if err != nil {
		return fmt.Errorf("storing the cursor: %w", err)
	}
	f.onDisk.Store(cursor)
	return nil
}

func (f *cursorFile) stored() string {
	cursor, _ := f.onDisk.Load().(string)
	return cursor
}

// close unlocks the file first, since a process that is being started shares its lock for a moment.
func (f *cursorFile) close() {
	_ = syscall.Flock(int(f.lock.Fd()), syscall.LOCK_UN) // if that fails, closing does it soon enough
	f.lock.Close()
}

// replaceFile leaves the old file or the new one after a crash.
func replaceFile(path string, text []byte) error {
	if err := writeSynced(path+".next", os.O_TRUNC, text); err != nil {
		return err
	}
	return os.Rename(path+".next", path)
}

func writeSynced(path string, flag int, text []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Sync(), file.Close())
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
