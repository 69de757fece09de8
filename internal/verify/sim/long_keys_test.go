package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/protocol/peerproto"
)

// A frame has a limit, so a question that listed hundreds of the longest keys would never arrive.
func TestRecoveryAsksForLongKeysInSmallQuestions(t *testing.T) {
	t.Parallel()
	s, events := newStage(t, 5, 1), map[string]uint64{}
	for i := range 60 {
		key := fmt.Sprint(i, strings.Repeat("-", 60_000))
		s.ack(s.home, ev(key, "a", "s", 1))
		events[key] = 1
	}
	s.strandHolders()
	largest := 0
	s.Net.Dropped = func(_, _ *Node, message []byte) bool {
		if message[0] == peerproto.KindFetch {
			largest = max(largest, len(message))
		}
		return false
	}
	s.Run(3 * time.Second)
	s.backup.Start()
	s.wantNoLoss(s.witness, events)
	if largest == 0 || largest > 2<<20 {
		t.Errorf("the largest question had %d bytes", largest)
	}
}
