package sim

import (
	"errors"
	"testing"
	"time"

	"rove.example/rove/internal/verify/known"
)

func TestANodeJoinsAfterAllSeedsHaveLeft(t *testing.T) {
	t.Parallel()
	s, _, _ := stageWithoutSeeds(t)
	if guided := s.AddNode(true); !s.RunUntil(time.Minute, guided.Ready) {
		t.Fatal("a node that was given the members' addresses did not join")
	}
	usual := s.AddNode(true)
	usual.Cut(true, true)
	s.Run(time.Second)
	usual.Kill()
	usual.Disk, usual.seeds = Image{}, s.seeds
	usual.Cut(false, false)
	usual.Start()
	var stranded error
	if !s.RunUntil(time.Minute, usual.Ready) {
		stranded = errors.New("a node with the cluster's usual seeds is not ready after a minute")
	}
	known.Bug(t, stranded)
}
