package control_test

import (
	"fmt"
	"testing"
	"time"
)

// One of three has lost its vote in a pause. As it gets that back, another loses its disk.
func TestOneEmptyDiskAsAVoterIsAppointedNeedsNoOperator(t *testing.T) {
	for gap := time.Duration(0); gap < 600*ms; gap += 40 * ms {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(gap, "/", restarts), func(t *testing.T) {
				w := running(t, uint64(gap), 3, 8)
				var others []*machine
				for _, m := range w.nodes {
					if m != w.leader() {
						others = append(others, m)
					}
				}
				returning, wiped := others[0], others[1]
				returning.paused = true
				w.run(6 * time.Second)
				if _, err := w.putRules(wiped, "kept"); err != nil {
					t.Fatal(err)
				}
				returning.resume()
				w.run(gap)
				kill(wiped)
				w.run(2 * time.Second)
				if restarts {
					returning.start()
				}
				wiped.disk = nil
				wiped.start()
				if w.settle(); len(w.newest.Rules) != 1 {
					t.Fatal("acknowledged rules are lost")
				}
			})
		}
	}
}
