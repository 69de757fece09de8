package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/model/cluster"
)

func TestAnEmptyFormatFileIsWrittenAnew(t *testing.T) {
	dir, o := t.TempDir(), tiny(vfs.Default)
	w := newWorkload(t, 1)
	w.open(dir, o)
	w.run(500)
	if err := w.store.Close(); err != nil {
		t.Fatal(err)
	}
	format := filepath.Join(dir, formatName)
	if err := os.Truncate(format, 0); err != nil {
		t.Fatal(err)
	}
	w.open(dir, o)
	if err := errors.Join(w.store.RaiseFormat(cluster.Format), w.store.Close()); err != nil {
		t.Fatal(err)
	}
	if text := string(must(os.ReadFile(format))); text != formatText(cluster.Format) {
		t.Errorf("%s says %q", formatName, text)
	}
}
