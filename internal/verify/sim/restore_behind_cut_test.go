package sim

import (
	"strings"
	"testing"
	"time"
)

// To the nodes this is TestACopyAtItsDeadOriginalsAddressStopsNobody, but here the operator means the backup to go on.
func TestARestoreThatKeptOneMachineStopsTheOtherOriginals(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 4)
	backup, kept := s.backUpStopped(), s.Nodes[4]
	kept.Kill()
	s.Run(20 * time.Second)
	var causes []*string
	for _, n := range s.Nodes[:4] {
		causes = append(causes, exitOf(n))
	}
	s.cutOff(s.startCopiesAt(backup, map[string]string{kept.addr: kept.addr})...)
	s.Run(10 * time.Second)
	s.Net.Blocked = nil
	s.Run(20 * time.Second)
	for _, cause := range causes {
		if !strings.Contains(*cause, "restored from a backup") {
			t.Errorf("an original ends with %q", *cause)
		}
	}
}
