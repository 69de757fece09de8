package sim

import (
	"errors"
	"testing"
	"time"
)

func TestACopyAtItsDeadOriginalsAddressStopsNobody(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 4)
	backup, dead := s.backUpStopped(), s.Nodes[4]
	dead.Kill()
	s.Run(20 * time.Second)
	var stopped error
	for _, n := range s.Nodes {
		n.Exited = func(err error) { stopped = errors.Join(stopped, err) }
	}
	s.serveBehindACut(s.startCopiesAt(backup, map[string]string{dead.addr: dead.addr}))
	s.Run(20 * time.Second)
	if stopped != nil {
		t.Error(stopped)
	}
}
