package sim

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

func TestAMonitorOutlastsTheSearchOfAnEventThatCameInTime(t *testing.T) {
	s := heldStage(t, 40*time.Second)
	s.putRules(heldRules, cluster.Retention{Entity: Entity, Retain: 10 * time.Second, RetainIdle: 10 * time.Second})
	s.await(2*time.Minute, "the search ends", s.insist(s.others[:1], searchEvent))
	s.wantVerdicts("k dear violated")
	s.Run(30 * time.Second)
	s.wantGone("k")
}
