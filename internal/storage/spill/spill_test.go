package spill

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func TestRegionsShareAFileWithNoName(t *testing.T) {
	dir, random := t.TempDir(), rand.NewChaCha8([32]byte{})
	f := New(dir)
	kept, want := f.Region(), []byte(nil)
	for _, size := range []int{1, blockBytes - 1, 0, 2*blockBytes + 5, 70_000} {
		b, other := make([]byte, size), f.Region()
		_, _ = random.Read(b) // it never fails
		if _, err := other.Append(make([]byte, blockBytes+1)); err != nil {
			t.Fatal(err)
		}
		if at, err := kept.Append(b); err != nil || at != int64(len(want)) {
			t.Fatalf("offset %d, want %d: %v", at, len(want), err)
		}
		want = append(want, b...)
		other.Close()
		if other.Fill(make([]byte, 1), 0) == nil {
			t.Error("a closed region was read")
		}
	}
	got := make([]byte, len(want)-7)
	if err := kept.Fill(got, 7); err != nil || !bytes.Equal(got, want[7:]) {
		t.Errorf("other bytes came back: %v", err)
	}
	if names, _ := os.ReadDir(dir); len(names) > 0 || f.blocks > 6 {
		t.Errorf("the directory has %v, and the file %d blocks", names, f.blocks)
	}
	if kept.Close(); f.file != nil {
		t.Error("the file outlasts its regions")
	}
}

func TestAFailedAppendAddsNothing(t *testing.T) {
	r := New(filepath.Join(t.TempDir(), "absent")).Region()
	if _, err := r.Append([]byte("x")); err == nil || r.Fill(make([]byte, 1), 0) == nil {
		t.Errorf("appending gave %v", err)
	}
}
