package spill

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// roomyFile is on a disk that is never full.
func roomyFile(dir string) *File {
	f := New(dir)
	f.usage = func(string) (vfs.DiskUsage, error) {
		return vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40}, nil
	}
	return f
}

func TestRegionsShareAFileWithNoName(t *testing.T) {
	dir, random := t.TempDir(), rand.NewChaCha8([32]byte{})
	f := roomyFile(dir)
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
		f.erasing.Wait()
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
	r := roomyFile(filepath.Join(t.TempDir(), "absent")).Region()
	if _, err := r.Append([]byte("x")); err == nil || r.Fill(make([]byte, 1), 0) == nil {
		t.Errorf("appending gave %v", err)
	}
}

func TestTheStoreKeepsHalfOfASmallDisk(t *testing.T) {
	const total = 10 * blockBytes
	f := New(t.TempDir())
	f.usage = func(string) (vfs.DiskUsage, error) {
		return vfs.DiskUsage{AvailBytes: uint64(total - f.blocks*blockBytes), TotalBytes: total}, nil
	}
	r := f.Region()
	defer r.Close()
	if _, err := r.Append(make([]byte, total/2)); err != nil {
		t.Fatal(err)
	}
	if _, err := r.Append([]byte("x")); !errors.Is(err, errNoRoom) {
		t.Errorf("one more byte gave %v", err)
	}
}

func TestAClosedRegionLeavesAFileThatOthersKeep(t *testing.T) {
	f := roomyFile(t.TempDir())
	gone, kept := f.Region(), f.Region()
	defer kept.Close()
	_, errGone := gone.Append(bytes.Repeat([]byte("secret"), blockBytes/4))
	_, errKept := kept.Append([]byte("kept"))
	gone.Close()
	f.erasing.Wait()
	all, err := io.ReadAll(f.file)
	if err := errors.Join(errGone, errKept, err); err != nil {
		t.Fatal(err)
	}
	if left := bytes.Trim(all, "\x00"); string(left) != "kept" {
		t.Errorf("the file has %d bytes left", len(left))
	}
}
