package host

import (
	"testing"
	"time"
)

func TestPaceFollowsTheUsualCommit(t *testing.T) {
	const ms = time.Millisecond
	var p pace
	for _, c := range []struct {
		name     string
		took     []time.Duration
		from, to time.Duration
	}{
		{"quick commits", []time.Duration{ms, 4 * ms}, minPace, minPace},
		{"a slow network", []time.Duration{8 * ms, 12 * ms, 16 * ms}, 1300 * time.Microsecond, 1500 * time.Microsecond},
		{"a very slow one", []time.Duration{time.Second}, maxPace, maxPace},
		{"one key in three stalls", []time.Duration{time.Second, ms, ms}, minPace, minPace},
	} {
		for range 500 {
			for _, took := range c.took {
				p.answered(took)
			}
		}
		if got := p.get(); got < c.from || got > c.to {
			t.Errorf("%s: the pace is %v, want %v to %v", c.name, got, c.from, c.to)
		}
	}
}
