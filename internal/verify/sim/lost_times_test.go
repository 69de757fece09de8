package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
)

func TestNewKeysAreMarkedForAsLongAsLostRulesKeptAKey(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	backup := s.snapshots()
	s.putRules(longWithin, cluster.Retention{Entity: Entity, Within: 10 * time.Hour})
	s.restartAll(backup, true)
	s.wantNewKeyAfter(0, "early", request.Inconclusive)
	s.wantNewKeyAfter(9*time.Hour, "k", request.Inconclusive)
	s.restartAll(nil, false)
	s.wantMarkingUntilStopped()
}

func TestNewKeysAreMarkedForAsLongAsTheRulesOfLostVotersKeptAKey(t *testing.T) {
	t.Parallel()
	s := recoverWithout(t, longWithin, cluster.Retention{Entity: Entity, Within: 10 * time.Hour})
	s.home = s.witness
	s.wantMarkingUntilStopped()
}

func (s *stage) wantMarkingUntilStopped() {
	s.t.Helper()
	s.wantNewKeyAfter(9*time.Hour, "late", request.Inconclusive)
	s.home.Do(func(c *core.Core) { c.Control().StopMarking(func(error) {}) })
	s.wantNewKeyAfter(0, "new", request.Live)
}

// trustRules makes the marking one that ends by itself, as it does in format 4, or after a loss that the voters have outlived.
func (s *stage) trustRules() {
	for _, n := range s.Nodes {
		n.Core.Control().View().RulesInDoubt = false
	}
}

// unmarked returns an error unless the key is marked.
func (s *stage) unmarked(key string) error {
	m, err := s.lookup(s.home, key)
	if err == nil && m.Status != request.Inconclusive {
		err = fmt.Errorf("%s is %s with %d events", key, m.Status, m.Events)
	}
	return err
}
