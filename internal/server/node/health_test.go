package node

import (
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// ringView has a shard for each node, whose members are that node and the next two.
func ringView(nodes int) *cluster.View {
	view := &cluster.View{}
	for i := range nodes {
		view.Nodes = append(view.Nodes, cluster.Node{ID: cluster.NodeID(i + 1), Holds: true})
		var shard cluster.Shard
		for k := range 3 {
			shard.Members = append(shard.Members, cluster.Member{Node: cluster.NodeID((i+k)%nodes + 1), Wants: cluster.States, Has: cluster.States})
		}
		view.Shards = append(view.Shards, shard)
	}
	return view
}

func TestHealthTellsOwnTroubleFromTheClusters(t *testing.T) {
	everyone := func(id cluster.NodeID) bool { return id > 0 }
	only := func(silent ...cluster.NodeID) func(cluster.NodeID) bool {
		return func(id cluster.NodeID) bool { return slices.Contains(silent, id) }
	}
	for name, c := range map[string]struct {
		nodes, lost int
		silent      func(cluster.NodeID) bool
		syncWait    time.Duration
		acking      bool
		want        string
		alone       bool
	}{
		"well":                               {nodes: 5, silent: only()},
		"a slow disk":                        {nodes: 5, silent: only(), syncWait: time.Second},
		"all shards but one lost":            {nodes: 5, silent: only(), lost: 4},
		"one peer silent":                    {nodes: 5, silent: only(2)},
		"three neighbours of seven silent":   {nodes: 7, silent: only(2, 3, 4)},
		"a rack of a large cluster silent":   {nodes: 400, silent: func(id cluster.NodeID) bool { return id <= 100 }},
		"a silent member that holds up none": {nodes: 3, silent: only(2), acking: true},
		"cut off":                            {nodes: 5, silent: everyone, want: "no answer from 4", alone: true},
		"cut off from a large cluster":       {nodes: 400, silent: everyone, want: "no answer from 8", alone: true},
		"on the small side of a cut":         {nodes: 7, silent: only(4, 5, 6, 7), acking: true, want: "no answer from 4"},
		"a silent member in every shard":     {nodes: 3, silent: only(2), want: "no shard"},
		"all shards lost":                    {nodes: 5, silent: only(), lost: 5, want: "no shard"},
		"a hung disk":                        {nodes: 5, silent: only(), syncWait: hungAfter, want: "disk"},
	} {
		t.Run(name, func(t *testing.T) {
			var h health
			s := symptoms{view: ringView(c.nodes), self: 1, syncWait: c.syncWait}
			for i := range c.lost {
				s.view.Shards[i].Lost = true
			}
			round := func(silent func(cluster.NodeID) bool) {
				if c.acking {
					s.acked++
				}
				for _, peer := range slices.DeleteFunc(h.round(s), silent) {
					h.answered(peer, 0)
				}
			}
			// The fault may have begun a whole round before the first of these.
			for elapsed := roundEvery; elapsed < time.Minute; elapsed += roundEvery {
				round(c.silent)
				due := elapsed+roundEvery > 4500*time.Millisecond
				if c.want == "" && h.trouble != "" || due && (!strings.Contains(h.trouble, c.want) || h.alone != c.alone) {
					t.Fatalf("after %v: trouble %q, alone %v", elapsed, h.trouble, h.alone)
				}
			}
			s.view, s.syncWait = ringView(c.nodes), 0
			round(only())
			round(only())
			if h.trouble != "" || h.alone {
				t.Errorf("after the fault: trouble %q, alone %v", h.trouble, h.alone)
			}
		})
	}
}

func TestHealthOutlastsLostPings(t *testing.T) {
	var h health
	for round := range 100 {
		peers := h.round(symptoms{view: ringView(5), self: 1})
		if h.trouble != "" {
			t.Fatalf("round %d: %s", round, h.trouble)
		}
		if round%3 == 0 {
			for _, peer := range peers {
				h.answered(peer, 0)
			}
		}
	}
}

func TestANodeWhoseHopsCannotEndInTimeIsNotReady(t *testing.T) {
	const far = 1800 * time.Millisecond
	for name, c := range map[string]struct {
		took           func(peer cluster.NodeID, round int) time.Duration
		acking, unwell bool
	}{
		"all peers far":          {took: func(cluster.NodeID, int) time.Duration { return far }, unwell: true},
		"but events get through": {took: func(cluster.NodeID, int) time.Duration { return far }, acking: true},
		"near enough":            {took: func(cluster.NodeID, int) time.Duration { return far / 2 }},
		"one peer far":           {took: func(peer cluster.NodeID, _ int) time.Duration { return far * time.Duration(peer/5) }},
		"its own pauses":         {took: func(_ cluster.NodeID, round int) time.Duration { return far * time.Duration(round%2) }},
	} {
		t.Run(name, func(t *testing.T) {
			var h health
			s := symptoms{view: ringView(5), self: 1}
			for round := range 10 {
				if c.acking {
					s.acked++
				}
				for _, peer := range h.round(s) {
					h.answered(peer, c.took(peer, round))
				}
				if (h.trouble != "") != (c.unwell && round >= 2) || h.alone {
					t.Fatalf("round %d: trouble %q, alone %v", round, h.trouble, h.alone)
				}
			}
			for _, peer := range h.round(s) {
				h.answered(peer, 0)
			}
			if h.round(s); h.trouble != "" {
				t.Errorf("after the fault: %s", h.trouble)
			}
		})
	}
}
