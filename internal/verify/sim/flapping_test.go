package sim

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
)

// Each going and return begins an epoch, and each epoch begins with a grace for events that waited.
func TestDeadlinesFireWhileAMemberFlaps(t *testing.T) {
	t.Parallel()
	for role, name := range []string{"home", "backup", "witness", "spare"} {
		for fault, flap := range map[string]func(n *Node, down bool){
			"paused": (*Node).Pause,
			"killed": func(n *Node, down bool) {
				if down {
					n.Kill()
				} else {
					n.Start()
				}
			},
		} {
			t.Run(name+" "+fault, func(t *testing.T) {
				s := newStage(t, 5, 1)
				flapping, steady := s.members()[role], s.members()[4]
				s.ack(steady, ev("gap", "a", "s", 2))
				for end := s.Now + s.Pending + 10*time.Second; s.Now < end; {
					flap(flapping, true)
					s.Run(800 * ms)
					flap(flapping, false)
					s.Run(time.Second)
				}
				s.wantMonitor(steady, "gap", request.Inconclusive, 1)
			})
		}
	}
}
