package shard

import (
	"testing"

	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/server/transport"
)

// A member that lacks the old states is sent the whole tail in one message.
func TestATailOfLargeStatesFitsAFrame(t *testing.T) {
	const largestState, verdicts = 31 << 20, 4 << 20
	for size := 1 << 20; size <= largestState; size += 1 << 20 {
		h := &home{seat: &seat{replica: *replica.New(&replica.Disk{}, 0)}}
		for !h.full() {
			if tail := h.replica.TailBytes(); tail+largestState+verdicts > transport.MaxFrameBytes {
				t.Fatalf("a tail of %d entries and %d bytes takes another", h.replica.TailLen(), tail)
			}
			h.replica.Propose(&replica.Entry{Op: replica.Write, Key: "k", Keep: size})
		}
	}
}
