package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/verify/known"
)

// The sender gives one node up, and is acknowledged by another. The first one's commit waits in a connection until the key has expired.
func TestACommitThatOutwaitsItsKeyMarksNothing(t *testing.T) {
	t.Parallel()
	timeouts := Timeouts
	timeouts.Retain = 10 * time.Second
	s := stageOn(t, New(Options{Seed: 1, Nodes: 5, Shards: 1, Timeouts: timeouts}))
	first, end := s.others[0], ev("the key", "end", "s", 1)
	release := s.hold(func(from, _ *Node, frame []byte) bool { return from == first && bytes.Contains(frame, []byte(end.Key)) })
	s.submit(first, end)
	s.Run(time.Second)
	s.ack(s.home, end)
	s.Run(4 * s.Retain)
	s.wantVerdicts()
	release()
	s.Run(10 * time.Second)
	marks, err := s.ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	var broken error
	if len(marks) > 0 {
		broken = fmt.Errorf("a key that was judged in full has %s %s", marks[0].Rule, marks[0].Reason)
	}
	known.Bug(t, broken)
}
