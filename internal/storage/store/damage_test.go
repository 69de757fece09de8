package store

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/sys/blockio"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func flip(offset int64) func(string) error {
	return func(path string) error {
		data := must(os.ReadFile(path))
		data[offset] ^= 1
		return os.WriteFile(path, data, 0o600)
	}
}

func halve(path string) error { return os.Truncate(path, must(os.Stat(path)).Size()/2) }

func TestDamageIsRefusedByName(t *testing.T) {
	t.Parallel()
	original := t.TempDir()
	w := newWorkload(t, 1)
	o := tiny(vfs.Default)
	w.open(original, o)
	w.run(2000)
	w.store.AwaitCheckpoint()
	w.store.Checkpoint()
	w.store.AwaitCheckpoint()
	w.store.wal.syncer.vouch() // or its empty frame might come at start, whose padding no checksum covers
	last, start := w.store.last, w.store.wal.head.Load()
	w.store.AppendWAL(change{serial: len(w.history) + 1, value: make([]byte, 100_000)}.encode())
	if err := w.store.Close(); err != nil {
		t.Fatal(err)
	}
	segment := func(address int64) string { return filepath.Join(walName, segmentName(address/o.segmentBytes)) }
	lastBlock := w.store.wal.head.Load() - 2*blockio.BlockBytes
	inTables := func(pattern string) string {
		paths := must(filepath.Glob(filepath.Join(original, tablesName, pattern)))
		return must(filepath.Rel(original, paths[len(paths)-1]))
	}
	removeFromHere := func(path string) error {
		for _, later := range must(filepath.Glob(filepath.Join(filepath.Dir(path), "*"))) {
			if later >= path {
				_ = os.Remove(later)
			}
		}
		return nil
	}

	for i, c := range []struct {
		file   string
		damage func(path string) error
		says   string
	}{
		{formatName, os.Remove, "is missing"},
		{formatName, flip(0), "reads only"},
		{formatName, func(path string) error { return os.WriteFile(path, []byte(formatText(cluster.Format+1)), 0o600) }, "reads only"},
		{segment(start), os.Remove, "is missing"},
		{segment(start + 50_000), os.Remove, "is missing"},
		{segment(start + 50_000), removeFromHere, "is missing"},
		{segment(start), halve, "truncated"},
		{segment(start), flip(start%o.segmentBytes + 20), "corrupt"},
		{segment(lastBlock), flip(lastBlock%o.segmentBytes + 1), "corrupt"},
		{walName, os.RemoveAll, "no such file"},
		{hotName(last.number), os.Remove, "is missing"},
		{hotName(last.number), func(path string) error { return os.Truncate(path, 10) }, "truncated"},
		{hotName(last.number), flip(5), "corrupt"},
		{tablesName, os.RemoveAll, "no such file"},
		{inTables("*.rows"), os.Remove, ""},
		{inTables("*.rows"), halve, ""},
		{inTables("CONTENTS"), os.Remove, ""},
		{inTables("CONTENTS"), flip(3), "corrupt"},
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			dir := t.TempDir()
			if err := os.CopyFS(dir, os.DirFS(original)); err != nil {
				t.Fatal(err)
			}
			if err := c.damage(filepath.Join(dir, c.file)); err != nil {
				t.Fatal(err)
			}
			name := filepath.Base(c.file)
			for range 2 { // a refusal must not make the damage look fine
				_, err := reopen(dir, o)
				if err == nil || !strings.Contains(err.Error(), name) || !strings.Contains(err.Error(), c.says) {
					t.Fatalf("%s: got %v", c.file, err)
				}
			}
		})
	}
}

func TestDirectoryIsLocked(t *testing.T) {
	dir := t.TempDir()
	s := must(Open(dir, Options{}))
	if _, err := Open(dir, Options{}); err == nil || !strings.Contains(err.Error(), "another node") {
		t.Fatalf("got %v", err)
	}
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	if err := must(Open(dir, Options{})).Close(); err != nil {
		t.Fatal(err)
	}
}
