package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
)

func TestNewKeysAreMarkedUntilAnOperatorEndsThat(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	backup := s.snapshots()
	s.home.Do(func(c *core.Core) {
		c.PutRules(longWithin, func(uint64, error) {}, cluster.Retention{Entity: Entity, Within: 10 * time.Hour})
	})
	s.Run(time.Second)
	s.restartAll(backup, true)
	s.wantNewKeyAfter(0, "early", request.Inconclusive)
	s.wantNewKeyAfter(9*time.Hour, "lost", request.Inconclusive)
	s.wantNewKeyAfter(1000*time.Hour, "late", request.Inconclusive)
	(&Workload{world: s.World}).stopMarking()
	s.wantNewKeyAfter(0, "new", request.Live)
}

// unmarked returns an error unless the key is marked.
func (s *stage) unmarked(key string) error {
	m, err := s.lookup(s.home, key)
	if err == nil && m.Status != request.Inconclusive {
		err = fmt.Errorf("%s is %s with %d events", key, m.Status, m.Events)
	}
	return err
}
