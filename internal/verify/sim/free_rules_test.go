package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

func numberedRules(version int) string {
	return fmt.Sprintf("entity: %s\nends: [end]\nrules: [{name: v%d, when: t, require: x}]\n", Entity, version)
}

func (s *stage) freeRules(n *Node) (err error) {
	s.t.Helper()
	done := false
	n.Do(func(c *core.Core) { c.FreeRules(func(e error) { err, done = e, true }) })
	s.await(2*clientTimeout, "freeing ends", func() bool { return done })
	return err
}

func (s *stage) wantKept(want ...uint64) {
	s.t.Helper()
	s.Run(time.Second)
	for _, n := range s.Nodes {
		if got := n.Core.View().UnusedRules(func(uint64) bool { return false }); !slices.Equal(got, want) {
			s.t.Fatalf("%s keeps the old versions %v, not %v", n.Name, got, want)
		}
	}
}

func TestOnlyVersionsWithoutMonitorsAreFreed(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 8)
	for version, typ := range []string{2: "a", 4: "end", 6: ""} {
		if version >= 2 {
			s.putRules(numberedRules(version))
		}
		if typ != "" {
			s.ack(s.home, ev(typ, typ, "s", 1))
		}
	}
	if err := s.freeRules(s.witness); err != nil {
		t.Fatal(err)
	}
	s.wantKept(2, 4)
	for _, n := range s.Nodes {
		n.PowerOff()
	}
	for _, n := range s.Nodes {
		n.Start()
	}
	s.await(time.Minute, "the cluster is back", s.Healthy)
	s.wantKept(2, 4)
	s.ack(s.backup, ev("a", "t", "s", 2), ev("end", "t", "s", 2), ev("new", "t", "s", 1))
	s.wantVerdicts("a v2 violated", "end v4 violated", "new v6 violated")

	s.expire()
	if err := s.freeRules(s.home); err != nil {
		t.Fatal(err)
	}
	s.wantKept()
}

func TestNoVersionIsFreedWhileAShardIsSilent(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.putRules(numberedRules(2))
	s.drop(func(_, _ *Node, kind peerproto.Kind) bool { return kind == peerproto.KindSurveyed })
	if err := s.freeRules(s.witness); !errors.Is(err, request.ErrUnavailable) {
		t.Errorf("freeing ended with: %v", err)
	}
	s.wantKept(1)
}

func TestABirthThatIsOnItsWayGetsNoFreedVersion(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	release := s.holdKind(peerproto.KindCommit)
	a := s.submit(s.witness, ev("k", "t", "s", 1))
	s.Run(2 * ms)
	s.putRules(numberedRules(2))
	if err := s.freeRules(s.home); err != nil {
		t.Fatal(err)
	}
	release()
	s.expect(a, request.Acked)
	s.wantKept()
	s.wantVerdicts("k v2 violated")
}

// Only an old disk can bring such a monitor back.
func TestAMonitorOfAFreedVersionIsMarkedAndGoesOn(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.ack(s.home, ev("k", "a", "s", 1))
	s.putRules(numberedRules(2))
	s.home.Do(func(c *core.Core) { c.Control().FreeRules([]uint64{1}, func(error) {}) })
	s.wantKept()
	s.ack(s.backup, ev("k", "t", "other", 1))
	s.wantVerdicts("k * inconclusive state_lost", "k v2 violated")
}
