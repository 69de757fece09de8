package routing

import (
	"testing"

	"rove.example/rove/internal/protocol/peerproto"
)

// A peer that seems to owe an answer is probed, and may lose its gateways.
func TestAReadThatOnlyHoldsVerdictsIsOwedNoAnswer(t *testing.T) {
	t.Parallel()
	for limit, owed := range map[int]bool{0: false, peerproto.SmallPage: true} {
		m := peerproto.Read{ID: 1, Limit: limit}
		if got := traitsOfOne(m.Append(nil, peerproto.Route{}))&asks != 0; got != owed {
			t.Errorf("a read of %d bytes is owed an answer: %v", limit, got)
		}
	}
}
