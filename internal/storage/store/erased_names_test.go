package store

import (
	"testing"
	"time"
)

// the cold tables's manifest records the first and last key of each file that it ever had.
func TestDeletedKeysLeaveTheManifest(t *testing.T) {
	t.Parallel()
	const name = "q7Zx-4Kp9-mW2v"
	dir := t.TempDir()
	s := must(reopen(dir, Options{segmentBytes: 64 << 10, CacheBytes: 1}))
	s.Put(1, name, []byte("value"))
	spillAll(s)
	s.Delete(1, name)
	spillAll(s)
	s.EraseEvery(time.Nanosecond)
	checkpointNow(s)
	s.eraser.Wait()
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	if found := filesWith(dir, name); len(found) > 0 {
		t.Errorf("after an erasure, a deleted key is still in %q", found)
	}
	if err := must(reopen(dir, Options{segmentBytes: 64 << 10})).Close(); err != nil {
		t.Error(err)
	}
}
