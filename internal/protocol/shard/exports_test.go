package shard

import (
	"testing"
	"time"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/protocol/env"
)

// endlessRows always has a KiB ready.
type endlessRows struct{ disk.Export }

func (endlessRows) Peek(int) ([]byte, bool) { return make([]byte, 1<<10), false }

func TestAnIterationSendsCopiesByItsLengthUpToALimit(t *testing.T) {
	s := &Set{env: &env.Env{}}
	for range 2 {
		s.exports = append(s.exports, &export{to: 2, rows: endlessRows{}, until: 1 << 30})
	}
	for _, c := range []struct {
		length time.Duration
		want   uint64
	}{{time.Microsecond, 64 << 10}, {2 * time.Millisecond, 512 << 10}, {100 * time.Millisecond, 1 << 20}, {0, 64 << 10}} {
		s.env.Now, s.env.Stats.CopyBytes = s.env.Now+c.length, 0
		if more := s.serveExports(); !more || s.env.Stats.CopyBytes != c.want {
			t.Errorf("an iteration of %v sent %d bytes, not %d, and asks for another: %v", c.length, s.env.Stats.CopyBytes, c.want, more)
		}
	}
}
