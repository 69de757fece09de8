package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAPartingNoteCountsOnceAndOnlyForTheDiskThatWasLeft(t *testing.T) {
	hourAgo := time.Now().Add(-time.Hour)
	for name, test := range map[string]struct {
		meanwhile func(p parting, file string) error
		want      uint64
	}{
		"nothing":        {func(parting, string) error { return nil }, 7},
		"a start":        {func(p parting, _ string) error { p.take(); return nil }, 0},
		"an older copy":  {func(_ parting, file string) error { return os.Chtimes(file, hourAgo, hourAgo) }, 0},
		"a lost file":    {func(_ parting, file string) error { return os.Remove(file) }, 0},
		"an empty disk":  {func(p parting, _ string) error { return os.RemoveAll(p.store) }, 0},
		"a long absence": {func(p parting, _ string) error { return os.Chtimes(p.paths[1], hourAgo, hourAgo) }, 0},
	} {
		p := partingOf(t.TempDir(), []string{filepath.Join(t.TempDir(), "absent"), t.TempDir()})
		file := filepath.Join(p.store, "journal", "1")
		if err := errors.Join(os.MkdirAll(filepath.Dir(file), 0o700), os.WriteFile(file, []byte("log"), 0o600), p.leave(7), test.meanwhile(p, file)); err != nil {
			t.Fatal(err)
		}
		if got := p.take(); got != test.want {
			t.Errorf("after %s, the note names %d", name, got)
		}
		if _, err := os.Lstat(p.paths[1]); err == nil {
			t.Errorf("after %s, the note outlasts a start", name)
		}
	}
}
