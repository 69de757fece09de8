package sim

import (
	"errors"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// The backup leads for a moment, in which its sweep passes a deadline that is still far off. It leads again just before that is due.
func TestASweepThatWasLeftHalfDoneDelaysNoTimeout(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ retain, timeout, firstSweep time.Duration }{
		"short retention": {80 * time.Second, 75 * time.Second, 5 * time.Second},
		"long timeout":    {24 * time.Hour, 3 * time.Hour, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			timeouts := cluster.Timeouts{Pending: c.timeout, Retain: c.retain, RetainIdle: 720 * time.Hour}
			s := stageOn(t, New(Options{Seed: 1, Nodes: 5, Shards: 1, Timeouts: timeouts}))
			s.ackAll("z", 10_000, "a", 1)
			s.ack(s.home, ev("k", "x", "s", 2))
			due := s.home.clusterTime() + c.timeout
			lead := func(d time.Duration) {
				for end := s.Now + d; s.Now < end; s.Run(10 * ms) {
					s.backup.Campaign(0)
				}
			}
			lead(300 * ms)
			s.Run(c.firstSweep + time.Second)
			lead(100 * ms)
			s.Run(2 * time.Second)
			s.JumpClocks(due - limits.RefusedLease - time.Second - s.home.clusterTime())
			s.Run(time.Second)
			s.home.Kill() // its last watermark lapses as the timeout falls due
			s.Run(limits.RefusedLease + time.Second)
			s.wantVerdicts("k * inconclusive missing_event")
		})
	}
}

func TestASweepThatFallsInAGraceIsRepeatedAfterIt(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("k", "end", "s", 1))
	s.drop(func(_, _ *Node, kind peerproto.Kind) bool { return kind == kindAck || kind == peerproto.KindAppeal })
	s.submit(s.home, ev("other", "a", "s", 1))
	s.Run(50 * ms)
	s.JumpClocks(s.Retain + time.Second) // the sweep is due, and the home's commit has stalled
	s.Run(150 * ms)
	s.Net.Dropped = nil
	s.Run(expiryDelay)
	if m, err := s.lookup(s.home, "k"); !errors.Is(err, request.ErrNotFound) {
		t.Errorf("the monitor is %q (%v)", m.Status, err)
	}
}
