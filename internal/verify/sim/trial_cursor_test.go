package sim

import (
	"errors"
	"io"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
)

func TestACursorFromATrialRestoreIsAnsweredAtTheLiveCluster(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.violate("old", 1)
	s.ack(s.home, ev("k", "a", "s", 1))
	backup := map[*Node]Image{}
	for i, image := range s.snapshots() { // a stop would begin a new history in the live cluster too
		backup[s.Nodes[i]] = image
	}
	copies, reader := s.startCopies(backup), s.NewReader(violations, false)
	readAt := func(n *Node) error {
		reader.Connect(n)
		s.await(2*clientTimeout, "a read ends", func() bool { return reader.Ended != nil })
		return reader.Ended
	}
	s.await(time.Minute, "the copies serve", copies[0].Ready)
	s.Run(markWithin)
	if err := readAt(copies[0]); !errors.Is(err, io.EOF) {
		t.Fatalf("the read at the trial ends with %v", err)
	}
	for _, n := range copies {
		n.PowerOff()
	}
	if loss, is := errors.AsType[*request.Loss](readAt(s.home)); !is || !loss.Restored {
		t.Fatalf("the read at the live cluster ends with %v", reader.Ended)
	}
	s.Run(markWithin)
	s.wantMonitor(s.home, "k", request.Live, 1)
}
