package sim

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
)

// A new home reviews its deadlines while a key has an entry that is never committed. It keeps its timers, and leads again.
func TestADeadlineOutlivesAnEntryThatIsDiscarded(t *testing.T) {
	t.Parallel()
	for phase := range 4 { // of the tick in which the review comes
		s := newStage(t, 6, 1)
		host, r := s.outsider(), s.follow(s.witness)
		s.follow(host) // so that it is told of the new home
		s.ack(host, ev("gap", "c", "s", 2))
		due := s.Now + s.Pending
		s.Run(s.Pending - 10*time.Second + time.Duration(phase)*5*ms)

		s.drop(func(_, _ *Node, kind peerproto.Kind) bool { return kind == kindHandOver }) // the backup keeps the lead
		s.backup.Campaign(0)
		s.Run(4 * ms)
		s.drop(func(from, to *Node, kind peerproto.Kind) bool {
			return kind == kindHandOver || from == s.backup && kind == kindAppend || from == host && to != s.backup
		})
		s.submit(host, ev("gap", "x", "t", 1))
		s.Run(50 * ms)
		host.PowerOff()
		s.drop(func(from, _ *Node, _ peerproto.Kind) bool { return from == s.backup })
		s.home.Campaign(0)
		s.Run(50 * ms)
		s.drop(func(from, _ *Node, kind peerproto.Kind) bool { return from == s.backup && kind == kindAppend })
		s.Run(time.Second)
		s.Net.Dropped = nil
		s.home.PowerOff()
		s.await(due+8*time.Second-s.Now, "the deadline fires", func() bool {
			return slices.ContainsFunc(r.Verdicts, func(v verdict.Verdict) bool { return v.Reason == verdict.MissingEvent })
		})
		s.wantMonitor(s.witness, "gap", request.Inconclusive, 1)
	}
}
