package agent

import (
	"log/slog"
	"testing"
)

func TestAnAgentAloneGivesItsRingsAllItsDescriptors(t *testing.T) {
	t.Parallel()
	for _, limit := range []int{128, 256, 1024, 65536} {
		s := newSeats(Within(t.Context(), slog.New(slog.DiscardHandler), Budget{Alone: true, Files: func() (_, _, _ int) { return limit, limit / 2, limit - limit/4 }}))
		open := 0
		for s.take(new(seat), 10+3*open, false, true) {
			open++
		}
		if open < limit/5 || open*ringDescriptors+ownDescriptors > limit {
			t.Errorf("%d rings are open under a limit of %d", open, limit)
		}
	}
}
