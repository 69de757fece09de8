package watermark

import (
	"testing"
	"time"
)

// Nodes that crashed by turns would otherwise pass such a key on without end.
func TestAProcessInheritsNoKeyThatIsOlderThanItself(t *testing.T) {
	const older, younger = 1, 2
	s := arrivals{bornAt: time.Minute}
	s.inheritKeys(map[uint64]time.Duration{older: time.Minute - time.Second, younger: time.Minute + time.Second}, time.Minute+2*time.Second)
	if _, taken := s.orphans[younger]; !taken || len(s.orphans) != 1 {
		t.Errorf("it holds %v", s.orphans)
	}
}
