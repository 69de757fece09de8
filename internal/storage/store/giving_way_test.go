package store

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/verify/crowded"
)

// A mere yield would cost each part one of the rival's turns.
func TestBothEndsOfACopyGiveWayWhereCoresAreShort(t *testing.T) {
	s := filledStore(Options{fs: vfs.NewMem()}, "data", 1000, 1000)
	defer s.Close()
	var stream []byte
	exported := crowded.Time(func() {
		from := s.Export([]disk.Space{1}, whole)
		defer from.Close()
		for last := false; !last; {
			var some []byte
			if some, last = from.Peek(len(stream)); len(some) == 0 {
				doze()
			}
			stream = append(stream, some...)
			from.Discard(len(stream))
		}
	})
	imported := crowded.Time(func() {
		to, left := s.Import(freshSpaces(0, 1)), len(stream)
		for part := range slices.Chunk(stream, partBytes) {
			for to.Room() < len(part) {
				doze()
			}
			left -= len(part)
			to.Write(part, left == 0)
		}
		done, err := to.Done()
		for ; !done; done, err = to.Done() {
			doze()
		}
		if err != nil {
			t.Error(err)
		}
	})
	if parts := len(stream) / partBytes; min(exported, imported) < time.Duration(parts)*4*crowded.Turn {
		t.Errorf("beside a rival, %d parts were read in %v and stored in %v", parts, exported, imported)
	}
}
