package sim

import (
	"strings"
	"testing"
	"time"
)

// Nobody listens at any address that the new node knows, and no member knows its own.
func TestANewNodeJoinsOnceAnyNodeRunsAtOneOfItsSeeds(t *testing.T) {
	t.Parallel()
	s, seeds, rest := stageWithoutSeeds(t)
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
	s.Run(time.Minute)
	if why := usual.Core.Control().Why(); usual.Ready() || !strings.Contains(why, "waiting for a cluster at the seeds") {
		t.Fatalf("a node whose seeds have left says %q", why)
	}
	seeds[1].Start()
	s.await(time.Minute, "the node has joined", usual.Ready)
	if usual.Core.View().Cluster != rest[0].Core.View().Cluster {
		t.Error("the node is in another cluster")
	}
}
