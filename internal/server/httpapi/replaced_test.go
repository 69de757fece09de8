package httpapi

import (
	"strings"
	"testing"

	"rove.example/rove/internal/model/cluster"
)

func TestAMachineThatHasBeenReplacedIsNoProblem(t *testing.T) {
	h := start(t)
	h.change(func(s *Standing) {
		s.View.Nodes = append(s.View.Nodes, cluster.Node{ID: 9, Name: "old", State: cluster.Down, Holds: true, DownAfter: 9})
	})
	h.contains(h.get("/v1/cluster", 200), "Down: old.")
	h.change(func(s *Standing) { s.View.Nodes = append(s.View.Nodes, cluster.Node{ID: 10, Name: "new", Holds: true}) })
	got := h.get("/v1/cluster", 200)
	if h.contains(got, `{"id":"old","state":"down"`); strings.Contains(got, "problem") {
		t.Errorf("got %s", got)
	}
	h.change(func(s *Standing) { s.View.Node(9).Restarting = true })
	h.contains(h.get("/v1/cluster", 200), "Down: old.")
}

func TestAClusterThatHangsOnAZoneIsUnderReplicated(t *testing.T) {
	h := start(t)
	h.change(func(s *Standing) { s.View.HangsOnAZone = true })
	got := h.get("/v1/cluster", 200)
	h.contains(got, `"under_replicated":1`)
	h.contains(got, "would not outlive every zone")
}

func TestWhatTroublesAWorkingNodeIsAProblem(t *testing.T) {
	h := start(t)
	h.contains(h.get("/metrics", 200), "\nrove_troubled 0\n")
	h.change(func(s *Standing) { s.Why = "a second cluster runs" })
	h.contains(h.get("/metrics", 200), "\nrove_troubled 1\n")
	h.contains(h.get("/v1/cluster", 200), "This node works, but a second cluster runs.")
}

func TestWithNoLeaderTheMetricCountsAllShardsAsUnderReplicated(t *testing.T) {
	h := start(t)
	h.change(func(s *Standing) { s.Leader = 0 })
	h.contains(h.get("/metrics", 200), "\nrove_shards_under_replicated 1\n")
}

func TestAClusterWithOneRunningHolderAsksForASecond(t *testing.T) {
	const advice = "start a new node without --no-shards"
	h := start(t)
	h.change(func(s *Standing) {
		s.View.Nodes = append(s.View.Nodes, cluster.Node{ID: 9, Name: "host"})
		s.View.Nodes[0].State = cluster.Down
	})
	if got := h.get("/v1/cluster", 200); strings.Contains(got, advice) {
		t.Errorf("with two, got %s", got)
	}
	h.change(func(s *Standing) { s.View.Nodes[2].State = cluster.Down })
	h.contains(h.get("/v1/cluster", 200), advice)
	h.change(func(s *Standing) { s.Leader = 0 })
	if got := h.get("/v1/cluster", 200); strings.Contains(got, advice) {
		t.Errorf("with no leader to admit a node, got %s", got)
	}
}

func TestANodeThatIsAboutToGoIsAProblem(t *testing.T) {
	for problem, change := range map[string]func(*Standing){
		"keep their disks: ": func(s *Standing) { s.View.Nodes[0].State = cluster.Leaving },
		"Handing over":       func(s *Standing) { s.View.Nodes[0].Strays = true },
		"disks: bare": func(s *Standing) {
			s.View.Nodes = append(s.View.Nodes, cluster.Node{ID: 9, Name: "bare", Holds: true, State: cluster.Leaving, Strays: true})
		},
		"Restarting: ":          func(s *Standing) { s.View.Nodes[0].Restarting = true },
		"This node is stopping": func(s *Standing) { s.Stopping = true },
	} {
		h := start(t)
		h.change(change)
		h.contains(h.get("/v1/cluster", 200), problem)
	}
}

func TestANodeThatIsRefusedAdvisesNoRecovery(t *testing.T) {
	h := start(t)
	h.change(func(s *Standing) { s.Leader, s.Refusal = 0, "n2 has another cluster key" })
	got := h.get("/v1/cluster", 200)
	if h.contains(got, "cluster key"); strings.Contains(got, "recover") {
		t.Errorf("got %s", got)
	}
}
