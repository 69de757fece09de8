package blockio

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestWritesLandWhetherOrNotTheyAreAligned(t *testing.T) {
	f, err := os.Create(filepath.Join(t.TempDir(), "blocks"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	w, data := NewWriter(f), bytes.Repeat([]byte("0123456"), 10_000)
	for _, piece := range [][2]int{{0, BlockBytes}, {BlockBytes, BlockBytes + 3}, {BlockBytes + 3, len(data)}} {
		if err := w.WriteBlocks(data[piece[0]:piece[1]], int64(piece[0])); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(f.Name()); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("read %d bytes that differ: %v", len(got), err)
	}
}
