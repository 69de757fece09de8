package forward

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/durable"
)

const cursorFormat = 1

// cursorFile is the forwarder's memory, locked against a second forwarder.
type cursorFile struct {
	path  string
	close func()
	state cursorState
	// onDisk is the cursor from which a restart would begin. Any goroutine may read it.
	onDisk atomic.Value
}

type cursorState struct {
	Format   int    `json:"format"`
	Outcomes string `json:"outcomes"`
	Cursor   string `json:"cursor"`
	// LostAt is when the cursor last went past a loss, in Unix milliseconds. From then on, verdicts may come again.
	LostAt int64 `json:"lost_at,omitempty"`
}

func openCursorFile(path string, outcomes verdict.Outcomes) (*cursorFile, error) {
	lock, err := durable.TakeLock(path + ".lock")
	if errors.Is(err, durable.ErrLocked) {
		return nil, fmt.Errorf("cursor file %s: another forwarder is using it", path)
	} else if err != nil {
		return nil, err
	}
	f := &cursorFile{path: path, close: lock.Release}
	if err := f.load(outcomes.String()); err != nil {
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
		err = durable.Replace(f.path, append(text, '\n'))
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
