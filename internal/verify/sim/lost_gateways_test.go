package sim

import (
	"fmt"
	"testing"

	"rove.example/rove/internal/verify/known"
)

// The load ends before the second is called down, so no later verdict shows the follower that it has missed some.
func TestVerdictsThatTwoDeadGatewaysLostComeWithTheView(t *testing.T) {
	t.Parallel()
	for i := range 2 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			known.InSomeDraw(t, 12, "for the view", func(draw uint64) error {
				p := newBusyPair(t, *firstSeed+draw, 16)
				first, second := p.gateways[p.host][i], p.gateways[p.follower][1-i]
				p.sicken(first, (*Node).PowerOff)
				if p.load(200 * ms); second != first {
					p.sicken(second, (*Node).PowerOff)
				}
				p.load(100 * ms)
				if p.awaitAll(); p.worst > 700*ms {
					t.Errorf("a verdict took %v", p.worst)
				}
				if p.worst > 22*ms { // as beside one dead gateway
					return fmt.Errorf("a verdict waited %v for the view", p.worst)
				}
				return nil
			})
		})
	}
}
