package store

import (
	"os"
	"path/filepath"
	"testing"
)

func TestOpenRemovesWhatAKilledReleaseWasWriting(t *testing.T) {
	dir := t.TempDir()
	openAndClose := func() {
		if err := must(Open(dir, Options{})).Close(); err != nil {
			t.Fatal(err)
		}
	}
	openAndClose()
	for _, name := range []string{"checkpoint.sst", "filler.sst"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte("rows"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	openAndClose()
	if left := must(filepath.Glob(filepath.Join(dir, "*.sst"))); len(left) > 0 {
		t.Errorf("%q are left", left)
	}
}
