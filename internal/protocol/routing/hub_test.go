package routing

import (
	"testing"
	"time"
)

func TestOnlyAnOutstandingNodeNeedsRelays(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name            string
		frames, commits int // a second
		want            scope
	}{
		{"a strained node among equals", 2200, 250, noFrames},
		{"a strained node with a hot depot", 4200, 250, allFrames},
		{"a node without shards", 2200, 0, allFrames},
		{"equals at full speed", 3500, 1200, noFrames},
	} {
		var h hub
		const counts = int(time.Second / countFor)
		for i := 1; i <= counts; i++ {
			h.counted = demand{frames: c.frames / counts, iterations: 2}
			h.endCount(time.Duration(i)*countFor, uint64(i*c.commits/counts))
		}
		if got, _ := h.needs(h.steady.frames, 0, 400); got != c.want {
			t.Errorf("%s: scope %d, want %d", c.name, got, c.want)
		}
	}
}
